"""The choices of an unstreamed list with an Idempotency-Key are kept until it can be answered."""

import os
import random
import re
import signal
import time

import pytest
from harness import Response, completion, wait_until

KEY = {"Idempotency-Key": "list"}


def uneven_list(cluster, **fields):
    """The first choice ends at once. Returns the body and each choice's reference."""
    body = completion(1, stop=cluster.reference([completion(1, max_tokens=6)])[0]["text"], **fields)
    return body | {"n": 2, "stream": False}, cluster.reference([body, body | {"seed": 2}])


def assert_whole(response, expected):
    assert response.status == 200, response.text()
    assert [it["token_ids"] for it in response.json()["choices"]] == [it["token_ids"] for it in expected]


@pytest.mark.parametrize("by_gateway", [False, True])
def test_a_running_list_can_be_retried_after_its_shortest_choices_retention(start_cluster, by_gateway):
    settings = ["retention_s=3", "reader_grace_s=1", "spans=2"]  # With one span, a token waits for no trip.
    cluster = start_cluster("--gateway", workers=2, rtt_ms=10, layout="spans", set=settings)
    cluster.wait_calm()
    door, other = cluster.gateway if by_gateway else cluster.coordinators[0], cluster.coordinators[1]
    wait_until(door.healthy)
    body, expected = uneven_list(cluster, max_tokens=1000)
    first = door.send_only(body, headers=KEY)
    time.sleep(6)  # The long choice takes ten seconds on the wire alone.
    door.kill()
    first.close()
    retry = Response(other.send_only(body, headers=KEY))
    assert_whole(retry, expected)
    for choice in retry.stream_id.split(","):
        wait_until(lambda choice=choice: other.get(f"/v1/responses/{choice}").status == 404, "its expiry")


@pytest.mark.parametrize("fields", [{"max_tokens": 1}, {"max_tokens": 30, "logprobs": 2, "echo": True}])
def test_choices_that_wait_for_their_last_tokens_leave_room_for_the_rest(start_cluster, fields):
    cluster = start_cluster(workers=2, coordinators=1, set=["max_running_streams=2", "max_queued_streams=2"])
    node, body = cluster.coordinators[0], completion(1, n=12, stream=False, **fields)
    stored, unstored = (
        Response(node.send_only(body | {"store": it}, headers={"Idempotency-Key": str(it)}))
        for it in (True, False)
    )
    assert unstored.status == 200, unstored.text()
    assert [it | {"stream_id": ""} for it in unstored.json()["choices"]] == [
        it | {"stream_id": ""} for it in stored.json()["choices"]
    ]


@pytest.mark.parametrize(
    "retry_at",
    [
        None,
        0,
        pytest.param(1, marks=pytest.mark.xfail(reason="only its driver has a last token", strict=False)),
    ],
)
def test_prompts_that_outgrow_the_kept_blocks_are_computed_once(start_cluster, retry_at):
    cluster = start_cluster(
        workers=2,
        coordinators=3 if retry_at else 1,
        rtt_ms=30,
        set=["prefix_memory_mib=1", "checkpoint_disk_mib=1", "max_running_streams=4"],
    )
    cluster.wait_calm()
    node, draw = cluster.coordinators[0], random.Random(1)
    prompts = [draw.choices(range(30, 99), k=2000) for _ in range(60)]
    body, tokens = (
        {"prompt": prompts, "max_tokens": 1, "store": False, "stream": False},
        sum(map(len, prompts)),
    )

    def rows():
        found = re.search(
            r"^moehub_group_prompt_tokens_total\S* (\S+)", node.get("/metrics").text(), re.MULTILINE
        )
        return float(found[1])

    asked = node.send_only(body, headers=KEY)
    if retry_at is not None:
        wait_until(lambda: rows() >= 0.5 * tokens, "half of the prompts")
        asked.close()
        asked = cluster.coordinators[retry_at].send_only(body, headers=KEY)
    response = Response(asked)
    assert response.status == 200, response.text()
    wait_until(lambda: rows() >= tokens, "the count")
    time.sleep(1.5)  # Any more rows are in the next reports.
    assert rows() < 1.2 * tokens


def test_a_list_may_take_longer_than_a_streams_whole_life(start_cluster):
    settings = ["deadline_s=15", "retention_s=15", "max_running_streams=1"]
    cluster = start_cluster(workers=2, coordinators=1, rtt_ms=10, set=settings)
    body = completion(1, max_tokens=80)  # Fifty of them take 40 s on the wire alone.
    expected = cluster.reference([body | {"seed": 1 + it} for it in range(50)])
    asked = cluster.coordinators[0].send_only(body | {"n": 50, "stream": False}, headers=KEY)
    assert_whole(Response(asked), expected)


def test_a_drain_lets_such_a_list_finish(start_cluster):
    cluster = start_cluster(workers=2, rtt_ms=10)
    cluster.wait_calm()
    node = cluster.coordinators[0]
    body, expected = uneven_list(cluster, max_tokens=500)
    asked = node.send_only(body | {"store": False}, headers=KEY)
    wait_until(lambda: re.search(r"num_requests_running\S* 2", node.get("/metrics").text()), "both choices")
    node.expected_alive = False
    os.kill(node.pid, signal.SIGTERM)
    assert_whole(Response(asked), expected)
