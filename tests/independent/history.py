"""A record's exchanges, read and sorted by stream and by user."""

from collections import defaultdict

from .reading import Reading, read_choices
from .record import Exchange, Record

ARRIVAL_S = 0.5  # for what has been sent to reach the other side's code
STATUS_OF_CODE = {
    "invalid_value": 400,
    "stream_not_found": 404,
    "cancelled": 409,
    "idempotency_key_reused": 409,
    "overloaded": 429,
    "too_many_streams": 429,
    "unavailable": 503,
    "stalled": 503,
    "outcome_unknown": 503,
    "deadline_exceeded": 504,
}


def group_of(stream: str) -> int:
    return int(stream[:4], 16)


def reach(readings: list[Reading]) -> int:
    return max((r.tokens[-1].index + 1 for r in readings if r.tokens), default=0)


def watched_s(record: Record, node: str, start: float, end: float) -> float:
    """The part of a gap in which the node ran. An event may have waited unread for a stall of the check."""
    for stall in reversed(record.periods_of("blind")):
        if stall.start < end < stall.end + ARRIVAL_S:
            end = stall.start
    return end - start - sum(p.overlap(start, end) for p in record.periods_of("frozen", node=node))


class History:
    def __init__(self, record: Record):
        self.record = record
        everything = [r for exchange in record.exchanges for r in read_choices(exchange)]
        self.strangers = [r for r in everything if r.exchange.stranger]
        self.by_user: dict[str, list[Reading]] = defaultdict(list)
        for reading in everything:
            if not reading.exchange.stranger:
                self.by_user[reading.exchange.user].append(reading)
        owners = [r for r in everything if r.exchange.ordinary and not r.exchange.stranger]
        self.erasures: dict[str, list[Reading]] = defaultdict(list)
        for reading in owners:
            if reading.erases:
                self.erasures[reading.stream].append(reading)
        self.readings = [r for r in owners if not r.erases]
        self.streams: dict[str, list[Reading]] = defaultdict(list)
        for reading in self.readings:
            if reading.stream:
                self.streams[reading.stream].append(reading)
        for reading in self.readings:
            if self.rightly_gone(reading):
                reading.ending = reading.length = None

    def may_be_erased(self, stream: str, time: float) -> bool:
        return any(r.exchange.sent < time for r in self.erasures.get(stream, []))

    def may_have_expired(self, first_sent: float, time: float) -> bool:
        return time > first_sent + self.record.settings.get("retention_s", 3600)

    def may_be_gone(self, stream: str | None, time: float) -> bool:
        if self.may_be_erased(stream, time):
            return True
        expires = "retention_s" in self.record.settings and stream in self.streams
        return expires and self.may_have_expired(self.earliest_ending(stream), time)

    def earliest_ending(self, stream: str) -> float:
        readings = self.streams[stream]
        deadline = self.first_sent(stream) + self.record.settings["deadline_s"]
        if any(r.ending == "deadline_exceeded" for r in readings):
            return deadline
        cancels = [r.exchange.sent for r in readings if r.cancels]
        was_cancelled = cancels and any(r.ending == "cancelled" for r in readings)
        return min(*cancels, deadline) if was_cancelled else self.first_sent(stream)

    def named_stream(self, reading: Reading) -> str | None:
        """A refused POST may name its stream only by its key and body."""
        e = reading.exchange
        if reading.stream or not e.idempotency_key:
            return reading.stream
        same = (r for r in self.readings if r.stream and r.exchange.idempotency_key == e.idempotency_key)
        return next((r.stream for r in same if r.exchange.body == e.body), None)

    def reuses_a_key(self, reading: Reading) -> bool:
        """Whether it was refused for a key that had been sent with another body."""
        e = reading.exchange
        if not (e.idempotency_key and reading.error and reading.error["code"] == "idempotency_key_reused"):
            return False
        same = [r for r in self.readings if r.exchange.idempotency_key == e.idempotency_key]
        if any(r.exchange.body == e.body and r.stream and r.exchange.closed < e.sent for r in same):
            return False
        return any(r.exchange.body != e.body and r.exchange.sent < e.closed for r in same)

    def rightly_gone(self, reading: Reading) -> bool:
        return reading.not_found and self.may_be_gone(self.named_stream(reading), reading.exchange.closed)

    def struck(self, exchange: Exchange, *kinds: str) -> bool:
        """Whether the node that it called was in one of these states meanwhile."""
        periods = self.record.periods_of(*kinds, node=exchange.node)
        return any(p.start <= exchange.closed and exchange.sent <= p.end for p in periods)

    def sent_away(self, reading: Reading) -> bool:
        """Whether it got the error that is documented for a coordinator that is damaged or cut off."""
        e, code = reading.exchange, reading.error and reading.error["code"]
        cuts = [p for p in self.record.periods_of("cut", node=e.node) if "nodes" in p.note]
        if any(p.overlap(e.sent, e.closed) for p in cuts):
            return STATUS_OF_CODE.get(code) == 503
        return self.struck(e, "damaged") and code in ("unavailable", "outcome_unknown")

    def acknowledged(self) -> dict[str, list[Reading]]:
        return {id: rs for id, rs in self.streams.items() if any(r.exchange.status == 200 for r in rs)}

    def first_sent(self, stream: str) -> float:
        """The earliest time at which the stream can have existed. An unanswered POST may have made it."""
        post = self.streams[stream][0].exchange
        return next((e.sent for e in self.record.exchanges if e.body == post.body), post.sent)
