"""A key is charged for, and has computed, only what it is served."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import completion, moehub, wait_until


def new_key(cluster, name, *options):
    return moehub("key", "add", "--file", cluster.dir / "keys.toml", name, *options).stdout.strip()


def test_a_streamed_list_that_is_refused_is_not_charged(start_cluster):
    settings = ["max_running_streams=2", "max_queued_streams=2", "queue_timeout_s=1", "stall_timeout_s=3"]
    cluster = start_cluster("--keys", workers=2, coordinators=1, rtt_ms=20, set=settings)
    node = cluster.coordinators[0]
    key = new_key(cluster, "ann", "--requests-per-minute", 20)
    body = completion(1, max_tokens=1000, n=20)

    def is_refused_with_choices_begun():
        """None begins while the last try's choices have yet to leave the queue."""
        answer = node.stream(body, key=key)
        error = answer.json()["error"]
        assert (answer.status, error["code"]) == (429, "overloaded")
        assert "max_running_streams" in error["message"]
        return "ran at once" in error["message"]

    wait_until(is_refused_with_choices_begun, "a refusal")
    wait_until(lambda: cluster.logs(lines=1000).count("erased stream=") >= 2, "its two streams to be erased")
    wait_until(is_refused_with_choices_begun, "a second refusal")


def test_a_streamed_list_that_is_refused_adds_nothing_to_the_usage(start_cluster):
    settings = ["max_running_streams=2", "queue_timeout_s=1", "stall_timeout_s=1"]
    node = start_cluster(workers=2, coordinators=1, rtt_ms=20, set=settings).coordinators[0]

    def usage():
        return node.get("/usage").json()["keys"]["(no key)"]

    with ThreadPoolExecutor() as client:
        answer = client.submit(node.stream, completion(1, max_tokens=1000, n=20))
        while not answer.done():
            assert not any(usage()[count] for count in ("requests", "prompt_tokens", "completion_tokens"))
    assert answer.result().status != 200
    wait_until(lambda: usage()["refused_tokens"] > 0, "its trace")
    node.restart()
    wait_until(node.healthy, "its start")
    assert not any(usage()[count] for count in ("requests", "prompt_tokens", "completion_tokens"))


@pytest.mark.parametrize("streamed", [True, False])
def test_a_list_that_is_served_counts_at_once_in_every_group(start_cluster, streamed):
    cluster = start_cluster("--keys", "--gateway", groups=2, workers=4, coordinators=1)
    body = completion(1, max_tokens=10, n=8)
    for requests, node in ((8, cluster.gateway), (16, cluster.coordinators[0])):
        assert (
            node.stream(body).read().done
            if streamed
            else node.post("/v1/completions", body).json()["choices"]
        )
        total = json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout)["total"]
        assert (total["requests"], total["completion_tokens"]) == (requests, 10 * requests)


def test_a_limited_keys_resumed_stream_computes_no_longer_than_anothers(start_cluster):
    cluster = start_cluster("--keys", workers=2, coordinators=1, rtt_ms=20, set="reader_grace_s=1")
    node = cluster.coordinators[0]
    keys = [new_key(cluster, "free"), new_key(cluster, "limited", "--max-streams", 1)]
    firsts = [node.stream(completion(1, max_tokens=1000), key=key).read(1) for key in keys]
    ids = [first.stream_id for first in firsts]
    for first in firsts:
        first.close()
    # Both readers leave together, so a stall of the host shortens both streams alike.
    for resumed in [node.resume(id, key=key).read(2) for id, key in zip(ids, keys, strict=True)]:
        resumed.close()
    time.sleep(3)
    free, limited = (node.cancel(id, key=key).json()["length"] for id, key in zip(ids, keys, strict=True))
    assert limited < 1.5 * free
