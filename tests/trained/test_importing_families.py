"""`moehub import` on the checkpoints that need version 4 of the arithmetic, in each of their forms."""

import json
import re

import numpy as np
import pytest
from harness import moehub
from imported_families import (
    errors_of,
    from_mxfp4,
    halves_of,
    imported,
    in_fp8,
    program_logits,
    read_folder,
    write_checkpoint,
)
from larger_families import CONFIGS, YARN, RandomTensors
from random_checkpoints import fused_experts
from test_import import refusal

FINGERPRINTS = {
    "gpt_oss": "90221975b5777135",
    "glm4_moe": "0b4ef80510948fd0",
    "qwen3_moe": "6988afb81b684cd2",
}
FP8_SETTING = {"quant_method": "fp8", "fmt": "e4m3", "weight_block_size": [128, 128]}


def fingerprint(model):
    return json.loads((model / "manifest.json").read_text())["fingerprint"]


def assert_close_to_transformers(family, model):
    errors = errors_of(family, program_logits(model))
    # In the wide arithmetic, the random Granite checkpoint's bound is 0.02 and Qwen's 0.06.
    assert np.median(errors) < (0.025 if family == "qwen3_moe" else 0.02)
    assert np.quantile(errors, 0.9) < 0.05
    assert errors[0] < 0.02, "the first token has the massive value"


@pytest.mark.parametrize("family", CONFIGS)
def test_logits_are_close_to_those_of_float32_transformers(tmp_path, family):
    model = imported(tmp_path, family)
    assert_close_to_transformers(family, model)
    assert fingerprint(model) == FINGERPRINTS[family], "an import must be the same on every machine"


def test_mxfp4_is_never_rounded_again(tmp_path):
    config, tensors = read_folder(imported(tmp_path, "gpt_oss"))
    at = "layers.2.experts.5.gate_up."
    factors = tensors[at + "factor"].astype(float)
    assert (factors > 15).any(), "some row spans too far for whole factors"
    factors = np.where(factors > 15, 2 ** (15 - factors), factors).repeat(32, axis=1)
    steps = (tensors[at + "scale"] % 2**16 / 2.0 ** (tensors[at + "scale"] >> 16))[:, None]
    ours = np.array(config["expert_codes"])[halves_of(tensors[at + "nibbles"])] * factors * steps
    theirs = from_mxfp4(RandomTensors("gpt_oss"), "model.layers.2.mlp.experts.gate_up_proj")[5]
    gates, ups = np.split(ours, 2)
    assert np.array_equal(ups, theirs[1::2])
    assert np.array_equal(gates, theirs[::2] * np.rint(1.702 * 2**15) / 2**15), "the slope has 16 bits"


def test_gpt_oss_unpacked_by_transformers_equals_its_mxfp4_widened(tmp_path):
    tensors = RandomTensors("gpt_oss")
    for name in [name.removesuffix("_blocks") for name in tensors if name.endswith("_blocks")]:
        tensors[name] = from_mxfp4(tensors, name).swapaxes(1, 2).astype(np.float32)
        del tensors[name + "_blocks"], tensors[name + "_scales"]
    unpacked = imported(tmp_path / "unpacked", "gpt_oss", tensors=tensors, quantization_config=None)
    assert_close_to_transformers("gpt_oss", unpacked)
    assert fingerprint(unpacked) == fingerprint(imported(tmp_path / "wide", "gpt_oss", "--expert-bits", 8))


def test_fused_experts_and_a_draft_layer_change_nothing(tmp_path):
    tensors = fused_experts(RandomTensors("glm4_moe"))
    tensors["model.layers.4.eh_proj.weight"] = np.ones((2, 2), np.float32)
    assert fingerprint(imported(tmp_path, "glm4_moe", tensors=tensors)) == FINGERPRINTS["glm4_moe"]


@pytest.mark.parametrize("form", [dict, fused_experts])
def test_fp8_is_read_as_the_numbers_that_it_stands_for(tmp_path, form):
    plain = form(RandomTensors("qwen3_moe"))
    quantized = dict(plain)
    for name in [name for name in plain if "_proj" in name]:
        bits, quantized[name + "_scale_inv"], plain[name] = in_fp8(plain[name])
        quantized[name] = bits.view(np.int8)
    model = imported(tmp_path / "fp8", "qwen3_moe", tensors=quantized, quantization_config=FP8_SETTING)
    assert fingerprint(model) == fingerprint(imported(tmp_path / "plain", "qwen3_moe", tensors=plain))


def test_rounding_experts_to_four_bits_says_what_it_loses(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "glm4_moe")
    said = moehub("import", checkpoint, "--out", tmp_path / "model", "--expert-bits", 4).stderr
    # No 16 levels do better on a normal distribution than 9.7%, without a scale for each block.
    assert 6 < float(re.search(r"weights by ([\d.]+)%", said)[1]) < 9.7
    assert read_folder(tmp_path / "model")[1]["layers.1.experts.0.down.nibbles"].shape == (256, 32)
    assert np.median(errors_of("glm4_moe", program_logits(tmp_path / "model"))) < 0.1


@pytest.mark.parametrize(
    ("family", "key", "value"),
    [
        ("gpt_oss", "layer_types", ["full_attention"] * 4),
        ("gpt_oss", "quantization_config", None),
        ("gpt_oss", "quantization_config", {"quant_method": "gptq"}),
        ("gpt_oss", "rope_scaling", YARN | {"mscale": 1, "mscale_all_dim": 1}),
        ("gpt_oss", "swiglu_limit", -7),
        ("glm4_moe", "norm_topk_prob", False),
        ("glm4_moe", "topk_group", 2),
        ("glm4_moe", "partial_rotary_factor", 2),
        ("glm4_moe", "quantization_config", {"quant_method": "mxfp4"}),
        ("glm4_moe", "attention_bias", "yes"),
        ("qwen3_moe", "partial_rotary_factor", 0.5),
    ],
)
def test_a_setting_that_would_be_computed_wrongly_is_named(tmp_path, family, key, value):
    assert key in refusal(write_checkpoint(tmp_path / "checkpoint", family, **{key: value}))


@pytest.mark.parametrize(
    ("name", "change", "complaint"),
    [
        ("mlp.experts.down_proj_scales", lambda values: values[:, :, 1:], "without scales that fit it"),
        ("mlp.experts.down_proj_scales", lambda values: values | 255, "not finite"),
        ("self_attn.sinks", lambda values: values * 1e9, "sinks has weights that are too large"),
        (
            "self_attn.o_proj.bias",
            lambda values: values * 1e9,
            "o_proj.weight has weights that are too large",
        ),
    ],
)
def test_a_wrong_tensor_is_named(tmp_path, name, change, complaint):
    tensors = RandomTensors("gpt_oss")
    tensors["model.layers.0." + name] = change(tensors["model.layers.0." + name])
    assert complaint in refusal(write_checkpoint(tmp_path / "checkpoint", "gpt_oss", tensors))


def published(tmp_path, family, **settings):
    (tmp_path / "config.json").write_text(json.dumps(CONFIGS[family] | settings))
    return tmp_path


def test_gpt_oss_120b_is_planned_from_its_config_alone(tmp_path):
    shape = {
        "num_hidden_layers": 36,
        "num_local_experts": 128,
        "num_experts_per_tok": 4,
        "vocab_size": 201088,
    }
    shape |= {
        "hidden_size": 2880,
        "intermediate_size": 2880,
        "num_attention_heads": 64,
        "num_key_value_heads": 8,
    }
    checkpoint = published(tmp_path, "gpt_oss", **shape, sliding_window=128)
    plan = ["plan", "--checkpoint", checkpoint, "--worker-memory", "28GiB"]
    assert "gpt_oss" in moehub(*plan).stdout
    assert "workers have no room" in moehub(*plan, "--workers", 4, check=False).stderr


def test_a_plan_that_does_not_fit_says_what_the_workers_lack(tmp_path):
    shape = {"num_hidden_layers": 48, "num_experts": 128, "hidden_size": 2048, "moe_intermediate_size": 768}
    checkpoint = published(
        tmp_path, "qwen3_moe", **shape, num_attention_heads=32, num_key_value_heads=4, rope_scaling=None
    )
    too_small = ["--worker-memory", "32GiB", "--set", "planned_context=20000"]
    done = moehub("plan", "--checkpoint", checkpoint, *too_small, check=False)
    assert "workers have no room" in done.stderr
