"""The rules about kept rows, teams, logprobs, schemas, queues and cuts, on doctored records."""

import pytest

from .prompts import CALL, FORMAT
from .record import Period
from .rules import History, violations
from .stories import chunk
from .test_tenant_rules import Tenancy

REPORT = '{"unit": "day", "count": 3, "notes": []}'


def asked_by(story: Tenancy, first: str, second: str) -> None:
    story.first.user, story.second.user = first, second


def scored(story: Tenancy, logprob: float) -> None:
    def scores(value: float) -> dict:
        return {"token_logprobs": [value], "top_logprobs": [{"a": value}]}

    story.first.events = [[1.1, chunk(0, logprobs=scores(logprob), finish_reason="length")]]
    story.record.answers["0000a"] = {
        "token_ids": [11],
        "text": "a",
        "finish_reason": "length",
        "logprobs": scores(-1),
    }


def formatted(story: Tenancy, text: str) -> None:
    story.first.body |= FORMAT
    story.first.events = [[1.1, chunk(0, text=text, finish_reason="stop")]]


def called(story: Tenancy, arguments: str) -> None:
    delta = {"tool_calls": [{"function": {"arguments": arguments}}]}
    story.first.body |= CALL
    story.first.events = [[1.1, chunk(0, delta=delta, finish_reason="tool_calls")]]


def rows_kept(story: Tenancy, seconds: float) -> None:
    story.record.periods.append(Period("rows-kept", 20, 20 + seconds, "w0"))


def must_reuse(story: Tenancy, stream: str) -> None:
    story.during("must-reuse", 0, streams=[stream])


def queued(story: Tenancy, seconds: float) -> None:
    story.second.user = "payer-queued"
    story.second.sent -= seconds


def cut_off(story: Tenancy, seconds: float) -> None:
    story.during("cut", 3, node="c0", note="nodes")
    story.second.closed = 3 + seconds


def ahead(story: Tenancy, second_token_at: float) -> None:
    """A reader of the third token hears of a replay at 1.1 s, and then only keep-alives until 7 s."""
    del story.first.events[2:]
    story.first.events[1:] = [[time, ": computing"] for time in (2, 3, 4) if time < second_token_at]
    story.first.events.append([second_token_at, chunk(1)])
    story.first.closed, story.first.outcome = second_token_at, "left"
    reader = story.add("payer-a", "0000a", "GET", "/v1/streams/0000a?from=2", 1, [": computing"])
    reader.events += [*([time, ": waiting"] for time in range(2, 7)), [7, chunk(2)], [7, "data: [DONE]"]]
    reader.closed = 7


# The rule, a change to the record, and arguments with which that passes and fails.
CASES = [
    ("cached", asked_by, ["payer-t1", "payer-t2"], ["payer-d", "payer-u"]),
    ("reference", scored, [-1], [-1.5]),
    ("valid", formatted, [REPORT], [REPORT[:-1]]),
    ("valid", called, [REPORT], [REPORT.replace("3", "3000")]),
    ("queues", queued, [20], [21]),
    ("sent_on", cut_off, [3.5], [5]),
    ("never_silent", ahead, [4], [1.2]),
    ("wiped", rows_kept, [299], [301]),
    ("reused", must_reuse, ["0000b"], ["0000a"]),
]


@pytest.mark.parametrize(("rule", "change", "right", "wrong"), CASES)
def test_only_the_wrong_record_fails(rule, change, right, wrong):
    for arguments in (right, wrong):
        story = Tenancy()
        change(story, *arguments)
        assert (rule in violations(History(story.record))) == (arguments is wrong)
