"""Fields of an answer that the reference cannot check, against the text itself and the SDK."""

import re

import openai
import pytest
from harness import wait_until

FIRST_BYTE_TOKEN = 3


def scored(cluster, **fields):
    body = {"prompt": "The ferry left at noon.", "max_tokens": 100, "logprobs": 0} | fields
    return cluster.coordinators[0].post("/v1/completions", body).json()["choices"][0]


def misplaced(choice):
    placed = zip(choice["logprobs"]["tokens"], choice["logprobs"]["text_offset"], strict=True)
    return [
        (token, offset)
        for token, offset in placed
        if not token.startswith(("bytes:", "<")) and not choice["text"].startswith(token, offset)
    ]


def test_each_token_is_at_its_offset_after_bytes_that_are_no_character(shared_cluster):
    choices = [scored(shared_cluster, seed=seed) for seed in range(10)]
    assert any("\ufffd" in choice["text"] for choice in choices)
    assert [misplaced(choice) for choice in choices] == [[]] * 10


@pytest.mark.parametrize(
    "prompt", [b"\x80a\xe2\x80b\xe2\x82\xacc", b"\xef\xbfa\xed\xa0\x80b\xf0\x9f\x8c\xbfc", b"a\xf0\x9f\x8c"]
)
def test_offsets_run_on_from_an_echoed_prompt(shared_cluster, prompt):
    # The answer is continuation bytes and letters, and so would finish the last prompt's character.
    bias = {str(FIRST_BYTE_TOKEN + byte): 100 for byte in b"\xbfx"}
    ids = [FIRST_BYTE_TOKEN + byte for byte in prompt]
    choice = scored(shared_cluster, prompt=ids, echo=True, seed=1, temperature=2, logit_bias=bias)
    assert "x" in choice["text"] and misplaced(choice) == []


def test_the_sdk_stream_helper_gets_each_logprob_of_each_choice_once(shared_cluster):
    client = openai.OpenAI(base_url=shared_cluster.coordinators[0].url + "/v1", api_key="none")
    messages = [{"role": "user", "content": "Hello"}]
    request = {"model": "tiny", "messages": messages, "seed": 3, "stop": [" s"], "logprobs": True, "n": 3}
    whole = client.chat.completions.create(**request)
    with client.chat.completions.stream(**request) as stream:
        streamed = stream.get_final_completion()
    for one, other in zip(whole.choices, streamed.choices, strict=True):
        assert (other.message.role, other.message.content) == ("assistant", one.message.content)
        assert other.logprobs.content == one.logprobs.content


def test_alternatives_come_likeliest_first_in_every_choice(shared_cluster):
    body = {"prompt": "Hello", "max_tokens": 3, "seed": 1, "logprobs": 5, "n": 2}
    for choice in shared_cluster.coordinators[0].post("/v1/completions", body).json()["choices"]:
        for alternatives in choice["logprobs"]["top_logprobs"]:
            assert list(alternatives.values()) == sorted(alternatives.values(), reverse=True)


def test_scoring_with_no_answer_shows_and_counts_no_token_anywhere(start_cluster):
    node = start_cluster(workers=2, coordinators=1).coordinators[0]
    body = {"prompt": "The ferry", "echo": True, "logprobs": 0, "max_tokens": 0}
    scoring = node.stream(body).read()
    assert scoring.finish_reason == "length" and scoring.indexes == []
    response = node.get(f"/v1/responses/{scoring.stream_id}").json()
    assert (response["output"], response["usage"]["output_tokens"], response["max_output_tokens"]) == (
        [],
        0,
        0,
    )
    assert node.get(f"/v1/responses/{scoring.stream_id}?stream=true").read().indexes == []
    assert node.cancel(scoring.stream_id).json()["length"] == 0

    node.stream({"prompt": "Hi", "max_tokens": 7, "ignore_eos": True}).read()
    wait_until(lambda: completion_tokens_counted(node) >= 7, "the usage")
    assert completion_tokens_counted(node) == 7


def completion_tokens_counted(node):
    return sum(map(int, re.findall(r'"completion_tokens": ?(\d+)', node.get("/usage").text())))
