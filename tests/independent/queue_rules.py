"""The promises of docs/internals/scheduling.md about a key's line."""

from itertools import pairwise

from .dialogues import QUEUED_SLOTS, RANKED
from .history import ARRIVAL_S, History, watched_s
from .record import Exchange


def _line(history: History) -> list[Exchange]:
    return [r.exchange for r in history.readings if r.exchange.in_line]


def _was_full(history: History, refused: Exchange) -> bool:
    waiting = sum(
        e.sent < refused.answered and refused.sent < (e.answered or e.closed) + ARRIVAL_S
        for e in _line(history)
        if e.node == refused.node and e is not refused
    )
    return waiting >= history.record.settings["max_queued_streams"]


def _stood_still(history: History, refused: Exchange) -> bool:
    """As many streams as there are slots may have got theirs earlier, and begun only since."""
    since = refused.answered - history.record.settings["queue_timeout_s"]
    beginnings = [
        min(r.exchange.answered for r in readings if r.exchange.status == 200)
        for readings in history.acknowledged().values()
        if readings[0].exchange.in_line
    ]
    slack = history.record.slack_s
    begun = sum(since + slack < time < refused.answered - slack for time in beginnings)
    return refused.sent <= since and begun <= QUEUED_SLOTS


def rightly_left_its_line(history: History, e: Exchange) -> bool:
    """Whether a `too_many_streams` has one of its three documented causes."""
    if e.answered - e.sent >= history.record.settings["deadline_s"]:
        return True
    return _was_full(history, e) or (not e.flex and _stood_still(history, e))


def queued_through_an_outage(history: History, e: Exchange) -> bool:
    """Whether its turn can have come in an earlier outage, which would be the cause of its 503."""
    record = history.record
    if not e.in_line or e.status != 503:
        return False
    mild = {p.start for p in record.periods_of("unnoticed")}
    limit = record.settings["queue_timeout_s"] + record.slack_s
    outages = (p for p in record.periods_of("fault") if p.start not in mild)
    return any(e.sent < p.end and p.start < e.answered < p.end + limit for p in outages)


def queues(history: History):
    """A request leaves its key's line when it is full, stands still (unless flex) or takes deadline_s."""
    record = history.record
    # A client sees a turn only when that request leaves the coordinator's own queue.
    lateness = record.settings["queue_timeout_s"] + record.slack_s
    moves = sorted(e.answered for e in _line(history) if e.status == 200)
    for r in (r for r in history.readings if r.exchange.in_line):
        e = r.exchange
        until = e.answered or e.closed
        if r.error and r.error["code"] == "too_many_streams" and not rightly_left_its_line(history, e):
            yield f"{r}: refused after {until - e.sent:.1f} s, though its line moved and had room"
        if watched_s(record, e.node, e.sent, until) > record.settings["deadline_s"] + lateness:
            yield f"{r}: waited for {until - e.sent:.1f} s, despite deadline_s"
        limit = record.settings["queue_timeout_s"] + lateness
        for start, end in pairwise([e.sent, *(time for time in moves if e.sent < time < until), until]):
            if not e.flex and end - start > limit and watched_s(record, e.node, start, end) > limit:
                yield f"{r}: waited on, though its line had not moved for {end - start:.1f} s"


def priority(history: History):
    """A key's only slot goes to the lowest `priority` that waits, at whichever nodes, while those are up."""
    record = history.record
    served = sorted((r for r in history.by_user[RANKED] if r.tokens), key=lambda r: r.exchange.answered)
    away = record.periods_of("dead", "frozen", "draining", "cut", "damaged")
    away = [p for p in away if p.node in (*record.groups, "gateway")] + record.periods_of("blind")
    for place, (holder, r) in enumerate(pairwise(served), 2):
        e = r.exchange
        for passed in (later.exchange for later in served[place:]):
            waited = passed.sent + ARRIVAL_S < holder.exchange.answered and passed.answered > r.tokens[0].time
            if waited and passed.body["priority"] < e.body["priority"]:
                if not any(p.overlap(holder.exchange.answered - record.slack_s, e.answered) for p in away):
                    yield f"{r}: it passed the priority {passed.body['priority']} at {passed.node}"
                break
