"""Logprobs, penalties and biases in the three APIs, against the reference."""

import pytest
from harness import completion, wait_until
from openai_api.test_api_sdk import QUESTION, expected_chat, sdk

STEERING = {
    "presence_penalty": -1,
    "frequency_penalty": 0.3,
    "repetition_penalty": 1.2,
    "min_p": 0.01,
    "logit_bias": {"300": 9, "200": 9},
    "seed": 4,
    "ignore_eos": True,
}

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")


def joined_logprobs(chunks):
    objects = [chunk["choices"][0]["logprobs"] for chunk in chunks]
    return {column: [item for one in objects for item in one[column]] for column in objects[0]}


@pytest.mark.parametrize(("echo", "max_tokens"), [(False, 30), (True, 30), (True, 0)])
def test_completions_whole_and_streamed(shared_cluster, echo, max_tokens):
    node = shared_cluster.coordinators[0]
    body = STEERING | {"prompt": "Café 😀 sales rose. " * 30, "logprobs": 3, "echo": echo}
    body |= {"max_tokens": max_tokens, "return_token_ids": True}
    (expected,) = shared_cluster.reference([body])
    whole = node.post("/v1/completions", body).json()
    assert expected.items() <= whole["choices"][0].items()
    assert whole["usage"]["completion_tokens"] == max_tokens
    assert expected["text"].startswith(body["prompt"]) == echo
    scored = expected["logprobs"]
    assert len(scored["tokens"]) == max_tokens + echo * whole["usage"]["prompt_tokens"]
    if echo:
        assert (scored["token_logprobs"][0], scored["top_logprobs"][0]) == (None, None)
        rose = len(scored["tokens"]) - max_tokens - 3
        assert expected["text"][scored["text_offset"][rose] :].startswith(scored["tokens"][rose])

    chunks = node.stream(body).read().chunks
    assert "".join(chunk["choices"][0]["text"] for chunk in chunks) == expected["text"]
    assert joined_logprobs(chunks) == scored


def test_a_prompt_scores_as_it_did_as_an_answer(shared_cluster):
    node = shared_cluster.coordinators[0]
    body = completion(1, max_tokens=20) | STEERING | {"logprobs": 0, "return_token_ids": True}
    made = node.post("/v1/completions", body).json()["choices"][0]
    body |= {"prompt": body["prompt"] + made["token_ids"], "echo": True, "max_tokens": 0, "n": 2}
    for scored in node.post("/v1/completions", body).json()["choices"]:
        assert scored["logprobs"]["token_logprobs"][-20:] == made["logprobs"]["token_logprobs"]


def test_chats_and_responses_through_the_sdk(shared_cluster):
    expected = expected_chat(shared_cluster, QUESTION, max_tokens=20, logprobs=2, **STEERING)
    scores = list(
        zip(*(expected["logprobs"][column] for column in ("tokens", "token_logprobs")), strict=True)
    )
    asked = {"model": shared_cluster.model_id, "top_logprobs": 2, "extra_body": STEERING}

    def check(items):
        assert [(item.token, item.logprob) for item in items] == scores
        assert {len(item.top_logprobs) for item in items} == {2}

    with sdk(shared_cluster.coordinators[0]) as client:
        chat = asked | {"messages": QUESTION, "max_tokens": 20, "logprobs": True}
        content = client.chat.completions.create(**chat).choices[0].logprobs.content
        check(content)
        assert bytes(byte for item in content for byte in item.bytes).decode(errors="ignore") == expected[
            "text"
        ].replace("\ufffd", "")
        chunks = client.chat.completions.create(**chat, stream=True)
        check([item for chunk in chunks for item in chunk.choices[0].logprobs.content])

        response = asked | {"input": QUESTION, "max_output_tokens": 20}
        check(client.responses.create(**response).output[0].content[0].logprobs)
        events = list(client.responses.create(**response, stream=True))
        check([item for event in events if event.type.endswith("text.delta") for item in event.logprobs])
        check(events[-4].logprobs)
        check(events[-1].response.output[0].content[0].logprobs)


def test_scores_and_penalties_survive_failures(start_cluster):
    cluster = start_cluster(rtt_ms=8)
    first, second, _ = cluster.coordinators
    body = completion(2, 300, max_tokens=150) | STEERING | {"logprobs": 20, "echo": True}
    begun = first.stream(body).read(10)
    first.kill()
    cluster.workers[0].kill()
    rest = second.resume(begun.stream_id, 10).read()
    assert joined_logprobs(begun.chunks + rest.chunks) == cluster.reference([body])[0]["logprobs"]
    assert second.cancel(begun.stream_id).json()["length"] == 150


def test_usage_counts_tokens_and_not_their_scores(cluster):
    node = cluster.coordinators[0]
    node.post("/v1/completions", completion(1, max_tokens=40) | {"logprobs": 5, "echo": True}).json()

    def counted():
        return sum(key["completion_tokens"] for key in node.get("/usage").json()["keys"].values())

    wait_until(lambda: counted() == 40, "the count")


def test_all_choices_share_the_limit_on_scores(shared_cluster):
    refused = shared_cluster.coordinators[0].post("/v1/completions", {"prompt": "a", "logprobs": 20, "n": 2})
    assert (refused.status, refused.json()["error"]["param"]) == (400, "logprobs")
