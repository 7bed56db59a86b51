"""`moehub plan` counts what makes a real model slow."""

import json
import re

import pytest
import real_models
from harness import MOEHUB, completion, moehub


def plan_one_stage(*options):
    arguments = ["--layout", "mixed", "--set", "spans=1", "--worker-memory", "256GiB", "--json", *options]
    return json.loads(moehub("plan", *arguments).stdout)


def token_ms(*options, load=-1):
    return 1000 / plan_one_stage(*options)["predictions"][load]["tokens_per_second"]


REFITTED = pytest.mark.xfail(reason="journal/bugs/planner-may-underrate-long-contexts.md", strict=True)


@pytest.mark.parametrize("context", [800, pytest.param(3000, marks=REFITTED)])
def test_longer_contexts_are_slower(context):
    short, long = (token_ms("--preset", "scale", "--set", f"planned_context={n}") for n in (context, 32000))
    assert long > 1.5 * short


def test_4_bit_experts_are_read_sooner():
    assert token_ms("--preset", "full", "--expert-bits", 4, load=1) < 0.8 * token_ms(
        "--preset", "full", load=1
    )


def test_a_split_head_costs_its_round_trips():
    def more_for_a_slower_network(preset):
        options = ("--preset", preset, "--set", "spans=5", "--set", "planned_streams=1", "--layout", "spans")
        near, far = (token_ms(*options, "--rtt-ms", rtt, load=0) for rtt in (1, 2))
        return far - near

    assert round(more_for_a_slower_network("scale") - more_for_a_slower_network("full")) == 3


ZEN_3 = ["core_multiply_adds_per_us=61000", "core_bytes_per_us=3800"]
ZEN_5 = ["core_multiply_adds_per_us=177000", "core_bytes_per_us=9000"]
SCALE = ["--preset=scale", "--workers=15", "--set=workers.threads=2", "--set=planned_streams=400"]
SLICE = ["--preset=slice", "--workers=2", "--set=workers.threads=15", "--set=planned_streams=54"]


@pytest.mark.parametrize(
    ("shape", "rtt_ms", "rates", "measured"),
    [
        (SCALE, 2.4, ZEN_3, (1248, 362, 1663)),
        (SCALE, 0.3, ZEN_3, (1646, 274, 745)),
        (SLICE, 0.3, ZEN_3, (194, 383, 1753)),
        (SCALE, 2.4, ZEN_5, (1769, 247, 1130)),
        (SCALE, 0.3, ZEN_5, (2495, 190, 588)),
    ],
)
def test_measured_rates_predict_the_runs_in_the_manual(shape, rtt_ms, rates, measured):
    """The figures are tokens/s in all, and the p99 gap and the first token in ms."""
    settings = ["planned_context=750", "workers.max_expert_share=1/1", *rates]
    options = (*shape, "--expert-bits=4", f"--rtt-ms={rtt_ms}", *(f"--set={it}" for it in settings))
    load = plan_one_stage(*options)["predictions"][-1]
    rate = load["streams"] * load["tokens_per_second"]
    assert rate == pytest.approx(measured[0], rel=0.25)
    assert load["p99_gap_us"] / 1000 == pytest.approx(measured[1], rel=0.3 if shape == SLICE else 0.25)
    assert load["first_token_us"] / 1000 == pytest.approx(measured[2], rel=0.25)


def test_the_fernhollow_run_is_predicted_for_a_zen_3():
    speeds = ["workers.threads=2", "workers.speed=55", "coordinators.speed=55"]
    report = json.loads(moehub("plan", "--rtt-ms=0.3", "--json", *(f"--set={it}" for it in speeds)).stdout)
    load = report["predictions"][-1]
    predicted = (400 * load["tokens_per_second"], load["first_token_us"] / 1000)
    assert predicted == pytest.approx((44_500, 111), rel=0.25)


def test_without_measured_rates_the_plan_gives_a_range_that_holds_the_runs():
    options = (*SCALE, "--expert-bits=4", "--rtt-ms=0.3", "--set=planned_context=750")
    report = plan_one_stage(*options)
    assert report["tokens_per_second_on_slow_threads"] < 1.1 * 1701
    assert 400 * report["predictions"][-1]["tokens_per_second"] > 2495
    assert plan_one_stage(*options, f"--set={ZEN_5[0]}")["tokens_per_second_on_slow_threads"] is None


@pytest.mark.parametrize("name", real_models.MODELS)
def test_a_published_model_fits_in_one_stage_of_15_servers(name):
    report = real_models.plan(MOEHUB, name, 128, real_models.SERVERS[1], "--layout=mixed", "--set=spans=1")
    assert all(0 in worker["parts"] for worker in report["workers"])


def test_a_checkpoint_is_sized_for_servers_and_the_plan_says_which(tmp_path):
    sizes = {"hidden_size": 2048, "moe_intermediate_size": 768, "num_hidden_layers": 48, "head_dim": 128}
    counts = {
        "num_attention_heads": 32,
        "num_key_value_heads": 4,
        "num_experts": 128,
        "num_experts_per_tok": 8,
    }
    rest = {
        "model_type": "qwen3_moe",
        "vocab_size": 151936,
        "max_position_embeddings": 4096,
        "eos_token_id": 2,
    }
    usual = {"rope_theta": 1e6, "rms_norm_eps": 1e-6, "norm_topk_prob": True, "hidden_act": "silu"}
    (tmp_path / "config.json").write_text(json.dumps(sizes | counts | rest | usual))
    said = moehub("plan", "--checkpoint", tmp_path, "--expert-bits", 4).stdout
    assert "15 x a worker with threads=64" in said


def test_the_usual_cluster_file_is_planned_unless_another_cluster_is_described(shared_cluster, monkeypatch):
    monkeypatch.setenv("MOEHUB_CONFIG", str(shared_cluster.dir / "cluster.toml"))
    assert len(json.loads(moehub("plan", "--json").stdout)["workers"]) == len(shared_cluster.workers)
    assert len(json.loads(moehub("plan", "--json", "--workers", 9).stdout)["workers"]) == 9


def test_a_file_without_a_cut_serves_large_experts(start_cluster, tmp_path):
    moehub("synth", "--preset", "scale", "--no-weights", "--out", tmp_path / "model")
    config = tmp_path / "model" / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"num_hidden_layers": 2, "num_experts": 8}))
    cluster = start_cluster(model=tmp_path / "model", layout="auto")
    nodes = [*cluster.coordinators, *cluster.workers]
    for node in nodes:
        node.kill()
    file = cluster.dir / "cluster.toml"
    open_cut, removed = re.subn(r"(?m)^(layout|spans|shards_per_layer) = .*\n", "", file.read_text())
    assert removed > 0
    file.write_text(open_cut)
    for node in nodes:
        node.restart()
    cluster.wait_healthy()
    body = completion(1, max_tokens=5)
    assert cluster.coordinators[0].stream(body).read().tokens == cluster.expected(body)


def test_a_few_streams_on_slow_links_get_spans():
    settings = [
        "workers.threads=8",
        "planned_streams=32",
        "core_multiply_adds_per_us=180000",
        "network_round_trip_us=2200",
        "network_spread_us=1100",
        "network_mbit_s=1450",
    ]
    options = ("--preset", "full", "--worker-memory", "30GiB", *(f"--set={it}" for it in settings))
    assert "spans layout" in moehub("plan", *options).stdout
