"""The three APIs through OpenAI's own SDK, with its stream helpers."""

import itertools
import runpy
import signal
import subprocess
import sys

import httpx
import openai
import pytest
from harness import PATIENCE, REPOSITORY, wait_until

EXAMPLE = REPOSITORY / "examples/resuming_client.py"
QUESTION = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Café \u2581 😀?"}]
LONG = {"seed": 5, "ignore_eos": True}

# The SDK has deprecated its completions method.
pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


def sdk(node):
    """A client that also checks every object against the SDK's types."""
    return openai.OpenAI(
        base_url=f"{node.url}/v1",
        api_key="none",
        max_retries=0,
        timeout=PATIENCE,
        _strict_response_validation=True,
    )


def expected_chat(cluster, messages, **settings):
    prompt = cluster.serving()[0].post("/tokenize", {"messages": messages}).json()["tokens"]
    return cluster.reference([{"prompt": prompt} | settings])[0]


@pytest.fixture
def client(shared_cluster):
    with sdk(shared_cluster.coordinators[0]) as client:
        yield client


def test_models(shared_cluster, client):
    assert [model.id for model in client.models.list()] == [shared_cluster.model_id]
    assert client.models.retrieve(shared_cluster.model_id).max_model_len == 32768
    with pytest.raises(openai.NotFoundError, match=shared_cluster.model_id):
        client.completions.create(model="another", prompt="a")


def test_tokenizing_round_trips(shared_cluster):
    node = shared_cluster.coordinators[0]
    text = ' two  spaces\r\n"é" \u2581 😀 \0' * 500
    tokenized = node.post("/tokenize", {"prompt": text}).json()
    assert tokenized["count"] == len(tokenized["tokens"])
    assert node.post("/detokenize", {"tokens": tokenized["tokens"]}).json()["prompt"] == text


def test_completion_matches_the_reference_whole_and_streamed(shared_cluster, client):
    body = {"prompt": "Revenue rose", "max_tokens": 60, "temperature": 0.8, "top_p": 0.95, "seed": 1}
    expected = shared_cluster.reference([body | {"top_k": 50}])[0]
    asked = body | {"model": shared_cluster.model_id, "extra_body": {"top_k": 50, "return_token_ids": True}}
    choice = client.completions.create(**asked).choices[0]
    assert {
        field: getattr(choice, field) for field in ("text", "token_ids", "finish_reason")
    }.items() <= expected.items()

    # The SDK's type for a chunk wrongly insists on a finish_reason, so this client is not strict.
    with openai.OpenAI(base_url=client.base_url, api_key="none") as lenient:
        *chunks, last = lenient.completions.create(
            **asked, stream=True, stream_options={"include_usage": True}
        )
    assert "".join(chunk.choices[0].text for chunk in chunks) == expected["text"]
    assert [chunk.token_index for chunk in chunks] == list(range(len(expected["token_ids"])))
    assert last.usage.completion_tokens == len(chunks)


def test_a_stop_string_ends_the_answer_and_is_not_shown(shared_cluster, client):
    text = expected_chat(shared_cluster, QUESTION, max_tokens=60, **LONG)["text"]
    stop = text[50:58]
    asked = {"model": shared_cluster.model_id, "messages": QUESTION, "stop": stop, "extra_body": LONG}
    chunks = list(client.chat.completions.create(**asked, stream=True))
    assert "".join(chunk.choices[0].delta.content for chunk in chunks) == text[: text.index(stop)]
    assert chunks[-1].choices[0].finish_reason == "stop"


def test_chat_whole_and_through_the_helper(shared_cluster, client):
    expected = expected_chat(shared_cluster, QUESTION, max_tokens=50, **LONG)["text"]
    asked = {
        "model": shared_cluster.model_id,
        "messages": QUESTION,
        "max_completion_tokens": 50,
        "extra_body": LONG,
    }
    assert client.chat.completions.create(**asked).choices[0].message.content == expected
    with client.chat.completions.stream(**asked, stream_options={"include_usage": True}) as stream:
        assert "".join(event.delta for event in stream if event.type == "content.delta") == expected
        final = stream.current_completion_snapshot
    assert (final.choices[0].message.role, final.choices[0].finish_reason) == ("assistant", "length")
    assert final.usage.completion_tokens == 50


def test_response_whole_and_through_the_helper(shared_cluster, client):
    text = expected_chat(shared_cluster, QUESTION, max_tokens=60, **LONG)["text"]
    stop = text[50:58]
    asked = {
        "model": shared_cluster.model_id,
        "instructions": QUESTION[0]["content"],
        "input": QUESTION[1]["content"],
    }
    whole = client.responses.create(**asked, max_output_tokens=60, metadata={"a": "b"}, extra_body=LONG)
    assert (whole.output_text, whole.status, whole.metadata) == (text, "incomplete", {"a": "b"})
    assert client.responses.retrieve(whole.id) == whole

    with client.responses.stream(**asked, background=True, extra_body=LONG | {"stop": stop}) as stream:
        events = list(stream)
        final = stream.get_final_response()
    assert (final.output_text, final.status) == (text[: text.index(stop)], "completed")
    with sdk(shared_cluster.coordinators[1]).responses.stream(
        response_id=final.id, starting_after=6
    ) as stream:
        assert list(stream) == events[7:]


def test_a_follow_up_equals_sending_the_conversation_again(shared_cluster, client):
    asked = {"model": shared_cluster.model_id, "max_output_tokens": 20, "extra_body": LONG}
    first = client.responses.create(**asked, instructions="Old.", input="One")
    second = sdk(shared_cluster.coordinators[1]).responses.create(
        **asked, instructions="New.", input="Two", previous_response_id=first.id
    )
    turns = [("system", "New."), ("user", "One"), ("assistant", first.output_text), ("user", "Two")]
    messages = [{"role": role, "content": content} for role, content in turns]
    assert second.output_text == expected_chat(shared_cluster, messages, max_tokens=20, **LONG)["text"]
    again = client.responses.create(**asked, input=[*messages[:2], *first.output, messages[3]])
    assert again.output_text == second.output_text
    with pytest.raises(openai.NotFoundError):
        client.responses.create(**asked, input="Two", previous_response_id="resp_" + "0" * 32)


def test_a_response_that_ended_elsewhere_is_never_in_progress(start_cluster):
    cluster = start_cluster(rtt_ms=8)
    driver, follower, _ = cluster.coordinators
    for seed in range(10):
        body = {"input": "Hi", "seed": seed, "max_output_tokens": 4, "ignore_eos": True, "stream": True}
        begun = driver.post("/v1/responses", body).read(1)
        begun.close()
        assert follower.resume(begun.stream_id).read().done
        assert driver.get(f"/v1/responses/{begun.stream_id}").json()["status"] == "incomplete"


def test_a_lone_coordinator_says_that_a_response_is_in_progress(start_cluster):
    (node,) = start_cluster(coordinators=1, rtt_ms=8).coordinators
    body = {"input": "Hi", "max_output_tokens": 30_000, "ignore_eos": True, "background": True}
    begun = node.post("/v1/responses", body, headers={"Idempotency-Key": "k"}).json()
    assert node.get(f"/v1/responses/{begun['id']}").json()["status"] == "in_progress"


def test_background_response_is_polled_or_cancelled_elsewhere(shared_cluster, client):
    other = sdk(shared_cluster.coordinators[2])
    asked = {"model": shared_cluster.model_id, "input": "a", "background": True, "extra_body": LONG}
    short = client.responses.create(**asked, max_output_tokens=30)
    wait_until(lambda: other.responses.retrieve(short.id).status == "incomplete", "the response to end")

    endless = client.responses.create(**asked, max_output_tokens=32000)
    assert endless.status == "in_progress"
    with pytest.raises(openai.BadRequestError, match="in progress"):
        client.responses.create(**asked, previous_response_id=endless.id)
    cancelled = other.responses.cancel(endless.id)
    assert cancelled.status == "cancelled"
    assert client.responses.cancel(endless.id) == client.responses.retrieve(endless.id) == cancelled
    with pytest.raises(openai.APIError, match="cancelled"):
        list(client.responses.retrieve(endless.id, stream=True))


def test_a_repeated_request_joins_the_same_stream(shared_cluster):
    asked = {
        "model": shared_cluster.model_id,
        "prompt": "a",
        "max_tokens": 20,
        "extra_headers": {"Idempotency-Key": "k"},
    }
    answers = [sdk(node).completions.create(**asked) for node in shared_cluster.coordinators]
    assert len({(answer.id, answer.choices[0].text) for answer in answers}) == 1


def test_refusals_become_the_sdks_exceptions(shared_cluster, client):
    asked = {"model": shared_cluster.model_id, "messages": QUESTION}
    with pytest.raises(openai.BadRequestError, match="32768") as refusal:
        client.chat.completions.create(**asked, max_tokens=40000, stream=True)
    assert (refusal.value.code, refusal.value.param) == ("context_length_exceeded", "max_tokens")
    with pytest.raises(openai.BadRequestError, match="frequency_penalty"):
        client.chat.completions.create(**asked, frequency_penalty=3)
    with pytest.raises(openai.NotFoundError, match="expired or unknown"):
        client.responses.retrieve("resp_0000" + "1" * 28)
    assert client.chat.completions.create(
        **asked, max_tokens=1, n=1, frequency_penalty=0, stop=None, user="u"
    ).choices


def test_a_pause_of_several_keep_alive_periods(start_cluster):
    cluster = start_cluster(set="keep_alive_s=0.1", rtt_ms=4)
    node = cluster.coordinators[0]
    asked = {"model": cluster.model_id, "messages": QUESTION, "max_tokens": 1000, "extra_body": LONG}
    stream = sdk(node).chat.completions.create(**asked, stream=True)
    for worker in cluster.workers:
        worker.freeze()
    with httpx.stream("GET", f"{node.url}/v1/streams/{stream.response.headers['X-Stream-Id']}") as watcher:
        comments = (line for line in watcher.iter_lines() if line.startswith(":"))
        assert len(list(itertools.islice(comments, 5))) == 5
    for worker in cluster.workers:
        worker.wake()
    text = "".join(chunk.choices[0].delta.content for chunk in stream)
    assert text == expected_chat(cluster, QUESTION, max_tokens=1000, **LONG)["text"]


def test_the_example_resumes_with_an_sdk_that_lets_transport_errors_through(start_cluster, monkeypatch):
    """As version 2 does."""
    wrapping = openai.Stream.__iter__

    def unwrapping(stream):
        try:
            yield from wrapping(stream)
        except openai.APIConnectionError as error:
            raise error.__cause__ from None

    monkeypatch.setattr(openai.Stream, "__iter__", unwrapping)
    cluster = start_cluster(rtt_ms=2)
    urls = [node.url for node in cluster.coordinators]
    pieces = runpy.run_path(str(EXAMPLE))["answer"](
        urls, "none", input=QUESTION, max_output_tokens=400, extra_body=LONG
    )
    received = list(itertools.islice(pieces, 5))
    cluster.coordinators[0].kill()
    assert "".join([*received, *pieces]) == expected_chat(cluster, QUESTION, max_tokens=400, **LONG)["text"]


def test_the_example_resumes_across_coordinators_deaths(start_cluster):
    cluster = start_cluster(rtt_ms=2)
    first, second, _ = cluster.coordinators
    urls = [node.url for node in cluster.coordinators]
    expected = expected_chat(cluster, QUESTION, max_tokens=1000, **LONG)["text"]
    pieces = runpy.run_path(str(EXAMPLE))["answer"](
        urls, "none", input=QUESTION, max_output_tokens=1000, extra_body=LONG
    )
    received = list(itertools.islice(pieces, 20))
    first.restart()
    received += itertools.islice(pieces, 200)
    second.kill(signal.SIGINT)
    assert "".join([*received, *pieces]) == expected

    printed = subprocess.run(
        [sys.executable, EXAMPLE, "Why?", second.url, first.url],
        capture_output=True,
        check=True,
        timeout=PATIENCE,
    )
    assert printed.stdout.strip()
