"""Experts of over 1 MiB, whose runners keep in step."""

import json

import pytest
from harness import completion, moehub


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    moehub("synth", "--preset", "tiny", "--no-weights", "--out", folder)
    shape = {"num_hidden_layers": 4, "hidden_size": 256, "moe_intermediate_size": 1536}
    (folder / "config.json").write_text(json.dumps(json.loads((folder / "config.json").read_text()) | shape))
    return folder


@pytest.mark.parametrize("cut", ["layout=mixed spans=1", "layout=mixed spans=2", "layout=per-layer"])
def test_answers_survive_a_frozen_worker_and_a_killed_one(start_cluster, model, cut):
    settings = [*cut.split(), "workers.max_expert_share=1/1", "workers.threads=2"]
    cluster = start_cluster(model=model, workers=6, rtt_ms=2, set=settings)
    bodies = [completion(seed, prompt_tokens=150 if seed == 0 else 5, max_tokens=40) for seed in range(12)]
    streams = [cluster.coordinators[seed % 3].stream(body) for seed, body in enumerate(bodies)]
    streams[0].read(3)
    cluster.node("w0").freeze()
    streams[0].read(10)
    cluster.node("w0").wake()
    cluster.node("w1").kill()
    expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
    assert [cluster.finish(stream) for stream in streams] == expected
