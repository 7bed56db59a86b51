"""A node that miscomputes is found and stays down, and its errors reach no later token."""

import os
import re
from pathlib import Path

import pytest
from harness import MOEHUB, completion, moehub, wait_until

BAD_CORE = Path(MOEHUB).with_name("moehub_bad_core")
LAYER, EXPERTS, DRAW = range(3)
# The settings of moehub_bad_core.
NOW_AND_THEN = {"ONE_IN": 10}
ALWAYS_ALIKE = {"ONE_IN": 0}
OFTEN_ALIKE = {"ONE_IN": 2, "ALL_ROWS": 1, "SAME_BIT": 1}
ONE_STAGE = {"layout": "mixed", "set": "spans=1", "workers": 3}


def restart_with_a_bad_core(node, kind, fault):
    sound_argv = node.argv
    settings = [f"MOEHUB_SPOIL_{name}={value}" for name, value in {"KIND": kind, **fault}.items()]
    node.argv = ["env", *settings, BAD_CORE, *node.argv[1:]]
    node.restart()
    node.argv = sound_argv


def give_a_bad_core(cluster, node, kind, fault):
    cluster.wait_calm()
    node.kill()
    for other in cluster.serving():
        wait_until(lambda other=other: other.states()[node.name] == "down", "the node to be missed")
    restart_with_a_bad_core(node, kind, fault)
    cluster.wait_calm()


def prompts(max_tokens):
    """Long enough to leave kept blocks."""
    return [completion(seed, prompt_tokens=300, max_tokens=max_tokens) for seed in range(12)]


def endless_streams(observer):
    return [observer.stream(body) for body in prompts(20_000)]


def risks(observer):
    return "\n".join(observer.status()["at_risk"])


def assert_right_answers(cluster, observer):
    answers = [observer.stream(body) for body in prompts(30)]
    expected = [answer["token_ids"] for answer in cluster.reference(prompts(30))]
    assert [cluster.finish(answer) for answer in answers] == expected


def work_until(observer, condition, what):
    def holds_after_some_answers():
        for answer in [observer.stream(body) for body in prompts(30)]:
            answer.read()
        return condition()

    wait_until(holds_after_some_answers, what)


@pytest.mark.parametrize(
    ("options", "name", "kind", "fault"),
    [
        ({"set": "spans=2"}, "w1", LAYER, NOW_AND_THEN),
        ({"set": "spans=2"}, "w1", LAYER, OFTEN_ALIKE),
        ({"layout": "per-layer"}, "w1", EXPERTS, NOW_AND_THEN),
        ({"layout": "per-layer"}, "c0", LAYER, NOW_AND_THEN),
        (ONE_STAGE, "w1", LAYER, ALWAYS_ALIKE),
        (ONE_STAGE, "w1", EXPERTS, NOW_AND_THEN),
        (ONE_STAGE, "w1", DRAW, ALWAYS_ALIKE),
    ],
    ids=["spans", "disputed-first", "per-layer", "coordinator", "attention", "experts", "draw"],
)
def test_it_is_found_and_its_streams_are_checked(start_cluster, options, name, kind, fault):
    cluster = start_cluster(rtt_ms=6, **options)
    observer, node = cluster.node("c1"), cluster.node(name)
    give_a_bad_core(cluster, node, kind, fault)
    node.expected_alive = False
    streams = endless_streams(observer)

    wait_until(lambda: not node.alive(), "the bad node to stop")
    wait_until(lambda: f"{name} miscomputed" in risks(observer), "the status to name it")
    metric = r'^moehub_node_miscomputed_timestamp_seconds{.*node="(\w+)".*} (.*)$'
    times = re.findall(metric, observer.get("/metrics").text(), re.MULTILINE)
    assert [blamed for blamed, time in times if float(time) > 0] == [name]
    for stream, expected in zip(streams, cluster.reference(prompts(60)), strict=True):
        # It may also end for a wrong token that comes after these.
        if stream.read(60).tokens != expected["token_ids"]:
            assert stream.read().error["code"] == "diverged"
        observer.cancel(stream.stream_id)
    assert_right_answers(cluster, observer)

    refused = moehub(*node.argv[1:], check=False)
    assert refused.returncode == os.EX_UNAVAILABLE and "has miscomputed" in refused.stderr
    (node.data_dir / "miscomputed").unlink()
    # Only the disks are left to say which blocks are spoiled.
    for other in cluster.nodes:
        if other is not node:
            other.kill()
    for other in cluster.nodes:
        other.restart()
    cluster.wait_calm()
    assert_right_answers(cluster, observer)
    assert risks(observer).count("miscomputed") == 1


def test_spoiled_blocks_stay_barred_though_every_coordinator_loses_its_convictions(start_cluster):
    cluster = start_cluster(rtt_ms=6, workers=3, set=["spans=1", "workers.max_expert_share=1/1"])
    observer, node = cluster.node("c1"), cluster.node("w1")
    others = [worker for worker in cluster.workers if worker is not node]
    give_a_bad_core(cluster, node, LAYER, ALWAYS_ALIKE)
    for other in others:
        other.kill()
    # Alone, it cannot be proved wrong.
    right = [answer["token_ids"] for answer in cluster.reference(prompts(30))]
    assert [cluster.finish(observer.stream(body)) for body in prompts(30)] != right
    wait_until(lambda: any(file.stat().st_size for file in node.data_dir.glob("checkpoints/*")), "its blocks")
    node.expected_alive = False
    for other in others:
        other.restart()
    work_until(observer, lambda: not node.alive(), "the bad node to stop")

    for other in cluster.nodes:
        if other is not node:
            other.kill()
    (node.data_dir / "miscomputed").unlink()
    for coordinator in cluster.coordinators:
        (coordinator.data_dir / "convictions").unlink(missing_ok=True)
    for other in [*cluster.coordinators, node]:
        other.restart()
    wait_until(observer.healthy, "the mended worker to serve")
    assert_right_answers(cluster, observer)


def test_two_holders_that_always_disagree_are_both_named_and_both_stay(start_cluster):
    cluster = start_cluster(rtt_ms=6, workers=2, layout="per-layer")
    observer, node = cluster.node("c1"), cluster.node("w1")
    give_a_bad_core(cluster, node, EXPERTS, ALWAYS_ALIKE)
    streams = endless_streams(observer)
    wait_until(lambda: re.search("(w0 or w1|w1 or w0) miscomputes", risks(observer)), "the dispute")
    assert not any(stream.read(20).error for stream in streams)


def test_a_group_that_it_has_left_drops_its_blocks_though_away_at_the_conviction(start_cluster):
    cluster = start_cluster(rtt_ms=6, groups=2, coordinators=1, workers=4, set="spans=1")
    present, former, node = cluster.node("c0"), cluster.node("c1"), cluster.node("w3")

    def leave_the_former_group_alone():
        present.kill()
        wait_until(lambda: not former.status()["groups"][0]["computes"], "the other group to be missed")

    leave_the_former_group_alone()
    # With two holders and a steady fault, nobody is proved wrong.
    give_a_bad_core(cluster, node, LAYER, ALWAYS_ALIKE)
    work_until(former, lambda: "miscomputes" in risks(former), "the dispute")
    former.kill()

    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r'(name = "w3".*?group = )1', r"\g<1>0", config.read_text(), flags=re.DOTALL))
    restart_with_a_bad_core(node, LAYER, ALWAYS_ALIKE)
    node.expected_alive = False
    present.restart()
    cluster.wait_healthy()
    work_until(present, lambda: not node.alive(), "the bad node to stop")

    former.restart()
    cluster.wait_healthy()
    wait_until(lambda: "w3 miscomputed" in risks(former), "its former group to hear of it")
    leave_the_former_group_alone()
    assert_right_answers(cluster, former)
