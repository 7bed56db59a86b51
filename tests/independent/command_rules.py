"""What docs/operating/monitoring.md promises of `moehub streams` and `moehub trace`."""

import json
import re

from .history import History
from .record import Command, Record
from .regulars import ENDING, HAS_ENDED, SECRET, WATCHED

ZONE_SHARE = re.compile(r"^[a-z_]+ +([\d.]+)% +[-\d.]* *[\d.]+% \(", re.MULTILINE)


def _may_fail(record: Record, command: Command) -> bool:
    """Only if it met an outage, or the loss of the coordinator that it had chosen."""
    start, end = command.start, command.end
    borne = {p.start for p in record.periods_of("unnoticed")}
    if any(p.overlap(start, end) and p.start not in borne for p in record.periods_of("fault")):
        return True
    strikes = record.periods_of("dead", "frozen", "draining", "cut", "damaged")
    return any(p.node in record.groups and start <= p.end and p.start <= end for p in strikes)


def _of_a_list(history: History, command: Command, was_unfinished: bool):
    listing = json.loads(command.output)
    rows = [row for row in listing["streams"] if row["id"] == command.stream]
    if was_unfinished and not listing["errors"] and len(rows) != 1:
        yield f"listed {command.stream} {len(rows)} times"
    body = history.streams[command.stream][0].exchange.body
    for row in rows:
        if (row["key"], row["prompt_tokens"], row["max_tokens"]) != (
            WATCHED,
            len(body["prompt"]),
            body["max_tokens"],
        ):
            yield f"listed {row}"


def _went_on(history: History, command: Command) -> bool:
    """A finished stream is read again at once, whereas new tokens take their time."""
    later = [r for r in history.streams[command.stream] if r.exchange.sent > command.end and r.tokens]
    return any(r.tokens[-1].time - r.tokens[0].time > history.record.slack_s for r in later[:1])


def _flaws(history: History, command: Command):
    if command.status not in (0, 1):
        yield f"hung or crashed, with {command.status}"
    if SECRET in command.output + command.complaint:
        yield "showed a request's text"
    readings = history.streams.get(command.stream, [])
    was_unfinished = any(r.ending == "cancelled" for r in readings)  # only the admin cancels it, afterwards
    if command.status == 1 and command.name == "cancel" and HAS_ENDED in command.complaint:
        if _went_on(history, command):
            yield f"did not find {command.stream}, which ran on"
    elif command.status == 1:
        if not _may_fail(history.record, command):
            yield f"failed: {command.complaint}"
    elif command.status == 0 and command.name == "streams":
        yield from _of_a_list(history, command, was_unfinished)
    elif command.status == 0 and command.name == "cancel" and not ENDING.search(command.output):
        yield f"told no ending: {command.output}"
    elif command.status == 0 and command.name == "trace":
        total = sum(map(float, ZONE_SHARE.findall(command.output)))
        if not 99 <= total <= 101:
            yield f"accounted for {total:.1f}% of the time: {command.output}"


def commands(history: History):
    """An admin sees each unfinished stream and no text, can cancel it, and gets a trace that adds up."""
    for command in history.record.commands:
        yield from (f"`{command.name}` at {command.start:.3f} {flaw}" for flaw in _flaws(history, command))
