"""The rules about kept rows, teams, logprobs, schemas, queues and cuts, on doctored records."""

import pytest

from .calls import CALLER
from .dialogues import RANKED
from .prompts import CALL, CHOICE, FORMAT
from .record import Exchange, Period
from .rules import History, violations
from .stories import chunk, data
from .test_tenant_rules import PAID, Tenancy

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


def chosen_in_two_reads(story: Tenancy, rest: str) -> None:
    story.first.body |= CHOICE
    story.first.events = [[1.1, chunk(0, text='{"at": "10.0.')]]
    story.add(
        "payer-a", "0000a", "GET", "/v1/streams/0000a?from=1", 5, [chunk(1, text=rest, finish_reason="stop")]
    )


def followed_up(story: Tenancy, prompt_tokens: int) -> None:
    story.family()
    story.add(
        "",
        None,
        "GET",
        "/usage",
        30,
        reply={"keys": {"payer-a": PAID, "family": {"prompt_tokens": prompt_tokens}}},
    )


def flex_paused(story: Tenancy, *others_at: float) -> None:
    story.first.body["service_tier"] = "flex"
    story.first.events[1:] = [[time, ": computing"] for time in range(2, 40)]
    story.first.closed, story.first.outcome = 40, "left"
    story.pay("0000a", 41, 0)
    for time in others_at:
        story.pay("0000c", time, 0)


def without_majority(story: Tenancy, group: int) -> None:
    story.pay("0001c", 20, 0)
    story.during("no-majority", 19, group=group)


def called(story: Tenancy, arguments: str) -> None:
    delta = {"tool_calls": [{"function": {"arguments": arguments}}]}
    story.first.body |= CALL
    story.first.events = [[1.1, chunk(0, delta=delta, finish_reason="tool_calls")]]


def rows_kept(story: Tenancy, seconds: float) -> None:
    story.record.periods.append(Period("rows-kept", 20, 20 + seconds, "w0"))


def must_reuse(story: Tenancy, stream: str) -> None:
    story.during("must-reuse", 0, streams=[stream])


def responded(story: Tenancy, arguments: str, read_again: str, token: int = 11) -> None:
    story.record.answers["0000r"] = {"token_ids": [token]}
    for text in (arguments, read_again):
        response = {"created_at": 1, "status": "completed", "usage": {"input_tokens": 1, "output_tokens": 1}}
        response["output"] = [{"type": "function_call", "arguments": text}]
        events = [
            {"type": "response.function_call_arguments.delta", "delta": text, "token_ids": [11]},
            {"type": "response.completed", "response": response},
        ]
        events = [data(event | {"sequence_number": number}) for number, event in enumerate(events)]
        story.add(CALLER, "0000r", "POST", "/v1/responses", 20, events, body={"max_output_tokens": 1})


def answered_by(story: Tenancy, name: str, later_name: str, switched: float | None = None) -> None:
    story.first.body["model"] = "first"
    story.first.events[:0] = [[1.1, data({"model": one})] for one in (name, later_name)]
    if switched:
        story.during("switch", switched, end=switched, note="second")


def in_line(story: Tenancy, sent: float, answered: float, status: int = 200, **fields) -> Exchange:
    codes = {429: "too_many_streams", 503: "unavailable"}
    reply = {"error": {"code": codes[status], "resumable": True}} if status in codes else None
    stream, body = None if reply else f"0000{len(story.record.exchanges)}", {"max_tokens": 3} | fields
    e = story.add("payer-queued", stream, "POST", "/v1/completions", answered, [], reply, status, body=body)
    e.sent, e.answered = sent, answered
    return e


def queued(story: Tenancy, seconds: float, others_status: int | None = None) -> None:
    in_line(story, 100 - seconds, 100)
    if others_status:
        in_line(story, 89, 90, others_status)


def queued_as_flex(story: Tenancy, seconds: float) -> None:
    in_line(story, 100 - seconds, 100, service_tier="flex")


def turned_away(story: Tenancy, seconds: float, waiting: int = 0, begun: int = 0, tier: str = "auto") -> None:
    story.during("tolerated", 99)
    in_line(story, 100 - seconds, 100, 429, service_tier=tier)
    for sent, answered in waiting * [(99, 101)] + [(92, 93), (94, 95), (96, 97)][:begun]:
        in_line(story, sent, answered).node = "c0" if waiting else "c1"


def inherited(story: Tenancy, *counts: dict) -> None:
    story.record.groups["c3"] = 1
    story.during("removed", 12, node="c0")
    reply = {"keys": {}, "removed_groups": [{"group": 0, "keys": {"payer-a": one}} for one in counts]}
    story.add("", None, "GET", "/usage", 13, reply=reply).node = "c3"


def refused_beside_a_new_group(story: Tenancy, method: str, sent: float) -> None:
    story.during("unnoticed", 20, end=30)
    story.during("unstarted", 20, end=25)
    reply = {"error": {"code": "unavailable", "resumable": True}}
    story.add("payer-a", "0000a", method, "/v1/streams/0000a", sent, [], reply, 503)


def refused_after_a_recovery(story: Tenancy, sent: float, closed: float) -> None:
    story.during("recovered", 30, end=50)
    story.add("", None, "GET", "/usage", sent, status=503).closed = closed


def failed_after_an_outage(story: Tenancy, seconds: float, status: int) -> None:
    story.during("fault", 90, end=100)
    story.during("unnoticed", 101)
    e = in_line(story, 99, 100 + seconds, status)
    if status == 200:
        e.events = [[e.answered, data({"error": {"code": "stalled", "resumable": True}})]]


def ranked(story: Tenancy, *priorities: int) -> None:
    for answered, priority in enumerate(priorities, 101):
        e = in_line(story, 100, answered, priority=priority)
        e.user, e.events = RANKED, [[answered, chunk(0)]]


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
    ("valid", chosen_in_two_reads, ['0.1"}'], ['0.256"}']),
    ("usage", followed_up, [100], [1000]),
    ("never_silent", flex_paused, [20], []),
    ("majority", without_majority, [0], [1]),
    ("queues", queued, [20], [21]),
    ("queues", queued, [21, 200], [21, 503]),
    ("queues", queued_as_flex, [70], [71]),
    *[
        (rule, turned_away, right, wrong)
        for rule in ("queues", "undisturbed")
        for right, wrong in [
            ([10.1], [9]),
            ([0, 3], [0, 2]),
            ([10.1, 0, 2], [10.1, 0, 3]),
            ([60.1, 0, 0, "flex"], [59, 0, 0, "flex"]),
        ]
    ],
    ("unnoticed", failed_after_an_outage, [10, 503], [11, 503]),
    ("unnoticed", failed_after_an_outage, [10, 503], [10, 200]),
    ("unnoticed", refused_beside_a_new_group, ["DELETE", 31], ["DELETE", 21]),
    ("unnoticed", refused_beside_a_new_group, ["GET", 31], ["GET", 21]),
    ("unnoticed", refused_after_a_recovery, [29, 30.1], [30.05, 30.1]),
    ("unnoticed", refused_after_a_recovery, [29, 30.1], [29, 40]),
    ("usage", inherited, [PAID], []),
    ("usage", inherited, [PAID], [PAID | {"requests": 3}]),
    ("models", answered_by, ["first", "first"], ["first", "second"]),
    ("models", answered_by, ["second", "second", 0.9], ["second", "second", 1.1]),
    ("models", answered_by, ["first", "first", 0.6], ["first", "first", 0.4]),
    ("priority", ranked, [0, 1, 2], [0, 2, 1]),
    ("calls", responded, [REPORT, REPORT], [REPORT[:-1], REPORT[:-1]]),
    ("calls", responded, [REPORT, REPORT], [REPORT, REPORT.replace("3", "4")]),
    ("calls", responded, [REPORT, REPORT, 11], [REPORT, REPORT, 12]),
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
