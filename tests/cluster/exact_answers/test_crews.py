"""Runners that keep in step, and so share their prompts."""

import pytest
from harness import completion

from exact_answers.test_split_head import model  # noqa: F401


@pytest.mark.parametrize("threads", [1, 2])
def test_long_prompts_survive_a_frozen_worker_and_a_killed_one(start_cluster, model, threads):  # noqa: F811
    settings = ["layout=mixed", "spans=1", "workers.max_expert_share=1/1", f"workers.threads={threads}"]
    cluster = start_cluster(model=model, workers=5, set=settings)
    bodies = [completion(seed, prompt_tokens=700, max_tokens=20, return_token_ids=True) for seed in range(4)]
    faults = [lambda: None, cluster.node("w0").freeze, cluster.node("w0").wake, cluster.node("w1").kill]
    streams = []
    for body, fault in zip(bodies, faults, strict=True):
        streams.append(cluster.coordinators[0].stream(body))
        fault()
        streams[-1].read(1)
    for stream, expected in zip(streams, cluster.reference(bodies), strict=True):
        assert stream.read().tokens == expected["token_ids"]
