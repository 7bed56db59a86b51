"""Answers that end early, prompts that fill the context, and fields that are refused."""

import pytest
from harness import completion

X = 3 + ord("x")


def test_a_cancelled_answer_shows_the_text_held_back_for_a_stop_string(start_cluster):
    node = start_cluster(coordinators=1, workers=2, rtt_ms=20).coordinators[0]
    stream = node.stream(completion(1, max_tokens=30000, logit_bias={X: 100}, stop="xxx!")).read(5)
    assert node.cancel(stream.stream_id).status == 200
    whole = "x" * len(stream.read().tokens)
    shown = "".join(chunk["choices"][0]["text"] for chunk in stream.chunks)
    assert shown + stream.error.get("held_text", "") == whole
    assert node.resume(stream.stream_id, len(whole)).read().error == stream.error
    response = node.get(f"/v1/responses/{stream.stream_id}").json()
    assert response["output"][0]["content"][0]["text"] == whole


def test_running_usage_counts_each_choice_and_the_last_chunk_all(shared_cluster):
    options = {"include_usage": True, "continuous_usage_stats": True}
    body = completion(1, max_tokens=3, n=2, stream_options=options)
    *running, last = shared_cluster.coordinators[0].stream(body).read().chunks
    assert [chunk["usage"]["completion_tokens"] - chunk["token_index"] for chunk in running] == [1] * 6
    assert last["usage"] == {
        "prompt_tokens": 20,
        "completion_tokens": 6,
        "total_tokens": 26,
        "prompt_tokens_details": {"cached_tokens": 0},
    }


@pytest.mark.parametrize("field", [{"regex": "a+"}, {"ebnf": 'root ::= "a"'}, {"min_new_tokens": 9}])
def test_every_route_refuses_a_constraint_by_name(shared_cluster, field):
    messages = [{"role": "user", "content": "Hello"}]
    bodies = {"completions": {"prompt": "Hello"}, "chat/completions": {"messages": messages}}
    for route, body in (bodies | {"responses": {"input": messages}}).items():
        error = shared_cluster.coordinators[0].post(f"/v1/{route}", body | field).json()["error"]
        assert (error["code"], [error["param"]]) == ("unsupported_parameter", list(field))
