"""An erasure cannot reach a coordinator that is cut off, so that holds back what it has."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import wait_until
from test_bounds import SCORED, rest_of, send, status_of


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


def test_a_reader_that_is_behind_gets_the_rest_when_the_majority_is_back(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    node, *others = cluster.coordinators
    path = f"/v1/streams/{node.post('/v1/responses', SCORED).stream_id}"
    with contextlib.ExitStack() as sockets:
        whole, paused = (send(sockets, node, cluster.api_key, "GET", path) for _ in range(2))
        assert status_of(whole) == status_of(paused) == 200
        expected = len(rest_of(whole))
        for peer in others:
            peer.freeze()
        time.sleep(2)
        with ThreadPoolExecutor(1) as pool:
            rest = pool.submit(rest_of, paused)
            time.sleep(0.5)
            for peer in others:
                peer.wake()
            assert len(rest.result()) > 0.99 * expected > 1 << 20
