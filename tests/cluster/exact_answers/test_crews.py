"""Runners that keep in step, and so share their prompts."""

import json

import pytest
from harness import completion, moehub

from exact_answers.test_split_head import model  # noqa: F401


@pytest.fixture
def latent_model(tmp_path):
    """Only its first layer has an index, so its cache rows have two sizes."""
    moehub("synth", "--preset", "latent", "--no-weights", "--out", tmp_path)
    shape = {"num_hidden_layers": 2, "num_experts": 8, "num_experts_per_tok": 2, "num_attention_heads": 3}
    shape |= {"index_layers": [0], "index_count": 257}
    config = tmp_path / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | shape))
    return tmp_path


@pytest.mark.parametrize(("fixture", "threads"), [("model", 1), ("model", 2), ("latent_model", 2)])
def test_long_prompts_survive_a_frozen_worker_and_a_killed_one(request, start_cluster, fixture, threads):
    settings = ["layout=mixed", "spans=1", "workers.max_expert_share=1/1", f"workers.threads={threads}"]
    cluster = start_cluster(model=request.getfixturevalue(fixture), workers=5, set=settings)
    bodies = [completion(seed, prompt_tokens=700, max_tokens=20, return_token_ids=True) for seed in range(4)]
    faults = [lambda: None, cluster.node("w0").freeze, cluster.node("w0").wake, cluster.node("w1").kill]
    streams = []
    for body, fault in zip(bodies, faults, strict=True):
        streams.append(cluster.coordinators[0].stream(body))
        fault()
        streams[-1].read(1)
    for stream, expected in zip(streams, cluster.reference(bodies), strict=True):
        assert stream.read().tokens == expected["token_ids"]
