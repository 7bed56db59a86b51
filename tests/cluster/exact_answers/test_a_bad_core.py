"""A node that miscomputes is found and stays down, and its errors reach no later token."""

import contextlib
import http.client
import itertools
import json
import os
import re
from pathlib import Path

import pytest
from availability.test_weights_from_peers import use_folder, weights_in
from harness import MOEHUB, completion, moehub, wait_until

BAD_CORE = Path(MOEHUB).with_name("moehub_bad_core")
PROTOCOL = (Path(__file__).parents[3] / "src/protocol/audits.h").read_text()
KINDS = re.findall(r"k(\w+),", re.search(r"enum class SampleKind[^}]*", PROTOCOL)[0])
LAYER, EXPERTS, DRAW = "Layer", "Experts", "Draw"
# The settings of moehub_bad_core.
NOW_AND_THEN = {"ONE_IN": 10}
ALWAYS_ALIKE = {"ONE_IN": 0}
OFTEN_ALIKE = {"ONE_IN": 2, "ALL_ROWS": 1, "SAME_BIT": 1}
ONE_STAGE = {"layout": "mixed", "set": "spans=1", "workers": 3}
WHOLE_MODEL = "workers.max_expert_share=1/1"


def restart_with_a_bad_core(node, kind, fault):
    sound_argv = node.argv
    settings = [
        f"MOEHUB_SPOIL_{name}={value}" for name, value in {"KIND": KINDS.index(kind), **fault}.items()
    ]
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


def blamed(observer):
    metric = r'^moehub_node_miscomputed_timestamp_seconds{.*node="(\w+)".*} (.*)$'
    times = re.findall(metric, observer.get("/metrics").text(), re.MULTILINE)
    return [name for name, time in times if float(time) > 0]


def assert_right_answers(cluster, observer):
    answers = [observer.stream(body) for body in prompts(30)]
    expected = [answer["token_ids"] for answer in cluster.reference(prompts(30))]
    assert [cluster.finish(answer) for answer in answers] == expected


def spoil_blocks_alone(cluster, observer, node, others):
    """A steady fault is not found in a part's only holder."""
    for other in others:
        other.kill()
    right = [answer["token_ids"] for answer in cluster.reference(prompts(30))]
    assert [cluster.finish(observer.stream(body)) for body in prompts(30)] != right
    wait_until(lambda: any(file.stat().st_size for file in node.data_dir.glob("checkpoints/*")), "its blocks")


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
    assert blamed(observer) == [name]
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
    cluster = start_cluster(rtt_ms=6, workers=3, set=["spans=1", WHOLE_MODEL])
    observer, node = cluster.node("c1"), cluster.node("w1")
    others = [worker for worker in cluster.workers if worker is not node]
    give_a_bad_core(cluster, node, LAYER, ALWAYS_ALIKE)
    spoil_blocks_alone(cluster, observer, node, others)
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


LARGE_EXPERTS = {"hidden_size": 128, "moe_intermediate_size": 2752, "num_hidden_layers": 4, "head_dim": 64}
LARGE_EXPERTS |= {"num_experts": 4, "num_experts_per_tok": 1}
LARGE_HEAD = {"num_hidden_layers": 2, "num_experts": 8}
WIDE_ROWS = {"num_hidden_layers": 1, "full_attention_interval": 1, "head_dim": 64}
WIDE_ROWS |= {"num_attention_heads": 8, "num_key_value_heads": 8}
LATENT = {"num_hidden_layers": 2, "num_experts": 8, "num_experts_per_tok": 2, "num_attention_heads": 3}
LATENT |= {"index_layers": [0], "index_count": 257}
REPEATS_ITSELF = {"logit_bias": {"300": 100, "301": 98}, "max_tokens": 200}
# The kind, the bad node, the layout and its spans, a preset with changes, and requests that need such work.
WORK = [
    ("Layer", "w1", "spans", 2, "tiny", {}, {}),
    ("Layer", "c0", "per-layer", 1, "tiny", {}, {}),
    ("Experts", "w1", "per-layer", 1, "tiny", {}, {}),
    ("Draw", "w1", "spans", 1, "tiny", {}, {}),
    ("Draw", "c0", "spans", 2, "tiny", {}, {}),
    ("Logits", "w1", "spans", 2, "scale", LARGE_HEAD, {}),
    ("CrewsRow", "w1", "mixed", 1, "tiny", LARGE_EXPERTS, {"prompt_tokens": 512, "max_tokens": 2}),
    ("GuessedRow", "w1", "spans", 1, "tiny", {}, REPEATS_ITSELF),
    ("LongRow", "w1", "spans", 1, "tiny", WIDE_ROWS, {"prompt_tokens": 1500}),
    ("ReusedSelection", "w1", "spans", 1, "latent", LATENT, {"prompt_tokens": 300}),
    ("Sum", "w1", "mixed", 1, "tiny", {}, {}),
    ("Sum", "c0", "per-layer", 1, "tiny", {}, {}),
    ("Embedding", "w1", "spans", 1, "tiny", {}, {}),
    ("Embedding", "c0", "spans", 2, "tiny", {}, {}),
    ("SliceAnswer", "w1", "spans", 2, "scale", LARGE_HEAD, {}),
    ("Search", "c0", "spans", 2, "scale", LARGE_HEAD, {}),
]


def test_every_kind_of_work_is_tried():
    assert {work[0] for work in WORK} == set(KINDS)


@pytest.mark.parametrize("work", WORK, ids=lambda work: "-".join(work[:3]))
def test_a_steady_fault_in_only_one_kind_of_work_is_found(start_cluster, tmp_path, work):
    """Each part has only two holders, so another node must read its weights and say which is right."""
    kind, name, layout, spans, preset, changes, fields = work
    moehub("synth", "--preset", preset, "--no-weights", "--out", tmp_path)
    config = tmp_path / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | changes))
    workers = 3 if kind == "CrewsRow" else 2
    settings = [f"spans={spans}", "kept_tokens_per_s=0", WHOLE_MODEL]
    cluster = start_cluster(model=tmp_path, workers=workers, layout=layout, set=settings)
    node, observer = cluster.node(name), cluster.node("c1")
    give_a_bad_core(cluster, node, kind, ALWAYS_ALIKE)
    node.expected_alive = False
    entrance = node if node in cluster.coordinators else observer
    seeds = itertools.count()

    def has_stopped_after_some_answers():
        # A guilty coordinator refuses its clients, and then cuts them off.
        with contextlib.suppress(OSError, http.client.HTTPException):
            for answer in [entrance.stream(completion(next(seeds), **fields)) for _ in range(2)]:
                answer.text()
        return not node.alive()

    wait_until(has_stopped_after_some_answers, "the bad node to stop", timeout=60)
    wait_until(lambda: f"{name} miscomputed" in risks(observer), "the status to name it")
    assert blamed(observer) == [name]


def test_a_third_opinion_fetches_the_files_that_it_needs(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2, set=["spans=1", WHOLE_MODEL])
    observer, node = cluster.node("c0"), cluster.node("w1")
    observer.kill()
    use_folder(cluster, observer, tmp_path / "model")
    observer.restart()
    give_a_bad_core(cluster, node, LAYER, ALWAYS_ALIKE)
    before = weights_in(tmp_path / "model")
    node.expected_alive = False
    work_until(observer, lambda: not node.alive(), "the bad node to stop")
    assert len(before) < len(weights_in(tmp_path / "model"))
    assert_right_answers(cluster, observer)


def test_a_parts_only_holder_is_found_if_its_fault_comes_and_goes(start_cluster):
    cluster = start_cluster(workers=2, set=["spans=1", WHOLE_MODEL])
    observer, node = cluster.node("c1"), cluster.node("w1")
    give_a_bad_core(cluster, node, LAYER, NOW_AND_THEN)
    cluster.node("w0").kill()
    node.expected_alive = False
    endless = endless_streams(observer)
    wait_until(lambda: not node.alive(), "the bad node to stop")
    for stream in endless:
        stream.close()


def test_two_holders_that_always_disagree_with_no_third_machine_get_no_work(start_cluster):
    settings = ["spans=1", WHOLE_MODEL, "c0.machine=first", "w0.machine=first"]
    cluster = start_cluster(rtt_ms=6, coordinators=1, workers=2, set=settings)
    observer, node = cluster.node("c0"), cluster.node("w1")
    give_a_bad_core(cluster, node, LAYER, ALWAYS_ALIKE)
    streams = endless_streams(observer)
    wait_until(lambda: re.search("(w0 or w1|w1 or w0) miscomputes", risks(observer)), "the dispute")
    assert "get no work" in risks(observer) and not observer.healthy()
    for stream in streams:
        observer.cancel(stream.stream_id)

    node.kill()
    cluster.wait_healthy()
    assert_right_answers(cluster, observer)


def test_a_group_that_it_has_left_drops_its_blocks_though_away_at_the_conviction(start_cluster):
    cluster = start_cluster(rtt_ms=6, groups=2, coordinators=1, workers=4, set="spans=1")
    present, former, node = cluster.node("c0"), cluster.node("c1"), cluster.node("w3")

    def leave_the_former_group_alone():
        present.kill()
        wait_until(lambda: not former.status()["groups"][0]["computes"], "the other group to be missed")

    leave_the_former_group_alone()
    give_a_bad_core(cluster, node, LAYER, ALWAYS_ALIKE)
    spoil_blocks_alone(cluster, former, node, [cluster.node("w2")])
    former.kill()
    cluster.node("w2").restart()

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
