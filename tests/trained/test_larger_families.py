"""Version 4 of the arithmetic on random gpt-oss, GLM-4.5 and Qwen3-MoE checkpoints."""

import json

import numpy as np
import pytest
from harness import Cluster, completion, moehub
from imported_families import errors_of, imported, program_logits, read_folder
from larger_families import PROMPT
from safetensors.numpy import load_file, save
from spec_version_4 import LIMIT, Sequence
from xxhash import xxh3_64_hexdigest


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


def rewrite(model, config, change):
    """Passes each tensor through `change(name, values)`, and mends the checksums."""
    manifest = json.loads((model / "manifest.json").read_text())
    del manifest["fingerprint"]
    for file, record in manifest["files"].items():
        tensors = {
            name: change(name, old).astype(old.dtype) for name, old in sorted(load_file(model / file).items())
        }
        data = save(tensors, {f"xxh3.{name}": xxh3_64_hexdigest(values) for name, values in tensors.items()})
        header = data[8 : 8 + int.from_bytes(data[:8], "little")]
        record.update(bytes=len(data), header_xxh3=xxh3_64_hexdigest(header))
        (model / file).write_bytes(data)
    (model / "manifest.json").write_text(json.dumps(manifest))
    (model / "config.json").write_text(json.dumps(config))


@pytest.mark.parametrize("seed", range(12))
def test_the_program_gives_the_documented_bits_at_the_ends_of_the_ranges(tmp_path, seed):
    dice = np.random.default_rng(seed)
    model = imported(tmp_path, ["glm4_moe", "qwen3_moe"][seed % 2], "--expert-bits", [4, 4, 8][seed % 3])
    config = read_folder(model)[0] | {
        "key_bits": int(dice.choice([8, 12])),
        "rms_norm_eps_units": int(dice.choice([1, 2**20])),
        "up_offset": int(dice.choice([0, LIMIT])),
        "expert_outliers": int(dice.choice([0, 1, 32])),
    }

    def change(name, old):
        kind, is_changed = name.split(".")[-1], dice.random(old.shape) < dice.choice([0, 0, 0.02, 1])
        if kind == "scale":
            new = (old + 2**16 * dice.integers(-30, 20)).clip(0, 2**23 - 1)
        elif kind == "factor":
            new = dice.integers(16, dice.choice([20, 128]) if ".experts.0." in name else 18, old.shape)
        elif kind == "exponent":
            new = dice.integers(17, size=old.shape)
        elif old.dtype == np.int32:
            new = dice.choice([-LIMIT, 0, LIMIT], old.shape) >> dice.choice([0, 8, 16])
        else:
            new = old
        return np.where(is_changed, new, old)

    rewrite(model, config, change)
    sequence = Sequence(*read_folder(model))
    assert np.array_equal(program_logits(model), sequence.logits(sequence.feed(PROMPT)))
