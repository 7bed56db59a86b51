"""Revocations and limits, as clients at every node see them while nodes fail under load."""

import contextlib
import http.client
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import completion, moehub, wait_until

from access.test_revocations import add_key, first_status_at, unpushed_copy

BROKEN = (OSError, http.client.HTTPException)


def inflict(fault, node):
    """Returns what ends it."""
    if fault == "freeze":
        node.freeze()
        return node.wake
    node.kill()
    if fault == "wipe":
        node.wipe()
    return node.restart


def test_no_request_that_is_sent_after_a_confirmed_change_gets_past_it(start_cluster):
    cluster = start_cluster("--keys", "--gateway", groups=2, rtt_ms=4)
    cluster.wait_calm()
    faults = ["kill", "freeze", "wipe"]
    keys = {fault: add_key(cluster.dir / "keys.toml", fault, "--admin") for fault in faults}
    file = unpushed_copy(cluster)
    confirmed_at, served, finished = {}, [], threading.Event()

    def call(node):
        for fault in itertools.takewhile(lambda _: not finished.is_set(), itertools.cycle(faults)):
            sent_at = time.monotonic()
            with contextlib.suppress(*BROKEN):
                if fault == "freeze":
                    answer = node.post("/admin/keys/nobody/erase", key=keys[fault])
                else:
                    answer = node.post("/v1/completions", completion(1, max_tokens=2), key=keys[fault])
                answer.close()
                if answer.status == 200:
                    served.append((fault, node.name, sent_at))
            time.sleep(0.01)

    doors = [*cluster.coordinators, cluster.gateway]
    load = cluster.spawn_bench("--users", 8, "--prompt-tokens", 20, "--max-tokens", 100, "--seconds", 3600)
    with ThreadPoolExecutor(len(doors)) as pool:
        clients = [pool.submit(call, node) for node in doors]
        try:
            wait_until(lambda: len({one[:2] for one in served}) == len(doors) * len(faults), "every key")
            for index, fault in enumerate(faults):
                ends = [inflict(fault, cluster.coordinators[3 * group + index]) for group in (0, 1)]
                change = ("set", "--no-admin") if fault == "freeze" else ("revoke",)
                moehub("key", *change, "--file", file, fault)
                confirmed_at[fault] = time.monotonic()
                for end in [*ends, cluster.gateway.restart]:
                    end()
                cluster.wait_calm()
            assert [first_status_at(node, keys["wipe"]) for node in doors] == [401] * len(doors)
        finally:
            finished.set()
            for node in doors:
                if node.frozen:
                    node.wake()
    for client in clients:
        client.result()
    assert [one for one in served if one[2] >= confirmed_at[one[0]]] == []
    load.terminate()
    assert load.wait() == 0


@pytest.mark.parametrize("queue", ["max_queued_streams=0", "queue_timeout_s=1"])
def test_limits_hold_over_groups_and_gateways_whichever_coordinator_fails(start_cluster, queue):
    cluster = start_cluster("--keys", "--gateway", groups=2, rtt_ms=20, set=queue)
    cluster.wait_calm()
    narrow = add_key(cluster.dir / "keys.toml", "narrow", "--max-streams", 3)
    slow = add_key(cluster.dir / "keys.toml", "slow", "--requests-per-minute", 1)
    load = cluster.spawn_bench("--users", 8, "--prompt-tokens", 20, "--max-tokens", 100, "--seconds", 3600)
    began, prompts, seeds = time.monotonic(), 0, itertools.count()

    def race(send):
        doors = [*cluster.serving(), cluster.gateway]
        with ThreadPoolExecutor(len(doors)) as pool:
            answers = list(pool.map(send, doors))
        assert {answer.status for answer in answers} <= {200, 429}
        return [answer for answer in answers if answer.status == 200]

    def open_stream(node):
        return node.stream(completion(next(seeds), max_tokens=30000), key=narrow)

    kept = open_stream(cluster.gateway)
    for node in cluster.coordinators:
        end = inflict(random.Random(node.name).choice(["kill", "freeze"]), node)
        opened = race(open_stream)
        assert len(opened) == 2
        prompts += len(race(lambda door: door.post("/tokenize", {"prompt": "a"}, key=slow)))
        assert 1 <= prompts <= 1 + (time.monotonic() - began) // 60
        end()
        cluster.wait_calm()
        assert race(open_stream) == []
        for answer in opened:
            assert cluster.gateway.cancel(answer.stream_id, key=narrow).status == 200
            answer.read()
    assert kept.read(5).error is None
    load.terminate()
    assert load.wait() == 0


def test_a_client_with_one_slot_can_go_from_node_to_node(start_cluster):
    cluster = start_cluster("--keys", "--gateway", groups=2, rtt_ms=4)
    key = add_key(cluster.dir / "keys.toml", "ana", "--max-streams", 1)
    for seed, node in enumerate(3 * [*cluster.coordinators, cluster.gateway]):
        assert node.stream(completion(seed, max_tokens=2), key=key).read().done


def test_a_request_that_has_left_the_line_is_granted_nothing(start_cluster):
    cluster = start_cluster("--keys", set=["queue_timeout_s=1", "api_lanes=1"])
    cluster.wait_calm()
    key = add_key(cluster.dir / "keys.toml", "ana", "--max-streams", 1, "--requests-per-minute", 2)
    node = cluster.coordinators[0]
    first = node.stream(completion(1, max_tokens=30000), key=key)
    refused = node.post("/v1/completions", completion(2), key=key)
    assert refused.json()["error"]["code"] == "too_many_streams"
    assert node.cancel(first.stream_id, key=key).status == 200
    first.read()
    assert node.post("/v1/completions", completion(3, max_tokens=1), key=key).status == 200


def test_a_client_that_has_just_hung_up_in_the_line_is_granted_nothing(start_cluster):
    cluster = start_cluster("--keys", set="api_lanes=1")
    cluster.wait_calm()
    key = add_key(cluster.dir / "keys.toml", "ana", "--max-streams", 1, "--requests-per-minute", 2)
    node = cluster.coordinators[0]
    first = node.stream(completion(1, max_tokens=30000), key=key)
    with contextlib.closing(node.send_only(completion(2, stream=False), key=key)):
        wait_until(lambda: node.times_taken("api.waited_for_a_slot"), "it to be in line")
        time.sleep(0.4)
    assert node.cancel(first.stream_id, key=key).status == 200
    first.read()
    assert node.post("/v1/completions", completion(3, max_tokens=1), key=key).status == 200
