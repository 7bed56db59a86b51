"""Version 4 of the arithmetic on random gpt-oss, GLM-4.5 and Qwen3-MoE checkpoints."""

import json

import numpy as np
import pytest
from harness import Cluster, completion, moehub
from imported_families import errors_of, imported, program_logits, read_folder
from larger_families import PROMPT
from spec_version_4 import LIMIT, Sequence


@pytest.mark.parametrize(
    ("family", "name", "value"),
    [
        ("gpt_oss", ".sinks", -LIMIT),
        ("gpt_oss", "qkv.bias", 0),
        ("gpt_oss", "attention_output.bias", 0),
        ("gpt_oss", "router.bias", 0),
        ("gpt_oss", "gate_up.bias", 0),
        ("gpt_oss", "down.bias", 0),
        ("gpt_oss", "gate_limit", LIMIT),
        ("gpt_oss", "up_limit", LIMIT),
        ("gpt_oss", "up_offset", 0),
        ("gpt_oss", "sliding_window", 32),
        ("glm4_moe", ".preference", 0),
        ("glm4_moe", "sigmoid_router", False),
        ("qwen3_moe", "rope_turns", [0] * 64),
    ],
)
def test_the_comparison_with_transformers_would_miss_no_mechanism(tmp_path, family, name, value):
    config, tensors = read_folder(imported(tmp_path, family))
    changed = {key: np.full_like(old, value) for key, old in tensors.items() if key.endswith(name)}
    sequence = Sequence(config if changed else config | {name: value}, tensors | changed)
    # With all of them, it is at most 0.02.
    assert np.median(errors_of(family, sequence.logits(sequence.feed(PROMPT)))) > 0.03


@pytest.mark.parametrize(
    ("family", "options"),
    [("gpt_oss", []), ("glm4_moe", []), ("glm4_moe", ["--expert-bits", 4]), ("qwen3_moe", [])],
)
def test_the_program_gives_the_documented_bits(tmp_path, family, options):
    model = imported(tmp_path, family, *options)
    sequence = Sequence(*read_folder(model))
    expected = sequence.logits(sequence.feed(PROMPT))

    assert np.array_equal(program_logits(model), expected)
    body = {"prompt": PROMPT, "max_tokens": 1, "temperature": 0}
    answer = json.loads(moehub("reference", "--model", model, "--checksums", input=json.dumps(body)).stdout)
    assert answer["checksums"][0] == f"{sequence.checksum:016x}"
    assert answer["token_ids"] == [expected[-1].argmax()]


@pytest.mark.parametrize(
    ("family", "layout"),
    [("gpt_oss", "mixed"), ("glm4_moe", "spans"), ("glm4_moe", "mixed"), ("glm4_moe", "per-layer")],
)
def test_answers_equal_the_reference_while_nodes_die(tmp_path, family, layout):
    model = imported(tmp_path, family)
    bodies = [completion(seed, max_tokens=60) | {"prompt": PROMPT[seed:240]} for seed in range(3)]
    with Cluster(tmp_path, model=model, layout=layout, rtt_ms=5) as cluster:
        streams = [cluster.coordinators[0].stream(body).read(3) for body in bodies]
        cluster.workers[0].kill()
        cluster.coordinators[0].kill()
        expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
        assert [cluster.finish(stream) for stream in streams] == expected
