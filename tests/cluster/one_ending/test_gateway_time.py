"""A gateway dates no stream by a clock that the coordinators have not checked."""

import time

import pytest
from harness import Response, completion, wait_until
from saved_streams.test_old_disks import restart_with_a_fast_clock, with_faked_clock


def test_a_gateway_with_a_wrong_clock_waits_for_a_majority_to_tell_it_the_time(start_cluster):
    cluster = start_cluster("--gateway", workers=2, set="silence_timeout_s=10")
    gateway, late = cluster.gateway, cluster.coordinators[1:]

    def serves_on_the_word_of_one():
        """That one soon misses its peers, and a busy host may not have started the gateway by then."""
        for coordinator in late:
            coordinator.wake()
        cluster.wait_calm()
        for coordinator in late:
            coordinator.freeze()
        restart_with_a_fast_clock(gateway)
        wait_until(lambda: gateway.healthy() or not cluster.coordinators[0].healthy(), interval=0.005)
        return gateway.healthy()

    wait_until(serves_on_the_word_of_one)
    asking = gateway.send_only(completion(1, max_tokens=1))
    assert gateway.get("/v1/models").status == 200
    time.sleep(0.05)
    for coordinator in late:
        coordinator.wake()
    assert abs(Response(asking).read().chunks[0]["created"] - time.time()) < 3600


@pytest.mark.parametrize("links", [{}, {"rtt_ms": 40}], ids=["quick", "slow"])
def test_a_coordinator_does_not_vouch_for_a_jump_of_the_clock_that_it_shares(start_cluster, tmp_path, links):
    cluster = start_cluster("--gateway", workers=2, **links)
    offset = tmp_path / "offset"

    def set_clock(text):
        (tmp_path / "draft").write_text(text)
        (tmp_path / "draft").replace(offset)

    set_clock("+0")
    for node in (cluster.gateway, cluster.coordinators[0]):
        node.argv = with_faked_clock(node.argv, f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_NO_CACHE=1")
        node.restart()
    for _ in range(8):
        cluster.wait_calm()
        wait_until(cluster.gateway.healthy)
        set_clock("+2d")
        for _ in range(20):
            answer = cluster.gateway.post("/v1/completions", completion(1, max_tokens=1)).json()
            assert answer.get("created", 0) < time.time() + 3600
        set_clock("+0")
