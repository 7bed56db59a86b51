"""What each rule needs in a record if it is to judge anything."""

from .calls import CALLER
from .dialogues import RANKED
from .history import History
from .schema_rules import constrained_answers


def _during(history: History, kind: str) -> bool:
    """A short trial need not get as far as such a fault."""
    periods = history.record.periods_of(kind)
    return not periods or any(
        p.overlap(r.exchange.sent, r.exchange.closed) for p in periods for r in history.readings
    )


def _left_by(history: History, kind: str, *faults: str) -> bool:
    record = history.record
    return bool(record.periods_of(kind)) or not any(p.note in faults for p in record.periods_of("fault"))


def _statuses(history: History, user: str) -> set[int]:
    return {r.exchange.status for r in history.by_user[user]}


SUBJECTS = {
    "order": lambda h: any(r.tokens and r.first for r in h.readings),
    "reference": lambda h: any(r.tokens and r.stream in h.record.answers for r in h.readings),
    "replay": lambda h: any(sum(bool(r.tokens) and not r.first for r in rs) > 1 for rs in h.streams.values()),
    "one_ending": lambda h: any(r.ending == "cancelled" for r in h.readings),
    "idempotency": lambda h: any(sum(r.creates for r in rs) > 1 for rs in h.streams.values()),
    "erased": lambda h: any(r.exchange.status == 200 for rs in h.erasures.values() for r in rs),
    "ownership": lambda h: any(r.exchange.status for r in h.strangers),
    "experts": lambda h: _during(h, "no-experts"),
    "majority": lambda h: _during(h, "no-majority"),
    "undisturbed": lambda h: _during(h, "tolerated"),
    "unnoticed": lambda h: _during(h, "unnoticed"),
    "reused": lambda h: _left_by(h, "must-reuse", "remembered_prefix"),
    "wiped": lambda h: _left_by(h, "rows-kept", "erased_rows", "expired_rows"),
    "usage": lambda h: any(e.path == "/usage" and e.status == 200 for e in h.record.exchanges),
    "plain_clients": lambda h: any(e.returned for e in h.record.exchanges),
    "valid": lambda h: any(constrained_answers(h)),
    "calls": lambda h: any(r.ending == "stop" for r in h.by_user[CALLER]),
    "models": lambda h: len({name for r in h.readings for name in r.models}) > 1,
    "cached": lambda h: any(count for r in h.readings for _, count in r.prompts),
    "queues": lambda h: 200 in _statuses(h, "payer-queued"),
    "priority": lambda h: sum(bool(r.tokens) for r in h.by_user[RANKED]) > 2,
    "follow_ups": lambda h: {200, 404} <= _statuses(h, "family"),
    "limits": lambda h: 429 in _statuses(h, "slow") and 200 in _statuses(h, "narrow"),
    "commands": lambda h: (
        {c.name for c in h.record.commands if c.status == 0} == {"streams", "cancel", "trace"}
    ),
    "revoked": lambda h: any(
        r.exchange.sent > p.start for p in h.record.periods_of("revoked") for r in h.by_user[p.note]
    ),
}


def exercised(history: History):
    """Each rule that the trial is meant for had something to judge, and each mechanism ran."""
    yield from (
        f"{name} never ran" for name in history.record.must_run if not history.record.mechanisms.get(name)
    )
    yield from (
        f"`{rule}` judged nothing" for rule in history.record.must_judge if not SUBJECTS[rule](history)
    )
