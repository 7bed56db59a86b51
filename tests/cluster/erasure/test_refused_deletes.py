"""A DELETE that erases nothing leaves the conversation as it was."""

import pytest
from harness import wait_until


def test_a_refused_delete_bars_no_follow_up(start_cluster):
    cluster = start_cluster()
    cluster.wait_calm()
    c0, c1, c2 = cluster.coordinators
    body = {"input": "Hi", "max_output_tokens": 2}
    first = c0.post("/v1/responses", body).json()["id"]
    c2.kill()
    c1.kill()
    c1.restart()
    wait_until(lambda: c0.get(f"/v1/responses/{first}").status == 200, "a majority")
    if c0.request("DELETE", f"/v1/responses/{first}").status != 503:
        pytest.fail("the DELETE was not refused")
    assert c0.post("/v1/responses", body | {"previous_response_id": first}).status == 200
