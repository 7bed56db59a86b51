"""The promises of docs/operating/keys.md."""

import json
from itertools import pairwise
from math import inf

from .history import History
from .reading import Reading
from .record import Exchange, Period
from .tenants import ADMINS_ROUTE, MAX_STREAMS, REQUESTS_PER_MINUTE

COUNTERS = 3  # the coordinators that keep a key's counts
SAVING_PERIOD_S = 1  # of a rate's count


def _acts_as_admin(r: Reading) -> bool:
    e = r.exchange
    if e.path == ADMINS_ROUTE:
        return e.status in (200, 404) and "node_not_found" in (e.reply or "")
    return (
        e.path == "/usage" and bool(e.reply) and bool(json.loads(e.reply).get("keys", {}).keys() - {e.user})
    )


def revoked(history: History):
    """What a command has confirmed holds at every node from then on. No other key or role is refused."""
    since = {(p.kind, p.note): p.start for p in history.record.periods}
    for user, readings in history.by_user.items():
        revoking, revocation, demoting, demotion = (
            since.get((kind, user), inf) for kind in ("revoking", "revoked", "demoting", "demoted")
        )
        if min(revoking, demoting) < inf == min(revocation, demotion):
            yield f"the command about {user} never succeeded, even in a whole cluster"
        for r in readings:
            e = r.exchange
            if e.sent > revocation and (e.status == 200 or _acts_as_admin(r)):
                yield f"{r}: {user} was served {e.sent - revocation:.3f} s after its revocation"
            if r.tokens and (late_s := r.tokens[-1].time - revocation) > history.record.slack_s:
                yield f"{r}: {user} still got tokens {late_s:.3f} s after its revocation"
            if e.sent > demotion and _acts_as_admin(r):
                yield f"{r}: {user} was an admin {e.sent - demotion:.3f} s after it lost that role"
            if (e.status == 401 and e.closed < revoking) or (e.status == 403 and e.closed < demoting):
                yield f"{r}: {user} was refused for no reason"


def _splits(history: History, node: str | None = None) -> list[Period]:
    """A coordinator that is cut off only from a gateway still shares the other counters with it."""
    return [p for p in history.record.periods_of("cut", node=node) if "nodes" in p.note]


def _is_apart(history: History, e: Exchange) -> bool:
    split_off = any(p.overlap(e.sent, e.closed) for p in _splits(history, e.node))
    return split_off or history.struck(e, "frozen", "dead")


def _too_many_streams(history: History):
    # The client left these while they ran, so each had its slot from its first token to its last.
    held = [r for r in history.by_user["narrow"] if r.tokens and r.exchange.outcome == "left"]
    held = [r for r in held if not _is_apart(history, r.exchange)]
    for r in held:
        time = r.tokens[0].time
        open_then = [o for o in held if o.tokens[0].time <= time <= o.tokens[-1].time]
        # A gateway can reach both sides of a split, so the coordinator that is alone may have granted these.
        granted_apart = sum(
            e.node == "gateway" and any(split.overlap(e.sent, e.answered) for split in _splits(history))
            for e in (o.exchange for o in open_then)
        )
        if len(open_then) - min(granted_apart, MAX_STREAMS) > MAX_STREAMS:
            yield f"{len(open_then)} streams ran at {time:.3f}: {', '.join(map(str, open_then))}"


def _uncounted(history: History, served: list[Exchange]) -> set[int]:
    """Prompts that a coordinator may have granted alone, or just before all the counters were lost."""
    record, uncounted = history.record, []
    for split in _splits(history):
        apart = [e for e in served if e.node in ("gateway", split.node) and split.overlap(e.sent, e.answered)]
        uncounted += apart[:REQUESTS_PER_MINUTE]
    away = [p for p in record.periods_of("dead", "frozen") if p.node in record.groups]
    counted = [r.exchange for r in history.by_user["slow"] if r.exchange.status in (200, 429)]
    for earlier, later in pairwise(counted):
        lost = [p for p in away if p.overlap(earlier.sent, later.answered)]
        if len({p.node for p in lost}) >= COUNTERS:
            since = min(p.start for p in lost) - SAVING_PERIOD_S - record.slack_s
            uncounted += [e for e in served if since < e.answered < later.sent][-REQUESTS_PER_MINUTE:]
    return set(map(id, uncounted))


def _too_many_prompts(history: History):
    served = [r.exchange for r in history.by_user["slow"] if r.exchange.status == 200]
    uncounted = _uncounted(history, served)
    served = sorted((e for e in served if id(e) not in uncounted), key=lambda e: e.answered)
    for first in served:
        for count, e in enumerate((e for e in served if e.sent >= first.sent), 1):
            if count > REQUESTS_PER_MINUTE * (1 + (e.answered - first.sent) / 60):
                yield f"{count} prompts were served from {first.sent:.3f} to {e.answered:.3f}"
                return


def limits(history: History):
    """A key's streams and prompts are limited over all nodes together."""
    yield from _too_many_streams(history)
    yield from _too_many_prompts(history)
