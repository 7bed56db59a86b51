"""A gateway dates no stream by a clock that the coordinators have not checked."""

import time

from harness import Response, completion, wait_until
from saved_streams.test_old_disks import restart_with_a_fast_clock


def test_a_gateway_with_a_wrong_clock_waits_for_a_majority_to_tell_it_the_time(start_cluster):
    cluster = start_cluster("--gateway", workers=2, set="silence_timeout_s=10")
    gateway, late = cluster.gateway, cluster.coordinators[1:]
    for coordinator in late:
        coordinator.freeze()
    restart_with_a_fast_clock(gateway)
    wait_until(gateway.healthy, interval=0.005)
    asking = gateway.send_only(completion(1, max_tokens=1))
    assert gateway.get("/v1/models").status == 200
    time.sleep(0.05)
    for coordinator in late:
        coordinator.wake()
    assert abs(Response(asking).read().chunks[0]["created"] - time.time()) < 3600
