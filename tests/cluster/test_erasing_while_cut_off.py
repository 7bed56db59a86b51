"""An erasure cannot reach a coordinator that is cut off."""

import contextlib
import time

import pytest
from harness import wait_until
from test_bounds import SCORED, rest_of, send, status_of


@pytest.mark.xfail(reason="a coordinator without a majority goes on sending what it already has", strict=True)
def test_a_reader_that_is_behind_at_a_cut_off_coordinator_gets_no_more(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    cut_off, *others = cluster.coordinators
    stream_id = cut_off.post("/v1/responses", SCORED).stream_id
    with contextlib.ExitStack() as sockets:
        client = send(sockets, cut_off, cluster.api_key, "GET", f"/v1/streams/{stream_id}")
        assert status_of(client) == 200
        # The others send nothing to a peer that has been silent for half a second.
        cut_off.freeze()
        time.sleep(2)
        wait_until(
            lambda: others[0].request("DELETE", f"/v1/streams/{stream_id}").status == 200, "the erasure"
        )
        for node in others:
            node.kill()
        cut_off.wake()
        wait_until(lambda: not cut_off.healthy(), "it to notice")
        assert len(rest_of(client)) < 1 << 20
