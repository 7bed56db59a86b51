"""A client needs the ids of a refused list's saved choices to read or erase them."""

import pytest
from harness import completion


@pytest.mark.parametrize("stream", [False, True])
def test_a_retry_names_the_choices_that_outlast_the_others(start_cluster, stream):
    (node,) = start_cluster(coordinators=1, workers=2).coordinators
    body = completion(1, max_tokens=4, n=3)
    for erased in [0], [1], [2], [0, 1], [0, 2], [1, 2], [0, 1, 2]:
        key = {"Idempotency-Key": "".join(map(str, erased))}
        ids = node.post("/v1/completions", body, headers=key).headers["X-Stream-Id"].split(",")
        for index in reversed(erased):
            assert node.request("DELETE", f"/v1/streams/{ids.pop(index)}").status == 200
        retry = node.post("/v1/completions", body | {"stream": stream}, headers=key)
        assert (retry.status, retry.json()["error"].get("stream_ids", [])) == (404, sorted(ids)), erased


def test_a_retry_with_another_salt_names_them_too(start_cluster):
    (node,) = start_cluster(coordinators=1, workers=2).coordinators
    body, key = completion(1, max_tokens=4, n=3), {"Idempotency-Key": "k"}
    answer = node.post("/v1/completions", body | {"cache_salt": "a"}, headers=key)
    first, *others = answer.headers["X-Stream-Id"].split(",")
    assert node.request("DELETE", f"/v1/streams/{first}").status == 200
    retry = node.post("/v1/completions", body | {"cache_salt": "b"}, headers=key)
    assert (retry.status, retry.json()["error"].get("stream_ids", [])) == (404, sorted(others))
