"""Finished streams go after the retention, and take their memory and disk with them."""

import contextlib
import random
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from availability.test_groups import await_groups
from harness import SANITIZED, completion, wait_until


def disk_bytes(node):
    total = 0
    for path in node.data_dir.rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # the store removes files as it compacts
            total += path.stat().st_size
    return total


def wait_for_expiry(cluster, stream_id):
    for node in cluster.coordinators:
        wait_until(lambda node=node: node.get(f"/v1/responses/{stream_id}").status == 404, "expiry")


def test_finished_streams_expire_and_running_ones_stay(start_cluster):
    cluster = start_cluster(rtt_ms=4, set=["retention_s=5", "reader_grace_s=0.2"])
    node = cluster.coordinators[0]
    unfinished = node.stream(completion(1, max_tokens=30_000)).read(3)
    unfinished.close()
    finished = node.stream(completion(2)).read()
    cluster.bench("--requests", 5000, "--users", 100, "--max-tokens", 2, "--prompt-tokens", 2, "--ramp", 0)
    newest = node.stream(completion(3)).read()
    time.sleep(5)

    for coordinator in cluster.coordinators:
        for stream in (finished, newest):
            wait_until(lambda c=coordinator, s=stream: c.resume(s.stream_id).status == 404, "expiry")
            assert "expired" in coordinator.resume(stream.stream_id).text()
    assert node.resume(unfinished.stream_id).read(3).tokens == unfinished.tokens


def test_an_expired_stream_is_not_read_as_a_frozen_majority_wakes(start_cluster):
    settings = ["deadline_s=4", "retention_s=2", "max_clock_skew_s=5", "stall_timeout_s=6"]
    settings += ["key_groups=1", "api_lanes=2", "hub_lanes=2"]
    cluster = start_cluster(groups=2, rtt_ms=20, set=settings)
    nodes = cluster.coordinators
    for node in nodes:
        await_groups(node, ["serving"] * 2)
    body = completion(1, max_tokens=20_000, background=True)
    stream = nodes[0].stream(body, headers={"Idempotency-Key": "k"}).read(5)
    readers = [stream, *(node.resume(stream.stream_id).read(5) for node in (nodes[0], nodes[3]))]
    for node in nodes[:2]:
        node.freeze()
    time.sleep(16)

    def tokens_read(node, delay):
        time.sleep(delay)
        with contextlib.closing(node.resume(stream.stream_id)) as answer:
            return answer.read(1).tokens if answer.status == 200 else []

    with ThreadPoolExecutor(30) as pool:
        reads = [pool.submit(tokens_read, node, delay / 20) for node in nodes[:5] for delay in range(6)]
        time.sleep(0.2)
        for node in nodes[:2]:
            node.wake()
    for reader in readers:
        reader.close()
    assert not any(read.result() for read in reads)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer holds on to freed memory")
@pytest.mark.alone
def test_memory_and_disk_level_off(start_cluster):
    """Records are padded with noise, so that keeping them would stand out from the store's own buffers."""
    cluster = start_cluster(set=["retention_s=5"])
    padding, rounds, per_round = 16_000, 10, 1000

    def finish_one(number):
        metadata = {"noise": random.Random(number).randbytes(padding // 2).hex()}
        body = {"input": "Hi", "max_output_tokens": 1, "metadata": metadata}
        response = cluster.coordinators[number % 3].post("/v1/responses", body)
        assert response.status == 200, response.text()
        return response.json()["id"]

    used = []
    with ThreadPoolExecutor(16) as pool:
        for first in range(0, rounds * per_round, per_round):
            *_, last = pool.map(finish_one, range(first, first + per_round))
            wait_for_expiry(cluster, last)
            used.append([(node.private_bytes(), disk_bytes(node)) for node in cluster.coordinators])
    written_in_half = padding * per_round * rounds // 2
    for history in zip(*used, strict=True):
        for sizes in zip(*history, strict=True):
            early, late = sizes[: rounds // 2], sizes[rounds // 2 :]
            assert max(late) - max(early) < written_in_half / 2, sizes


def test_a_follow_up_outlives_its_previous_turn_but_cannot_be_repeated(start_cluster):
    cluster = start_cluster(rtt_ms=4, set=["retention_s=5", "reader_grace_s=0.2"])
    node = cluster.coordinators[0]
    previous = node.post("/v1/responses", {"input": "Hi", "max_output_tokens": 2}).json()["id"]
    body = {"input": "And?", "previous_response_id": previous, "stream": True}
    body |= {"max_output_tokens": 30_000, "ignore_eos": True}
    follow_up = node.post("/v1/responses", body, headers={"Idempotency-Key": "k"}).read(2)
    follow_up.close()
    wait_for_expiry(cluster, previous)

    repeated = node.post("/v1/responses", body, headers={"Idempotency-Key": "k"})
    assert (repeated.status, repeated.json()["error"]["param"]) == (404, "previous_response_id")
    assert node.resume(follow_up.stream_id).read(2).chunks == follow_up.chunks
