"""A request is acknowledged only once the workers have room for its cache."""

import select
from concurrent.futures import ThreadPoolExecutor

from harness import completion


def test_a_burst_past_the_cache_room_gets_tokens_or_429_and_never_a_stall(start_cluster):
    settings = ["spans=1", "planned_streams=40", "queue_timeout_s=1"]
    cluster = start_cluster(workers=2, worker_memory="12MiB", rtt_ms=20, set=settings)

    def ask(seed):
        return cluster.coordinators[seed % 3].stream(completion(seed, max_tokens=30_000))

    with ThreadPoolExecutor(24) as pool:
        responses = list(pool.map(ask, range(24)))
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
    connection = cluster.coordinators[0].send_only(completion(1, max_tokens=30_000, n=24))
    readable, _, _ = select.select([connection.sock], [], [], 6)
    connection.close()
    assert readable


def test_a_streamed_list_that_fits_only_without_mirrors_is_served_by_an_idle_cluster(start_cluster):
    settings = ["spans=1", "planned_streams=40", "queue_timeout_s=1"]
    node = start_cluster(workers=2, worker_memory="12MiB", rtt_ms=20, set=settings).coordinators[0]
    response = node.stream(completion(1, max_tokens=30_000, n=18))
    assert not response.read(1000).error
    assert {chunk["choices"][0]["index"] for chunk in response.chunks} == set(range(18))
    response.close()
