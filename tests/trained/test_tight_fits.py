"""A prompt that fills the context, and a model that nearly fills the memory."""

import tomllib

import pytest
from harness import Cluster, moehub
from random_checkpoints import write_checkpoint

CONTEXT = 256


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("short")
    checkpoint = write_checkpoint(folder / "checkpoint", "granitemoe", max_position_embeddings=CONTEXT)
    moehub("import", checkpoint, "--out", folder / "model")
    return folder / "model"


@pytest.mark.parametrize("layout", ["spans", "per-layer"])
def test_a_prompt_that_fills_the_context_is_scored(model, tmp_path, layout):
    body = {"prompt": list(range(CONTEXT)), "echo": True, "logprobs": 0, "max_tokens": 0}
    with Cluster(tmp_path, model=model, workers=2, coordinators=1, layout=layout) as cluster:
        node = cluster.coordinators[0]
        answer = node.post("/v1/completions", body)
        assert answer.status == 200, answer.text()
        scores = answer.json()["choices"][0]["logprobs"]["token_logprobs"]
        assert len(scores) == CONTEXT and scores == cluster.reference([body])[0]["logprobs"]["token_logprobs"]
        for longer in ({"max_tokens": 1}, {"prompt": [1] * (CONTEXT + 1)}):
            error = node.post("/v1/completions", body | longer).json()["error"]
            assert error["code"] == "context_length_exceeded"


def test_up_plans_fewer_streams_if_the_coordinators_must_hold_the_caches(model, tmp_path):
    tight = ["coordinators.memory=4MiB", "planned_streams=400"]
    options = ("--model", model, "--workers", 2, "--layout", "per-layer", "--port", 0)
    asked = moehub(
        "up", "--dir", tmp_path / "asked", *options, *(f"--set={one}" for one in tight), check=False
    )
    assert "is short of" in asked.stderr
    with Cluster(
        tmp_path, model=model, workers=2, coordinators=1, layout="per-layer", set=tight[0]
    ) as cluster:
        assert tomllib.loads((cluster.dir / "cluster.toml").read_text())["settings"]["planned_streams"] < 400
