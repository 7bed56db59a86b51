"""Latent attention on random GLM-4.7-Flash, GLM-5 and DeepSeek checkpoints."""

import json

import numpy as np
import pytest
from harness import Cluster, completion, moehub
from imported_families import in_fp8, program_logits, read_folder
from latent_families import (
    CONFIGS,
    FAINT,
    PROMPT,
    RECORDED,
    RECORDED_POSITIONS,
    YARN,
    RandomTensors,
    write_checkpoint,
)
from random_checkpoints import recorded_part
from spec_latent import LatentSequence
from spec_version_4 import LIMIT
from test_import import refusal
from test_importing_families import FP8_SETTING, fingerprint
from test_larger_families import rewrite

FINGERPRINTS = {
    "glm4_moe_lite": "36720a3b91db3655",
    "glm_moe_dsa": "19e72433a9fc3841",
    "deepseek_v3": "26a8d0a1563317f0",
    "deepseek_v32": "e02f3c481a8069ae",
}
# Of the median position. A selection that differs by a few positions from transformers' adds to it.
MOST_ERROR = {"glm4_moe_lite": 0.023, "glm_moe_dsa": 0.03, "deepseek_v3": 0.023, "deepseek_v32": 0.034}


def imported(folder, family, *options, tensors=None, **settings):
    checkpoint = write_checkpoint(folder / "checkpoint", family, tensors, **settings)
    moehub("import", checkpoint, "--out", folder / "model", *options)
    return folder / "model"


def errors_of(family, model):
    """At each recorded position, relative to float32 transformers."""
    theirs = np.load(RECORDED)[family].astype(float)
    ours = recorded_part(program_logits(model, PROMPT)[RECORDED_POSITIONS]) / 1024
    return np.linalg.norm(ours - theirs, axis=1) / np.linalg.norm(theirs, axis=1)


def documented_logits(model, prompt):
    sequence = LatentSequence(*read_folder(model))
    return sequence.logits(sequence.feed(prompt)), sequence.checksum


@pytest.mark.parametrize("family", CONFIGS)
def test_logits_are_close_to_those_of_float32_transformers(tmp_path, family):
    model = imported(tmp_path, family)
    errors = errors_of(family, model)
    assert np.median(errors) < MOST_ERROR[family]
    assert np.median(errors[-64:]) < 1.5 * MOST_ERROR[family], "an index selects about a third here"
    assert errors[0] < 0.02, "the first token has the massive value"
    assert fingerprint(model) == FINGERPRINTS[family], "an import must be the same on every machine"


@pytest.mark.parametrize("family", ["glm4_moe_lite", "glm_moe_dsa"])
def test_a_folder_from_before_the_latents_took_the_epsilon_serves_and_says_so(
    tmp_path, tmp_path_factory, family
):
    model = imported(tmp_path, family)
    config = read_folder(model)[0]
    for is_outdated in (False, True):
        if is_outdated:
            del config["latent_norm_eps_units"]
            rewrite(model, config, lambda _, values: values)
        with Cluster(tmp_path_factory.mktemp("cluster"), model=model, workers=2, coordinators=1) as cluster:
            body = {"prompt": PROMPT[:9], "max_tokens": 3, "seed": 1, "stream": True}
            assert cluster.coordinators[0].stream(body).read().done
            assert ("is outdated: it norms its latents" in cluster.logs(1000)) == is_outdated


def scaled(factor, *endings):
    return lambda name, values: values * np.float32(factor) if name.endswith(endings) else values


def flattened(ending):
    return lambda name, values: np.full_like(values, np.median(values)) if name.endswith(ending) else values


def with_halves_swapped(name, values):
    """What an importer would make of the index if it took the other family's pairs."""
    if not name.endswith(("wk.weight", "wq_b.weight", "k_norm.weight", "k_norm.bias")):
        return values
    order = np.r_[np.arange(64).reshape(2, 32).T.reshape(-1), 64:128]
    return values.reshape(len(values) // 128, 128, -1)[:, order].reshape(values.shape)


@pytest.mark.parametrize(
    ("family", "settings", "change"),
    [
        ("glm4_moe_lite", {"rope_theta": 10000}, None),
        ("glm4_moe_lite", {}, flattened("q_a_layernorm.weight")),
        ("glm4_moe_lite", {}, flattened("kv_a_layernorm.weight")),
        ("glm4_moe_lite", {}, scaled(0.1**0.5, FAINT[0])),
        ("glm_moe_dsa", {"index_topk": 2048}, None),
        ("glm_moe_dsa", {"index_topk": 256}, None),
        ("glm_moe_dsa", {}, scaled(0, "k_norm.bias")),
        ("glm_moe_dsa", {}, flattened("k_norm.weight")),
        ("glm_moe_dsa", {}, scaled(0, "weights_proj.weight")),
        ("glm_moe_dsa", {}, with_halves_swapped),
        ("deepseek_v32", {}, with_halves_swapped),
        ("deepseek_v3", {"topk_group": 4}, None),
        ("deepseek_v3", {"rope_scaling": YARN}, None),
        ("deepseek_v3", {"rope_scaling": None}, scaled((1 + 0.1 * np.log(40)) ** 2, "q_b_proj.weight")),
    ],
)
def test_the_comparison_with_transformers_would_miss_no_mechanism(tmp_path, family, settings, change):
    tensors = {
        name: change(name, values) if change else values for name, values in RandomTensors(family).items()
    }
    errors = errors_of(family, imported(tmp_path, family, tensors=tensors, **settings))
    assert np.median(errors) > 1.25 * MOST_ERROR[family]


@pytest.mark.parametrize(
    ("family", "options", "settings"),
    [
        ("glm4_moe_lite", [], {}),
        ("glm_moe_dsa", ["--expert-bits", 4], {}),
        ("deepseek_v32", [], {"index_topk": 24}),
    ],
)
def test_the_program_gives_the_documented_bits(tmp_path, family, options, settings):
    model, prompt = imported(tmp_path, family, *options, **settings), PROMPT[:600]
    expected, checksum = documented_logits(model, prompt)

    assert np.array_equal(program_logits(model, prompt), expected)
    body = {"prompt": prompt, "max_tokens": 1, "temperature": 0}
    answer = json.loads(moehub("reference", "--model", model, "--checksums", input=json.dumps(body)).stdout)
    assert answer["checksums"][0] == f"{checksum:016x}"


@pytest.mark.parametrize("seed", range(8))
def test_the_program_gives_the_documented_bits_at_the_ends_of_the_ranges(tmp_path, seed):
    dice, prompt = np.random.default_rng(seed), PROMPT[:80]
    model = imported(tmp_path, ["glm_moe_dsa", "deepseek_v32"][seed % 2], index_topk=10)

    def change(name, old):
        is_changed = dice.random(old.shape) < dice.choice([0, 0, 0.02, 1])
        if name.endswith(".scale"):
            return np.where(is_changed, (old + 2**16 * dice.integers(-30, 20)).clip(0, 2**23 - 1), old)
        new = dice.choice([-LIMIT, 0, LIMIT], old.shape) >> dice.choice([0, 8, 16])
        return np.where(is_changed & (old.dtype == np.int32), new, old)

    rewrite(model, read_folder(model)[0] | {"rms_norm_eps_units": int(dice.choice([1, 2**20]))}, change)
    assert np.array_equal(program_logits(model, prompt), documented_logits(model, prompt)[0])


def test_pairs_may_have_speeds_of_their_own(tmp_path):
    factors = [100 ** (pair / 32) for pair in range(32)]
    scaling = {
        "rope_type": "longrope",
        "short_factor": factors,
        "long_factor": factors,
        "attention_factor": 1,
    }
    slowed = imported(tmp_path / "slowed", "glm4_moe_lite", rope_theta=10000, rope_scaling=scaling)
    assert read_folder(slowed)[0] == read_folder(imported(tmp_path / "plain", "glm4_moe_lite"))[0]


def test_fp8_and_a_draft_layer_change_nothing(tmp_path):
    plain = RandomTensors("deepseek_v32")
    quantized = dict(plain) | {"model.layers.4.eh_proj.weight": np.ones((2, 2), np.float32)}
    for name in [name for name, values in plain.items() if "self_attn" in name and values.ndim == 2]:
        bits, quantized[name + "_scale_inv"], plain[name] = in_fp8(plain[name])
        quantized[name] = bits.view(np.int8)
    model = imported(tmp_path / "fp8", "deepseek_v32", tensors=quantized, quantization_config=FP8_SETTING)
    assert fingerprint(model) == fingerprint(imported(tmp_path / "plain", "deepseek_v32", tensors=plain))


@pytest.mark.parametrize(
    ("family", "key", "value"),
    [
        ("deepseek_v3", "model_type", "kimi_k2"),
        ("deepseek_v3", "q_lora_rank", None),
        ("deepseek_v3", "rope_interleave", False),
        ("deepseek_v3", "attention_bias", True),
        ("deepseek_v3", "scoring_func", "softmax"),
        ("deepseek_v3", "topk_method", "greedy"),
        ("deepseek_v3", "num_key_value_heads", 1),
        ("deepseek_v3", "rope_scaling", YARN | {"mscale_all_dim": 1}),
        ("deepseek_v32", "index_head_dim", 64),
        ("glm4_moe_lite", "mlp_layer_types", ["sparse", "dense", "sparse", "sparse"]),
        ("glm_moe_dsa", "indexer_types", ["full", "shared", "other", "shared"]),
        ("glm_moe_dsa", "indexer_rope_interleave", False),
    ],
)
def test_a_setting_that_would_be_computed_wrongly_is_named(tmp_path, family, key, value):
    assert key in refusal(write_checkpoint(tmp_path / "checkpoint", family, **{key: value}))


def test_glm_5_2_is_planned_from_its_config_alone(tmp_path):
    shape = {"num_hidden_layers": 78, "first_k_dense_replace": 3, "vocab_size": 154880, "hidden_size": 6144}
    shape |= {"intermediate_size": 12288, "moe_intermediate_size": 2048, "n_routed_experts": 256}
    shape |= {"num_experts_per_tok": 8, "n_shared_experts": 1, "q_lora_rank": 2048, "index_topk": 2048}
    shape |= {"num_attention_heads": 64, "num_key_value_heads": 64, "head_dim": 192}
    shape |= {"indexer_types": None, "index_topk_freq": 4, "index_skip_topk_offset": 3}
    (tmp_path / "config.json").write_text(json.dumps(CONFIGS["glm_moe_dsa"] | shape))
    plan = ["plan", "--checkpoint", tmp_path, "--set", "planned_streams=32", "--worker-memory"]
    assert "glm_moe_dsa" in moehub(*plan, "192GiB").stdout
    assert "21 layers with an index" in moehub(*plan, "192GiB", "--set", "spans=22", check=False).stderr


@pytest.mark.parametrize("layout", ["spans", "mixed", "per-layer"])
def test_answers_equal_the_reference_while_nodes_die(tmp_path, layout):
    model = imported(tmp_path, "glm_moe_dsa", index_topk=40, n_group=4, topk_group=2)
    # They share two blocks.
    bodies = [completion(seed, max_tokens=60) | {"prompt": PROMPT[: 270 + 9 * seed]} for seed in range(3)]
    with Cluster(tmp_path, model=model, layout=layout, rtt_ms=5) as cluster:
        streams = [cluster.coordinators[0].stream(body).read(3) for body in bodies]
        cluster.workers[0].kill()
        cluster.coordinators[0].kill()
        expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
        assert [cluster.finish(stream) for stream in streams] == expected
