"""A streamed request is served although its choices do not all find room at once."""

import os
import signal

import pytest
from harness import completion, wait_until

SMALL_CACHES = {"workers": 2, "worker_memory": "12MiB"}
SMALL_PLAN = ["spans=1", "planned_streams=40", "queue_timeout_s=1"]


def tokens_by_choice(response):
    tokens = {}
    for chunk in response.chunks:
        for choice in chunk["choices"]:
            tokens.setdefault(choice["index"], []).extend(choice["token_ids"])
    return [tokens[index] for index in sorted(tokens)]


@pytest.mark.parametrize("gateway", [False, True])
def test_a_streamed_list_longer_than_the_queue_is_served(start_cluster, gateway):
    settings = ["max_running_streams=2", "max_queued_streams=2"]
    cluster = start_cluster(*["--gateway"] * gateway, workers=2, set=settings)
    body = completion(1, max_tokens=10)
    expected = cluster.reference([body | {"seed": body["seed"] + index} for index in range(20)])
    front = cluster.gateway if gateway else cluster.coordinators[0]
    for headers in [{}, {"Idempotency-Key": "a"}, {"Idempotency-Key": "a"}]:
        response = front.stream(body | {"n": 20}, headers=headers).read()
        assert response.done, response.error
        assert tokens_by_choice(response) == [line["token_ids"] for line in expected]


def test_choices_past_the_cache_room_are_saved_before_the_answer_begins(start_cluster):
    cluster = start_cluster(**SMALL_CACHES, set=SMALL_PLAN)
    response = cluster.coordinators[0].stream(completion(1, max_tokens=30_000, n=24))
    assert len(response.read(2).tokens) == 2
    ids = response.stream_id.split(",")
    assert len(ids) == 24
    response.close()
    for stream_id in ids:
        assert cluster.coordinators[1].cancel(stream_id).status == 200


def test_a_draining_coordinator_runs_the_choices_that_were_saved_for_later(start_cluster):
    cluster = start_cluster(workers=2, rtt_ms=20, set=["max_running_streams=1", "max_queued_streams=0"])
    node = cluster.coordinators[0]
    response = node.stream(completion(1, max_tokens=25, n=4)).read(1)
    node.expected_alive = False
    os.kill(node.pid, signal.SIGTERM)
    assert response.read().done, response.error
    assert [len(tokens) for tokens in tokens_by_choice(response)] == [25] * 4


def test_choices_that_were_saved_for_later_take_room_that_comes_free(start_cluster):
    settings = ["max_running_streams=3", "queue_timeout_s=1", "kept_tokens_per_s=0"]
    cluster = start_cluster(workers=2, rtt_ms=20, set=settings)
    node = cluster.coordinators[0]
    others = [node.stream(completion(seed, max_tokens=30_000)).read(1) for seed in (1, 2)]
    response = node.stream(completion(3, max_tokens=30_000, n=3)).read(1)
    for other in others:
        assert node.cancel(other.stream_id).status == 200
        other.close()
    wait_until(
        lambda: len(tokens_by_choice(response.read(len(response.indexes) + 20))) == 3, "all three to run"
    )
    response.close()
