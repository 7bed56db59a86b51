"""A key's rate outlasts its counters."""

import time

import pytest
from harness import moehub, wait_until
from saved_streams.test_old_disks import restart_with_clock

from access.test_revocations import add_key, first_status_at


def tokenize(node, key):
    answer = node.post("/tokenize", {"prompt": "a"}, key=key)
    answer.close()
    return answer.status


def test_a_rate_outlasts_a_restart_of_its_counters(start_cluster):
    cluster = start_cluster("--keys", workers=2, coordinators=1)
    node, keys = cluster.coordinators[0], cluster.dir / "keys.toml"
    key = add_key(keys, "ana", "--requests-per-minute", 1)
    assert [tokenize(node, key), tokenize(node, key)] == [200, 429]
    time.sleep(2)
    # The debt is on its way to the disk by now, and this is saved after it.
    moehub("key", "set", "--file", keys, "ana", "--max-streams", 5)
    node.restart()
    cluster.wait_healthy()
    assert tokenize(node, key) == 429


@pytest.mark.parametrize(("coordinators", "offset"), [(3, "-1h"), (1, "-1h"), (1, "-90")])
def test_a_slow_clock_spends_no_rate(start_cluster, coordinators, offset):
    cluster = start_cluster("--keys", workers=2, coordinators=coordinators)
    node, slow = cluster.coordinators[0], cluster.coordinators[-1]
    names = [f"user{number}" for number in range(2 * coordinators)]
    keys = [add_key(cluster.dir / "keys.toml", name, "--requests-per-minute", 10) for name in names]
    assert {tokenize(node, key) for key in keys} == {200}
    time.sleep(2)  # for the debts to be saved
    restart_with_clock(slow, offset)
    first_status_at(slow, keys[0])
    wait_until(node.healthy)
    for _ in range(4):
        time.sleep(1)
        assert {tokenize(node, key) for key in keys} == {200}
