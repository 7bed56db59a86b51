"""A request is computed by the group that has its rows, whichever group saves it."""

import itertools

import pytest
from harness import completion, wait_until

from cached_prompts.test_checkpoints import checkpoints, claimants

KEYS = (f"key-{number}" for number in itertools.count())


def group_of(stream_id):
    return int(stream_id[:4], 16)


def start_two_groups(start_cluster, **options):
    cluster = start_cluster("--gateway", groups=2, workers=4, **options)
    for node in cluster.coordinators:
        wait_until(lambda node=node: all(row["computes"] for row in node.status()["groups"]), "two groups")
    return cluster


def ask(cluster, body):
    shown = body | {"stream_options": {"include_usage": True}}
    return cluster.gateway.stream(shown, headers={"Idempotency-Key": next(KEYS)}).read()


def cached_tokens(answer):
    return answer.chunks[-1]["usage"]["prompt_tokens_details"]["cached_tokens"]


def erase(cluster, answer):
    assert cluster.gateway.request("DELETE", f"/v1/streams/{answer.stream_id}").status == 200


@pytest.mark.parametrize("layout", ["spans", "mixed", "per-layer"])
def test_a_keyed_turn_finds_the_rows_of_another_groups_turn(start_cluster, layout):
    cluster = start_two_groups(start_cluster, layout=layout)
    seeds = itertools.count()

    # A group that is slow to answer is done without, so any one turn may miss.
    def a_turn_finds_them():
        body = completion(next(seeds), 1030, 8)
        first = ask(cluster, body)
        turn = body | {"prompt": body["prompt"] + first.tokens + [5] * 200}
        second = ask(cluster, turn)
        assert second.tokens == cluster.expected(turn)
        return group_of(first.stream_id) != group_of(second.stream_id) and cached_tokens(second) == 1024

    wait_until(a_turn_finds_them)


def test_a_guests_rows_stay_while_its_own_group_keeps_it(start_cluster):
    cluster = start_two_groups(start_cluster)
    hosts = cluster.workers[:2]
    seeds = itertools.count()

    def computed_by_group_0(keeper):
        answer = ask(cluster, completion(next(seeds), 2100, 2))
        wait_until(lambda: answer.stream_id in claimants(cluster.workers), "its blocks on a disk")
        if group_of(answer.stream_id) == keeper and answer.stream_id in claimants(hosts):
            return answer
        return erase(cluster, answer)

    kept, erased = (wait_until(lambda: computed_by_group_0(keeper=1), "a guest") for _ in range(2))
    erase(cluster, erased)
    wait_until(lambda: erased.stream_id not in claimants(hosts), "the erased guest's blocks to go")
    # It is the older, so it has been asked about as often.
    assert kept.stream_id in claimants(hosts)
    erase(cluster, kept)
    wait_until(lambda: not checkpoints(cluster.workers), "the files to go")
