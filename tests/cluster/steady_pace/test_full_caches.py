"""A request is acknowledged only once the workers have room for its prompt and the start of its answer."""

import re
import select
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import completion


def test_a_burst_past_the_cache_room_gets_tokens_or_429_and_never_a_stall(start_cluster):
    settings = ["spans=1", "planned_streams=40", "queue_timeout_s=1"]
    cluster = start_cluster(workers=2, worker_memory="12MiB", rtt_ms=20, set=settings)

    def ask(seed):
        return cluster.coordinators[seed % 3].stream(completion(seed, max_tokens=30_000))

    with ThreadPoolExecutor(80) as pool:
        responses = list(pool.map(ask, range(80)))
    assert {response.status for response in responses} == {200, 429}
    running = [response for response in responses if response.status == 200]
    for response in running:
        assert len(response.read(2).tokens) == 2, response.error

    for response in running:
        assert cluster.coordinators[0].cancel(response.stream_id).status == 200
    body = completion(99)
    assert cluster.finish(cluster.coordinators[1].stream(body)) == cluster.expected(body)
    for response in responses:
        response.close()


def test_streamed_choices_past_the_cache_room_are_answered_within_the_stall_timeout(start_cluster):
    settings = ["spans=1", "planned_streams=40", "queue_timeout_s=1", "stall_timeout_s=2"]
    cluster = start_cluster(workers=2, worker_memory="12MiB", rtt_ms=20, set=settings)
    connection = cluster.coordinators[0].send_only(completion(1, max_tokens=30_000, n=128))
    readable, _, _ = select.select([connection.sock], [], [], 6)
    connection.close()
    assert readable


def test_a_streamed_list_that_fits_only_without_mirrors_is_served_by_an_idle_cluster(start_cluster):
    settings = ["spans=1", "planned_streams=40", "queue_timeout_s=1"]
    node = start_cluster(workers=2, worker_memory="12MiB", rtt_ms=20, set=settings).coordinators[0]
    response = node.stream(completion(1, max_tokens=30_000, n=66))
    # A choice's first turn brings what it has made by then, usually about 50 tokens.
    assert not response.read(66 * 256).error
    assert {chunk["choices"][0]["index"] for chunk in response.chunks} == set(range(66))
    response.close()


def test_answers_that_outgrow_the_room_pause_for_longer_than_a_stall_and_all_finish(start_cluster):
    # Only planned streams are admitted however slow the machine is.
    settings = ["spans=1", "planned_streams=8", "planned_context=375", "stall_timeout_s=1"]
    cluster = start_cluster(workers=2, worker_memory="2MiB", rtt_ms=0.3, set=settings)
    bodies = [completion(seed, max_tokens=7000) for seed in range(8)]
    streams = [cluster.coordinators[seed % 3].stream(body) for seed, body in enumerate(bodies)]
    assert [stream.status for stream in streams] == [200] * 8
    cluster.workers[0].kill()
    with ThreadPoolExecutor(8) as pool:
        for body, stream in zip(bodies, pool.map(lambda stream: stream.read(), streams), strict=True):
            assert not stream.error
            assert stream.tokens == cluster.expected(body)
    with urllib.request.urlopen(f"{cluster.workers[1].metrics_url}/metrics") as response:
        assert re.search(r'name="engine.stream_displaced"} [1-9]', response.read().decode())
