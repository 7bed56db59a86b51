"""The rule for an admin's commands, and the measure of pauses, on made-up records."""

import json

import pytest

from .command_rules import commands
from .history import History
from .pauses import steady_pauses
from .record import Command, Period, Record
from .regulars import STEADY, WATCHED
from .stories import chunk, data, exchange

BODY = {"seed": 1, "prompt": [5, 6], "max_tokens": 3}
ROW = {"id": "0000s", "key": WATCHED, "prompt_tokens": 2, "max_tokens": 3}
CANCELLED = data({"error": {"code": "cancelled", "resumable": False}})
ZONES = "experts  {}%  1.38  3.8% (w4)  6.7% (w5)\nbetween_rounds  40.0%  0.58  1.7% (w0)  3.0% (w4)\n"
ONE_WORKER = [Period("fault", 0, 9), Period("unnoticed", 0, 9), Period("dead", 0, 9, "w0")]


def flaws(
    name: str, status: int | None, output: str = "", complaint: str = "", periods=(), reread=()
) -> list[str]:
    record = Record({}, slack_s=0.15, periods=list(periods), groups={"c0": 0})
    record.exchanges = [
        exchange("POST", "/v1/completions", 1, [chunk(0), CANCELLED], body=BODY, user=WATCHED)
    ]
    if reread:
        record.exchanges.append(exchange("GET", "/v1/streams/0000s?from=0", 5, reread, user=WATCHED))
    record.commands = [Command(name, 2, 3, status, output, complaint, "0000s")]
    return list(commands(History(record)))


def listing(*rows: dict, errors=()) -> str:
    return json.dumps({"streams": rows, "errors": errors})


@pytest.mark.parametrize(
    ("name", "right", "wrong"),
    [
        ("streams", (0, listing(ROW)), (0, listing())),
        ("streams", (0, listing(errors=["c1"])), (0, listing(ROW, ROW))),
        ("streams", (0, listing(ROW)), (0, listing(ROW | {"key": "another"}))),
        ("streams", (0, listing(ROW)), (0, listing(ROW | {"user": "confidential"}))),
        ("streams", (1, "", "", [Period("fault", 0, 9)]), (None, "", "", [Period("fault", 0, 9)])),
        ("streams", (1, "", "", [*ONE_WORKER, Period("dead", 0, 9, "c0")]), (1, "", "", ONE_WORKER)),
        ("cancel", (0, "0000s has ended after 1 tokens: cancelled"), (0, "")),
        (
            "cancel",
            (1, "", "no unfinished stream", [], [chunk(0)]),
            (1, "", "no unfinished stream", [], [chunk(0), chunk(1), chunk(2)]),
        ),
        ("trace", (0, ZONES.format(60.0)), (0, ZONES.format(50.0))),
    ],
)
def test_only_the_wrong_command_fails(name, right, wrong):
    assert not flaws(name, *right)
    assert flaws(name, *wrong)


def test_a_pause_is_divided_by_what_was_struck():
    record = Record({}, slack_s=0, groups={"c0": 0})
    record.exchanges = [
        exchange("POST", "/v1/completions", 0.9, [chunk(0)], body=BODY, user=STEADY),
        exchange("GET", "/v1/streams/0000s?from=1", 10.9, [chunk(1)], user=STEADY),
    ]
    record.periods = [Period("dead", 1, 8, "w0"), Period("frozen", 2, 5, "w1")]
    assert [seconds for seconds, *_ in steady_pauses(History(record)).values()] == [10, 6, 3]
