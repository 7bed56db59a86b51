"""A vocabulary so large that the workers hold the output head."""

import json

import pytest
from harness import completion, moehub

from exact_answers.test_logprobs import STEERING, joined_logprobs
from exact_answers.test_schemas import Report, body_with


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    moehub("synth", "--preset", "scale", "--no-weights", "--out", folder)
    shape = {"num_hidden_layers": 2, "num_experts": 8}
    (folder / "config.json").write_text(json.dumps(json.loads((folder / "config.json").read_text()) | shape))
    return folder


@pytest.mark.parametrize("cut", ["layout=mixed spans=1", "layout=spans spans=2"])
def test_every_kind_of_draw_survives_a_frozen_worker_and_a_killed_one(start_cluster, model, cut):
    settings = [*cut.split(), "workers.max_expert_share=1/1", "workers.threads=2"]
    cluster = start_cluster(model=model, workers=4, rtt_ms=4, set=settings)
    kinds = [
        {"temperature": 0},
        {"temperature": 0.8, "top_p": 0.95},
        {"temperature": 2, "top_p": 0.5, "top_k": 20000},
        STEERING | {"logprobs": 20, "logit_bias": {"300": 9, "50000": 9}},
    ]
    bodies = [completion(seed, max_tokens=60) | kind for seed, kind in enumerate(kinds)]
    bodies.append(completion(8, prompt_tokens=300, max_tokens=60, logprobs=2, echo=True))
    bodies.append(body_with(Report.model_json_schema(), 9, top_p=0.9, max_tokens=60))
    bodies = [body | {"return_token_ids": True} for body in bodies]
    streams = [cluster.coordinators[index % 3].stream(body) for index, body in enumerate(bodies)]
    streams[0].read(3)
    cluster.node("w0").freeze()
    streams[0].read(10)
    cluster.node("w0").wake()
    cluster.node("w1").kill()
    for stream, expected in zip(streams, cluster.reference(bodies), strict=True):
        assert stream.read().tokens == expected["token_ids"]
        if expected.get("logprobs"):
            assert joined_logprobs(stream.chunks) == expected["logprobs"]
