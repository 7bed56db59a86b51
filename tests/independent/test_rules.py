"""Each rule passes a faultless record, and fails a doctored one."""

import pytest

from .record import Command, Exchange, Period, Record
from .rules import RULES, History, violations
from .stories import IDS, chunk, data, exchange
from .test_cache_rules import CASES
from .test_tenant_rules import DOCTORINGS as TENANTS_DOCTORINGS

TIMED_KEY = "017f22e2-79b0-7cc3-98c4-dc0c0c07398f"
CANCELLED = {"code": "cancelled", "resumable": False}


class Story:
    """One answer, and its last token read again with no workers."""

    def __init__(self):
        whole = [chunk(0), chunk(1), chunk(2), "data: [DONE]"]
        self.post = exchange("POST", "/v1/completions", 1, whole, body={"seed": 1}, idempotency_key="k")
        self.resume = exchange("GET", "/v1/streams/0000s?from=2", 10, whole[2:])
        self.record = Record(
            {
                "stall_timeout_s": 3,
                "keep_alive_s": 1,
                "deadline_s": 60,
                "queue_timeout_s": 10,
                "max_queued_streams": 3,
            },
            slack_s=0.5,
            patience_s=2,
            exchanges=[self.post, self.resume],
            periods=[
                Period("must-serve", 0, 2, streams=["0000s"]),
                Period("recall", 9, 11, streams=["0000s"]),
            ],
            answers={"0000s": {"token_ids": list(IDS), "text": "abc", "finish_reason": "length"}},
        )

    def add(self, *arguments, **fields) -> Exchange:
        self.record.exchanges.append(exchange(*arguments, **fields))
        return self.record.exchanges[-1]

    def during(self, *arguments, **fields) -> None:
        self.record.periods.append(Period(*arguments, **fields))

    def cancel(self, sent: float, reason: str, length: int) -> None:
        self.add("POST", "/v1/streams/0000s/cancel", sent, reply={"finish_reason": reason, "length": length})

    def reread(self, *events: str) -> Exchange:
        return self.add("GET", "/v1/streams/0000s?from=0", 20, events)

    def erase(self, sent: float) -> Exchange:
        return self.add("DELETE", "/v1/streams/0000s", sent, reply={"deleted": True})

    def refuse(self, status: int, code: str = "some_code", **fields) -> Exchange:
        reply = {"error": {"code": code, "resumable": False}}
        return self.add("GET", "/v1/streams/0000s?from=0", 20, reply=reply, status=status, **fields)

    def only(self, *events: str) -> Exchange:
        self.record.exchanges.clear()
        return self.add("POST", "/v1/completions", 1, events, body={"seed": 1})


def second_stream_for_a_key(story: Story, seed: int = 1) -> None:
    retry = story.add("POST", "/v1/completions", 20, [chunk(0)], body={"seed": seed}, idempotency_key="k")
    retry.headers["x-stream-id"] = "t"


def retry_taken_for_another_request(story: Story) -> None:
    reply = {"error": {"code": "idempotency_key_reused", "resumable": False}}
    story.add("POST", "/v1/completions", 20, body={"seed": 1}, idempotency_key="k", reply=reply, status=409)


def delivery_deep_into_an_outage(story: Story) -> None:
    story.post.events[2][0] = story.post.closed = 2.2
    story.during("no-majority", 1.25, 3)


def cancel_without_a_majority(story: Story) -> None:
    story.cancel(20, "cancelled", 3)
    story.during("no-majority", 19, 21)


def health_without_experts(story: Story) -> None:
    story.add("GET", "/health", 20)
    story.during("no-experts", 18, 21)


def post_that_hangs_until_a_kill(story: Story) -> None:
    post = story.add("POST", "/v1/completions", 20, status=None, body={"stream": False})
    post.headers, post.outcome, post.closed = {}, "broken", 61
    story.during("must-answer", 21, 60)
    story.during("dead", 61, 62, node="c0")


def error_in_a_tolerated_fault(story: Story) -> None:
    story.reread(data({"error": {"code": "stalled", "resumable": True}}))
    story.during("tolerated", 19, 21)


def answer_cut_by_a_drain(story: Story) -> None:
    story.only(chunk(0), data({"error": {"code": "unavailable", "resumable": True}})).plain = True
    story.during("draining", 1.1, 2, node="c0")


def refusal_by_a_gateway(story: Story) -> None:
    story.refuse(503, plain=True).node = "gateway"
    story.during("fault", 19, 21)
    story.during("tolerated", 19, 21)


def answer_lost(story: Story, code: str, fault: str, note: str = "") -> None:
    story.only(chunk(0), data({"error": {"code": code, "resumable": True}})).plain = True
    story.during(fault, 1.1, 2, node="c0", note=note)


def computing_without_experts(story: Story) -> None:
    story.reread(*[": computing"] * 45)
    story.during("no-experts", 19, 25)


def silence_around_a_stall_of_the_check(story: Story) -> None:
    story.reread(*[":"] * 45)
    story.during("blind", 20.5, 22.5)


def choices_with_one_seed(story: Story) -> None:
    events = [chunk(0).replace('{"text"', f'{{"index": {choice}, "text"') for choice in range(2)]
    post = story.add("POST", "/v1/completions", 20, events, body={"seed": 1, "n": 2})
    post.headers["x-stream-id"] = "t,u"
    story.record.answers["u"] = {"token_ids": [99], "text": "z", "finish_reason": "length"}


DOCTORINGS = [
    ("order", "expected token 1", lambda s: s.post.events.pop(1)),
    ("order", "expected token 1", lambda s: s.reread(chunk(0), chunk(0))),
    ("order", "expected token 2", lambda s: s.resume.events.insert(0, [10.1, chunk(1)])),
    ("order", "not numbered", lambda s: s.reread(data({"sequence_number": 0}), data({"sequence_number": 2}))),
    ("reference", "token 1 is", lambda s: s.reread(chunk(0), chunk(1, token_ids=[99]))),
    ("reference", "the text is", lambda s: s.record.answers["0000s"].update(text="abcd")),
    ("reference", "ending is", lambda s: s.record.answers["0000s"].update(finish_reason="stop")),
    ("reference", "length is", lambda s: s.record.answers["0000s"]["token_ids"].append(14)),
    ("replay", "was earlier", lambda s: s.reread(chunk(0, created=2))),
    ("replay", "was earlier", lambda s: (s.during("earlier", 0, 5), s.reread(chunk(0, created=2)))),
    ("saved", "is unknown", lambda s: s.refuse(404)),
    ("saved", "ended at 2", lambda s: s.cancel(20, "cancelled", 2)),
    ("saved", "not recalled", lambda s: s.resume.events.clear()),
    ("saved", "not recalled", lambda s: (s.resume.events.clear(), setattr(s.post, "closed", 12))),
    ("one_ending", "endings differ", lambda s: s.cancel(20, "cancelled", 3)),
    ("one_ending", "no reason", lambda s: s.only(data({"error": CANCELLED}))),
    ("one_ending", "no reason", lambda s: s.only(data({"error": CANCELLED | {"code": "deadline_exceeded"}}))),
    (
        "fresh",
        "in progress",
        lambda s: s.add(
            "GET", "/v1/responses/resp_0000s", 20, reply={"object": "response", "status": "in_progress"}
        ),
    ),
    ("idempotency", "made streams", second_stream_for_a_key),
    ("idempotency", "already had", lambda s: second_stream_for_a_key(s, seed=2)),
    ("refusals", "idempotency_key_reused", retry_taken_for_another_request),
    (
        "idempotency",
        "several requests",
        lambda s: s.add("POST", "/v1/completions", 20, body={}, idempotency_key="k"),
    ),
    ("created", "several times", lambda s: s.reread(chunk(0, created=2))),
    ("created", "in 1970", lambda s: s.reread(chunk(0, created=0))),
    ("created", "despite its key", lambda s: setattr(s.post, "idempotency_key", TIMED_KEY)),
    ("experts", "a new stream", lambda s: s.during("no-experts", 0, 2)),
    ("experts", "healthy", health_without_experts),
    ("majority", "acknowledged", lambda s: s.during("no-majority", 0, 1.07)),
    ("majority", "still delivering", delivery_deep_into_an_outage),
    ("majority", "cancelled", cancel_without_a_majority),
    ("never_silent", "never ended", lambda s: s.only(chunk(0))),
    ("never_silent", "a clean end", lambda s: s.resume.events.pop()),
    ("never_silent", "broke the connection", lambda s: setattr(s.resume, "outcome", "broken")),
    (
        "never_silent",
        "no answer",
        lambda s: setattr(s.add("GET", "/health", 20, status=None), "outcome", "silent"),
    ),
    ("never_silent", "still unanswered", post_that_hangs_until_a_kill),
    ("never_silent", "keep_alive_s", lambda s: setattr(s.reread(chunk(0)), "closed", 22)),
    ("never_silent", "stall_timeout_s", lambda s: s.reread(*[":"] * 40)),
    ("never_silent", "patience_s", lambda s: s.reread(*[": computing"] * 60)),
    ("erased", "after its erasure", lambda s: s.erase(5)),
    ("erased", "the owner's erasure", lambda s: setattr(s.erase(20), "status", 500)),
    ("erased", "without a majority", lambda s: (s.erase(20), s.during("no-majority", 19, 21))),
    ("saved", "is unknown", lambda s: (s.refuse(404, "stream_not_found"), s.erase(30))),
    ("reference", "the SDK returned", lambda s: setattr(s.post, "returned", "abbc")),
    ("plain_clients", "after 1 tokens", answer_cut_by_a_drain),
    ("plain_clients", "after 0 tokens", refusal_by_a_gateway),
    ("plain_clients", "stalled", lambda s: answer_lost(s, "stalled", "damaged")),
    ("plain_clients", "unavailable", lambda s: answer_lost(s, "unavailable", "cut", "gateway")),
    ("never_silent", "stall_timeout_s", computing_without_experts),
    ("never_silent", "stall_timeout_s", silence_around_a_stall_of_the_check),
    ("majority", "read without", lambda s: s.during("no-majority", 9, 11)),
    ("reference", "token 0 is", choices_with_one_seed),
    ("unnoticed", "unavailable", lambda s: (s.refuse(503, "unavailable"), s.during("unnoticed", 19, 21))),
    ("refusals", "not documented", lambda s: s.refuse(503, "overloaded")),
    ("progress", "no new request", lambda s: s.during("must-serve", 9, 11)),
    ("progress", "did not move", lambda s: s.during("must-serve", 3, 4, streams=["0000s"])),
    ("progress", "become whole", lambda s: s.during("unhealed", 20)),
    ("progress", "still waited", lambda s: s.during("starved", 20)),
    ("undisturbed", "stalled", error_in_a_tolerated_fault),
    ("undisturbed", "would not drain", lambda s: s.during("undrained", 20, node="w0")),
    ("refusals", "Retry-After", lambda s: s.refuse(503)),
    ("refusals", "refused with", lambda s: s.refuse(500)),
    ("refusals", "unreadable", lambda s: s.reread("id: 1\n" + chunk(0))),
    ("ownership", "stranger", lambda s: s.add("GET", "/v1/streams/0000s", 20, [chunk(0)], stranger=True)),
    ("no_crash", "exited", lambda s: s.during("crashed", 20, node="w0")),
    ("fetched", "wrong", lambda s: s.during("wrong-weights", 20, node="w0")),
    ("commands", "hung", lambda s: s.record.commands.append(Command("trace", 20, 80, None, ""))),
    ("exercised", "never ran", lambda s: s.record.must_run.append("accepted_tokens")),
]


def test_a_faultless_record_passes(tmp_path):
    Story().record.save(tmp_path / "record")
    assert violations(History(Record.load(tmp_path / "record"))) == {}


@pytest.mark.parametrize(("rule", "words", "doctor"), DOCTORINGS)
def test_a_doctored_record_fails(rule, words, doctor):
    story = Story()
    doctor(story)
    assert any(words in sentence for sentence in violations(History(story.record)).get(rule, []))


def test_every_rule_has_a_doctored_record():
    assert {rule for rule, *_ in DOCTORINGS + TENANTS_DOCTORINGS + CASES} == {rule.__name__ for rule in RULES}
