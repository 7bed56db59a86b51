"""When examples/resuming_client.py gives up, against a mock of the API on a mock clock."""

import runpy
import time
from types import SimpleNamespace

import httpx
import openai
import pytest
from openai.resources.responses import Responses

from openai_api.test_api_sdk import EXAMPLE

URLS = ["http://127.0.0.1:1", "http://127.0.0.1:2"]


@pytest.fixture
def ask(monkeypatch):
    """ask(replies) takes, for each try, how many seconds it lasts and what it gets."""
    clock = SimpleNamespace(now=0.0, tries=0)
    monkeypatch.setattr(time, "monotonic", lambda: clock.now)
    monkeypatch.setattr(time, "sleep", lambda seconds: None)

    def run(replies):
        def create(*_, **__):
            seconds, reply = replies[clock.tries]
            clock.now += seconds
            clock.tries += 1
            if isinstance(reply, Exception):
                raise reply
            return reply

        monkeypatch.setattr(Responses, "create", create)
        return "".join(runpy.run_path(str(EXAMPLE))["answer"](URLS, "none"))

    return run


def refusal(status, code):
    response = httpx.Response(status, request=httpx.Request("POST", URLS[0]))
    return openai.APIStatusError(code, response=response, body={"code": code})


ANSWER = [
    SimpleNamespace(type="response.output_text.delta", sequence_number=0, delta="Hi"),
    SimpleNamespace(type="response.completed", sequence_number=1),
]


def test_long_waits_on_a_sound_connection_do_not_use_up_its_patience(ask):
    assert ask([(1000, refusal(503, "unavailable"))] * 3 + [(1, ANSWER)]) == "Hi"


def test_five_minutes_of_failures_do(ask):
    with pytest.raises(openai.APIStatusError):
        ask([(30, refusal(503, "stalled"))] * 11 + [(1, ANSWER)])


def test_a_streams_deadline_is_final_and_a_proxys_is_not(ask):
    with pytest.raises(openai.APIStatusError, match="deadline_exceeded"):
        ask([(1, refusal(504, "outcome_unknown")), (1, refusal(504, "deadline_exceeded")), (1, ANSWER)])
