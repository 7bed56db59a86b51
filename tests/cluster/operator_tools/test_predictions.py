"""`moehub plan` counts what makes a real model slow."""

import json

import pytest
from harness import moehub


def token_ms(*options, load=-1):
    arguments = ["--layout", "mixed", "--set", "spans=1", "--worker-memory", "256GiB", "--json", *options]
    return 1000 / json.loads(moehub("plan", *arguments).stdout)["predictions"][load]["tokens_per_second"]


def test_longer_contexts_are_slower():
    short, long = (token_ms("--preset", "scale", "--set", f"planned_context={n}") for n in (3000, 32000))
    assert long > 1.5 * short


def test_4_bit_experts_are_read_sooner():
    assert token_ms("--preset", "full", "--expert-bits", 4, load=1) < 0.8 * token_ms(
        "--preset", "full", load=1
    )


def test_a_split_head_costs_its_round_trips():
    def more_for_a_slower_network(preset):
        near, far = (token_ms("--preset", preset, "--rtt-ms", rtt, "--workers", 15) for rtt in (1, 2))
        return far - near

    assert round(more_for_a_slower_network("scale") - more_for_a_slower_network("full")) == 3


@pytest.mark.parametrize(
    ("preset", "workers", "threads", "streams", "measured"),
    [("scale", 15, 2, 400, 1500), ("slice", 2, 15, 54, 165)],
)
def test_the_default_rates_predict_the_runs_in_the_manual(
    monkeypatch, preset, workers, threads, streams, measured
):
    monkeypatch.setenv("MOEHUB_ISA", "portable")
    settings = [
        f"workers.threads={threads}",
        f"planned_streams={streams}",
        "planned_context=800",
        "workers.max_expert_share=1/1",
    ]
    gap = token_ms(
        "--preset", preset, "--workers", workers, "--rtt-ms", 0.3, *(f"--set={it}" for it in settings)
    )
    assert 1000 * streams / gap == pytest.approx(measured, rel=0.3)
