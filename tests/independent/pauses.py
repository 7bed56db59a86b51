"""How long streams paused. That depends on the machine, so no rule judges it."""

from collections import Counter
from itertools import pairwise

from .history import History
from .record import Record
from .regulars import STEADY

STRIKES = ("dead", "frozen", "draining", "cut")


def longest_pauses(history: History) -> dict[str, float]:
    """For each fault that should go unnoticed."""
    pauses = Counter()
    for r in (r for r in history.readings if r.exchange.plain and r.exchange.node == "gateway"):
        for period in history.record.periods_of("unnoticed"):
            gaps = (b.time - a.time for a, b in pairwise(r.tokens) if period.covers(a.time))
            pauses |= {period.note: round(max(gaps, default=0), 2)}
    return dict(pauses)


def _longest_stretch(record: Record, start: float, end: float, is_bearable) -> float:
    """Within that time, the longest in which the names of the struck nodes were bearable."""
    strikes = [p for p in record.periods_of(*STRIKES) if p.overlap(start, end)]
    changes = sorted({start, end, *(t for p in strikes for t in (p.start, p.end) if start < t < end)})
    longest = stretch = 0.0
    for a, b in pairwise(changes):
        stretch = stretch + b - a if is_bearable({p.node for p in strikes if p.overlap(a, b)}) else 0.0
        longest = max(longest, stretch)
    return longest


def steady_pauses(history: History) -> dict[str, tuple[float, float, str]]:
    """The length, end and fault of the worst, for users who read on at once. A pause includes its replay."""
    record, worst = history.record, {}

    def is_tolerated(struck: set[str]) -> bool:
        return len(struck & record.groups.keys()) <= 1 and len(struck - record.groups.keys()) <= 1

    measures = {
        "in all": lambda struck: True,
        "with at most a worker and a coordinator struck": is_tolerated,
        "with no node struck": lambda struck: not struck,
    }
    for stream in {r.stream for r in history.by_user[STEADY] if r.tokens}:
        times = sorted(token.time for r in history.streams[stream] for token in r.tokens if r.exchange.user)
        for start, end in (gap for gap in pairwise(times) if gap[1] - gap[0] > 0.1):
            fault = next((p.note for p in record.periods_of("fault") if p.overlap(start, end)), "none")
            for name, is_bearable in measures.items():
                pause = round(_longest_stretch(record, start, end, is_bearable), 2), round(end, 2), fault
                worst[name] = max(worst.get(name, pause), pause)
    return worst
