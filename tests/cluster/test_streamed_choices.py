"""A streamed request is served although its choices do not all find room at once."""

import pytest
from harness import completion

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
