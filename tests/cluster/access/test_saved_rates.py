"""A key's rate outlasts its counters."""

import time

from harness import moehub

from access.test_revocations import add_key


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
