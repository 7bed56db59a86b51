"""A client needs the ids of a refused list's saved choices to read or erase them."""

import pytest
from harness import completion


@pytest.mark.xfail(strict=True, reason="journal/bugs/keyed-list-retry-hides-saved-choices.md")
def test_a_retry_names_the_choices_that_outlast_the_first(start_cluster):
    (node,) = start_cluster(coordinators=1, workers=2).coordinators
    body, key = completion(1, max_tokens=4, n=3), {"Idempotency-Key": "k"}
    first, *others = node.post("/v1/completions", body, headers=key).headers["X-Stream-Id"].split(",")
    assert node.request("DELETE", f"/v1/streams/{first}").status == 200
    retry = node.post("/v1/completions", body, headers=key)
    assert retry.json()["error"].get("stream_ids") == sorted(others)
