"""The rules about usage, prefixes, follow-ups and keys pass a faultless record, and fail doctored ones."""

import json

import pytest

from .record import Exchange, Period, Record
from .rules import History, violations
from .stories import chunk, data, exchange
from .tenants import ADMINS_ROUTE, BLOCK, MAX_STREAMS, REQUESTS_PER_MINUTE

PROMPT = list(range(BLOCK + 2))
PAID = {"requests": 2, "prompt_tokens": 2 * len(PROMPT), "completion_tokens": 6, "cached_tokens": BLOCK}
NOT_FOUND = {"error": {"code": "stream_not_found", "resumable": False}}


def answer(cached: int) -> list[str]:
    usage = {"prompt_tokens": len(PROMPT), "completion_tokens": 3}
    usage["prompt_tokens_details"] = {"cached_tokens": cached}
    return [chunk(0), chunk(1), chunk(2), data({"usage": usage}), "data: [DONE]"]


class Tenancy:
    """A key pays for two answers, and the second finds the first's prefix."""

    def __init__(self):
        settings = {
            "stall_timeout_s": 3,
            "keep_alive_s": 1,
            "deadline_s": 60,
            "queue_timeout_s": 10,
            "max_queued_streams": 3,
        }
        self.record = Record(settings, 0.5, periods=[Period("settled", 9, 11)], groups={"c0": 0})
        self.first, self.second = self.pay("0000a", 1, 0), self.pay("0000b", 2, BLOCK)
        self.last_audit = self.audit(10)

    def add(self, user: str, stream: str | None, *arguments, **fields) -> Exchange:
        e = exchange(*arguments, user=user, **fields)
        e.headers["x-stream-id"] = stream or ""
        self.record.exchanges.append(e)
        return e

    def during(self, kind: str, start: float, **fields) -> None:
        self.record.periods.append(Period(kind, start, **fields))

    def pay(self, stream: str, sent: float, cached: int) -> Exchange:
        body = {"prompt": PROMPT, "max_tokens": 3, "cache_salt": "x", "seed": sent}
        return self.add("payer-a", stream, "POST", "/v1/completions", sent, answer(cached), body=body)

    def audit(self, sent: float, **changes) -> Exchange:
        return self.add("", None, "GET", "/usage", sent, reply={"keys": {"payer-a": PAID | changes}})

    def turn(self, stream: str, sent: float, parent: str | None = None, by_item=False) -> Exchange:
        body = {"input": "hi", "max_output_tokens": 3}
        if parent:
            body |= (
                {"input": [{"id": f"msg_{parent}"}]}
                if by_item
                else {"previous_response_id": f"resp_{parent}"}
            )
        return self.add("family", stream, "POST", "/v1/responses", sent, body=body)

    def family(self) -> None:
        self.turn("0000p", 20)
        self.turn("0000c", 21, "0000p")
        self.turn("0000g", 22, "0000c", by_item=True)

    def delete(self, query: str = "", named: str | None = None) -> Exchange:
        """`named` has a letter for each follow-up that stands in its way."""
        status, reply = 200, {"deleted": True}
        if named is not None:
            ids = [f"resp_0000{letter}" for letter in named]
            status, reply = 409, {"error": {"code": "has_follow_ups", "resumable": False, "follow_ups": ids}}
        return self.add("family", None, "DELETE", f"/v1/responses/resp_0000p{query}", 30, [], reply, status)

    def look(self, turn: str, status: int) -> None:
        reply = NOT_FOUND if status == 404 else None
        self.add("family", None, "GET", f"/v1/responses/resp_{turn}/input_items", 40, [], reply, status)

    def dismiss(self, begun: str, done: str) -> None:
        self.during(begun, 20, note="leaver-0")
        self.during(done, 21, note="leaver-0")

    def trespass(self, sent: float, status: int, path: str = "/v1/models", reply=None) -> None:
        self.add("leaver-0", None, "GET", path, sent, [], reply, status)

    def use(self, user: str, times: int, sent: float = 20) -> None:
        body = {"prompt": [1], "max_tokens": 3}
        for number in range(times):
            events = [chunk(0), chunk(1)]
            post = self.add(user, f"0000{sent}{number}", "POST", "/v1/completions", sent, events, body=body)
            post.outcome = "left"


def show(audit: Exchange, **changes) -> None:
    audit.reply = json.dumps({"keys": {"payer-a": PAID | changes}})


def turn_that_races(story: Tenancy) -> None:
    story.turn("0000p", 20)
    story.turn("0000c", 29.99, "0000p")
    story.delete()


def more_prompts_after_deaths(story: Tenancy, deaths: int, at: float = 21, bursts: int = 1) -> None:
    story.record.periods.clear()
    story.use("slow", bursts * REQUESTS_PER_MINUTE)
    for number in range(deaths):
        story.record.groups[f"c{number}"] = 0
        story.during("dead", at, node=f"c{number}")
    story.use("slow", 5, at + 1)


def through_a_gateway(story: Tenancy, times: int) -> None:
    """Beside as many streams at a coordinator as the key may have."""
    story.use("narrow", MAX_STREAMS + times)
    for post in story.record.exchanges[-times:]:
        post.node = "gateway"


ERASE, KEEP = "?follow_ups=erase", "?follow_ups=keep"
NO_SUCH_NODE = {"error": {"code": "node_not_found"}}
DOCTORINGS = [
    ("usage", "had got 6 completion_tokens", lambda s: show(s.last_audit, completion_tokens=5)),
    ("usage", "had got 2 requests", lambda s: show(s.last_audit, requests=1)),
    ("usage", "had got 128 cached_tokens", lambda s: show(s.last_audit, cached_tokens=0)),
    ("usage", "had got 2 completion_tokens", lambda s: s.audit(1.25, completion_tokens=1)),
    ("usage", "at most 6 completion_tokens", lambda s: show(s.last_audit, completion_tokens=7)),
    ("usage", "at most 2 requests", lambda s: show(s.last_audit, requests=3)),
    ("usage", "at most 260 prompt_tokens", lambda s: show(s.last_audit, prompt_tokens=261)),
    ("usage", "had asked for 1 requests", lambda s: s.audit(1.7)),
    ("usage", "fell from 5 to 0", lambda s: s.audit(5, refused_tokens=5)),
    ("usage", "gave no usage", lambda s: s.record.exchanges.remove(s.last_audit)),
    ("cached", "several", lambda s: s.add("payer-a", "0000b", "GET", "/v1/streams/0000b", 5, answer(0))),
    ("cached", "cannot have had", lambda s: s.pay("0000c", 20, 100)),
    ("cached", "never sent", lambda s: s.first.body.update(cache_salt="y")),
    ("cached", "never sent", lambda s: setattr(s.first, "user", "payer-b")),
    ("cached", "never sent", lambda s: s.first.body.update(prompt=PROMPT[: BLOCK - 4])),
    ("follow_ups", "readable", lambda s: (s.family(), s.delete(ERASE), s.look("0000g", 200))),
    ("follow_ups", "readable", lambda s: (s.family(), s.delete(KEEP), s.look("0000p", 200))),
    ("follow_ups", "made of erased", lambda s: (s.family(), s.delete(KEEP), s.turn("0000n", 40, "0000p"))),
    ("follow_ups", "despite the follow-up", lambda s: (s.family(), s.delete())),
    ("follow_ups", "despite the follow-up", turn_that_races),
    ("follow_ups", "no DELETE", lambda s: (s.family(), s.delete(KEEP), s.look("0000c", 404))),
    ("follow_ups", "no DELETE", lambda s: (s.family(), s.delete(named="cg"), s.look("0000p", 404))),
    ("follow_ups", "does not name", lambda s: (s.family(), s.delete(named="c"))),
    ("follow_ups", "not its follow-ups", lambda s: (s.family(), s.delete(named="cgx"))),
    ("follow_ups", "refused with", lambda s: (s.family(), s.delete(ERASE, named="cg"))),
    ("revoked", "was served", lambda s: (s.dismiss("revoking", "revoked"), s.trespass(22, 200))),
    (
        "revoked",
        "was an admin",
        lambda s: (s.dismiss("demoting", "demoted"), s.trespass(22, 404, ADMINS_ROUTE, NO_SUCH_NODE)),
    ),
    (
        "revoked",
        "was an admin",
        lambda s: (
            s.dismiss("demoting", "demoted"),
            s.trespass(22, 200, "/usage", {"keys": {"payer-a": {}}}),
        ),
    ),
    ("revoked", "still got tokens", lambda s: (s.dismiss("revoking", "revoked"), s.use("leaver-0", 1, 22))),
    ("revoked", "no reason", lambda s: (s.dismiss("demoting", "demoted"), s.trespass(22, 401))),
    (
        "revoked",
        "never succeeded",
        lambda s: (s.during("revoking", 20, note="leaver-0"), s.trespass(22, 401)),
    ),
    ("limits", "streams ran", lambda s: s.use("narrow", MAX_STREAMS + 1)),
    ("limits", "streams ran", lambda s: (s.during("cut", 19, node="c0", note="gateway"), s.use("narrow", 3))),
    ("limits", "streams ran", lambda s: through_a_gateway(s, 1)),
    (
        "limits",
        "streams ran",
        lambda s: (s.during("cut", 19, node="c1", note="nodes"), through_a_gateway(s, MAX_STREAMS + 1)),
    ),
    ("limits", "prompts were served", lambda s: s.use("slow", REQUESTS_PER_MINUTE + 1)),
    ("limits", "prompts were served", lambda s: more_prompts_after_deaths(s, 2)),
    ("limits", "prompts were served", lambda s: more_prompts_after_deaths(s, 3, at=22)),
    ("limits", "prompts were served", lambda s: more_prompts_after_deaths(s, 3, bursts=2)),
    (
        "limits",
        "prompts were served",
        lambda s: (s.during("cut", 20.01, node="c1", note="nodes"), s.use("slow", REQUESTS_PER_MINUTE + 1)),
    ),
    ("exercised", "`valid` judged nothing", lambda s: s.record.must_judge.append("valid")),
]
ALLOWED = [
    lambda s: None,
    lambda s: s.record.must_judge.extend(["usage", "cached"]),
    lambda s: s.first.body.update(prompt=PROMPT[: BLOCK - 3]),  # its answer fills the block
    lambda s: (s.during("cut", 19, node="c1", note="nodes"), through_a_gateway(s, MAX_STREAMS)),
    lambda s: (s.family(), s.delete(named="cg"), s.look("0000p", 200)),
    lambda s: (s.family(), s.delete(ERASE), s.look("0000g", 404)),
    lambda s: (s.family(), s.delete(KEEP), s.look("0000c", 200), s.turn("0000n", 40, "0000c")),
    lambda s: (s.dismiss("revoking", "revoked"), s.trespass(20.5, 200), s.trespass(22, 401)),
    lambda s: (s.dismiss("demoting", "demoted"), s.trespass(22, 200), s.trespass(22, 403, ADMINS_ROUTE)),
    lambda s: (s.use("narrow", MAX_STREAMS), s.use("slow", REQUESTS_PER_MINUTE)),
    lambda s: (s.during("cut", 19, node="c0", note="nodes"), s.use("narrow", MAX_STREAMS + 1)),
    lambda s: more_prompts_after_deaths(s, 3),
]


@pytest.mark.parametrize("happening", ALLOWED)
def test_a_faultless_record_passes(happening):
    story = Tenancy()
    happening(story)
    assert violations(History(story.record)) == {}


@pytest.mark.parametrize(("rule", "words", "doctor"), DOCTORINGS)
def test_a_doctored_record_fails(rule, words, doctor):
    story = Tenancy()
    doctor(story)
    assert any(words in sentence for sentence in violations(History(story.record)).get(rule, []))


def test_usage_may_not_wait_for_a_peer_that_missed_a_running_streams_erasure():
    story = Tenancy()
    story.record.groups |= {"c1": 0}
    story.during("unnoticed", 30, end=50)
    story.during("dead", 30, end=40, node="c1")
    story.turn("0000p", 21)
    story.add("family", None, "DELETE", "/v1/responses/resp_0000p", 31, [], {}, 200)
    assert "unnoticed" not in violations(History(story.record))
    story.add("", None, "GET", "/usage", 35, [], None, 503)
    assert "unnoticed" in violations(History(story.record))
