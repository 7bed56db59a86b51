"""Workers with teams of threads that outnumber the cores. `make sanitize` finds a late thread here."""

import json
import os
import signal
from pathlib import Path

import pytest
from harness import completion, moehub

from exact_answers.test_speculation import FEW_TOKENS

SMALL = {"num_hidden_layers": 2, "num_experts": 8, "num_experts_per_tok": 2}
LARGE_EXPERTS = {"moe_intermediate_size": 1536}
MODELS = {
    "narrow": (["--preset=medium"], SMALL | LARGE_EXPERTS),
    "four-bit": (["--preset=medium", "--expert-bits=4"], SMALL | LARGE_EXPERTS),
    "latent": (
        ["--preset=latent"],
        SMALL | {"num_attention_heads": 3, "index_layers": [0], "index_count": 99},
    ),
}


@pytest.mark.parametrize("layout", ["spans", "mixed"])
@pytest.mark.parametrize("name", MODELS)
def test_answers_stay_right_while_workers_freeze_and_leave(start_cluster, tmp_path, name, layout):
    options, shape = MODELS[name]
    moehub("synth", *options, "--no-weights", "--out", tmp_path)
    config = tmp_path / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | shape))
    settings = ["spans=1", "kept_tokens_per_s=0", "workers.max_expert_share=1/1", "workers.threads=4"]
    cluster = start_cluster(model=tmp_path, workers=3, layout=layout, set=settings)
    bodies = [completion(seed, prompt_tokens=5, max_tokens=40) for seed in range(4)]
    bodies += [completion(4, **FEW_TOKENS) | {"max_tokens": 40}, completion(5, 200, 10)]
    streams = [cluster.coordinators[index % 3].stream(body) for index, body in enumerate(bodies)]
    streams[0].read(3)
    cluster.node("w0").freeze()
    streams[0].read(10)
    cluster.node("w0").wake()
    streams[0].read(20)
    cluster.node("w1").kill(signal.SIGINT)
    expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
    assert [cluster.finish(stream) for stream in streams] == expected


@pytest.mark.xfail(reason="journal/bugs/more-threads-than-cores.md", raises=AssertionError, strict=True)
def test_a_team_is_no_larger_than_the_cores_that_it_may_use(start_cluster):
    cores = len(os.sched_getaffinity(0))
    cluster = start_cluster(coordinators=1, workers=1, set=f"workers.threads={min(cores + 64, 256)}")
    assert len(list(Path(f"/proc/{cluster.workers[0].pid}/task").iterdir())) < cores + 32
