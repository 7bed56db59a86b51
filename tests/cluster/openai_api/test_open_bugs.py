"""Expected failures. Each names its page in journal/bugs."""

import json

import pytest
from harness import moehub

CHAT = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 3}


def is_open(page):
    return pytest.mark.xfail(reason=f"journal/bugs/{page}.md", raises=AssertionError, strict=True)


def status_of_retry(node, key, first, again):
    headers = {"Idempotency-Key": key}
    node.post("/v1/chat/completions", CHAT | first, headers=headers).text()
    return node.post("/v1/chat/completions", CHAT | again, headers=headers).status


@is_open("keyed-retry-with-other-options-gets-409")
def test_a_retry_may_stop_asking_for_its_usage(shared_cluster):
    first = {"stream": True, "stream_options": {"include_usage": True}}
    assert status_of_retry(shared_cluster.coordinators[0], "usage", first, {}) == 200


def test_a_lists_retry_may_have_another_priority(shared_cluster):
    assert status_of_retry(shared_cluster.coordinators[0], "list", {"n": 2}, {"n": 2, "priority": 1}) == 200


@is_open("older-javascript-sdk-repeats-the-first-logprob")
def test_a_chats_first_chunk_has_no_logprobs(shared_cluster):
    body = CHAT | {"stream": True, "logprobs": True}
    chunks = shared_cluster.coordinators[0].post("/v1/chat/completions", body).read().chunks
    assert not chunks[0]["choices"][0]["logprobs"]


@is_open("eleventh-batch-with-one-output-path-gets-409")
def test_any_number_of_batches_may_use_one_output_path_in_turn(shared_cluster, tmp_path):
    for job in range(11):
        body = {"prompt": f"Job {job}", "max_tokens": 1}
        (tmp_path / "in").write_text(json.dumps({"custom_id": "1", "url": "/v1/completions", "body": body}))
        for path in tmp_path.glob("out*"):
            path.unlink()
        options = ("--out", tmp_path / "out", "--dir", shared_cluster.dir)
        assert moehub("batch", tmp_path / "in", *options, check=False).returncode == 0
