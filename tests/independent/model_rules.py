"""The promises about several models. `reference` checks each answer against the model that it names."""

from .change_faults import MODELS
from .history import History


def _may_mean(history: History, asked: str | None, start: float, end: float) -> set[str]:
    """A switch gives every name to one model. Nodes take a moment to read that, once they run."""
    record = history.record
    meanings = {asked or next(iter(MODELS))}
    for switch in record.periods_of("switch"):
        read_by = switch.end + record.slack_s
        for freeze in record.periods_of("frozen"):
            if freeze.overlap(switch.start, read_by):
                read_by = max(read_by, freeze.end + record.slack_s)
        if read_by < start:
            meanings.clear()
        if switch.start < end:
            meanings.add(switch.note)
    return meanings


def models(history: History):
    """A stream keeps one model: that which its request named when it began."""
    for stream, readings in history.acknowledged().items():
        stated, body = {name for r in readings for name in r.models}, readings[0].exchange.body or {}
        if len(stated) > 1:
            yield f"{stream} names several models: {stated}"
        if "model" in body:
            begun = min(r.exchange.answered for r in readings if r.exchange.status == 200)
            if stated - _may_mean(history, body["model"], history.first_sent(stream), begun):
                yield f"{readings[0]}: asked for {body['model']}, and got {stated}"
