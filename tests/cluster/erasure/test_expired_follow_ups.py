"""A slow reader can hold a follow-up for longer than the coordinators do."""

import contextlib
import time

import pytest
from harness import wait_until
from steady_pace.test_bounds import SCORED, rest_of, send, status_of

from erasure.test_follow_ups import SECRET, delete, statuses, turn


@pytest.mark.parametrize("follow_ups", ["erase", "keep"])
def test_a_reader_of_an_expired_follow_up_is_cut_off_with_its_source(start_cluster, follow_ups):
    cluster = start_cluster("--keys", workers=2, set="retention_s=8")
    node = cluster.coordinators[0]
    first = turn(node, SECRET)
    stream_id = node.post("/v1/responses", SCORED | {"previous_response_id": first}).stream_id
    with contextlib.ExitStack() as sockets:
        client = send(sockets, node, cluster.api_key, "GET", f"/v1/streams/{stream_id}")
        assert status_of(client) == 200
        wait_until(lambda: statuses([node], f"resp_{stream_id}") == {404}, "its expiry")
        assert delete(node, first, follow_ups).status == 404
        time.sleep(2)
        assert (len(rest_of(client)) < 1 << 20) == (follow_ups == "erase")
