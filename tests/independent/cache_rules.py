"""The promises of docs/internals/caches.md. The rule on `cached_tokens` is in usage_rules.py."""

from .cache_faults import ERASURE_LIMIT_S
from .history import History
from .tenants import BLOCK


def wiped(history: History):
    """An erased or expired stream's rows leave every node's disk within five minutes."""
    for period in history.record.periods_of("rows-kept"):
        if period.end - period.start > ERASURE_LIMIT_S:
            yield f"{period.node} still had rows {period.end - period.start:.0f} s after their erasure"


def reused(history: History):
    """While there is room, a kept stream's prefix outlasts a restart of every worker."""
    for period in history.record.periods_of("must-reuse"):
        for stream in period.streams:
            for length, count in {prompt for r in history.streams[stream] for prompt in r.prompts}:
                if count <= length - BLOCK:
                    yield f"{stream} had only {count} of {length} tokens cached, at {period.start:.3f}"
