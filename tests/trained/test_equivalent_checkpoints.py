"""Checkpoints that hold one float model in different ways must import to one model folder."""

import numpy as np
import pytest
from harness import moehub
from random_checkpoints import CONFIGS, fused_experts, random_tensors, write_checkpoint
from test_import import FINGERPRINTS

LAYER = "model.layers.1."


def fingerprint(tmp_path, family, tensors, **settings):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", family, tensors=tensors, **settings)
    return moehub("import", checkpoint, "--out", tmp_path / "model").stdout.split()[-1]


# Each has the lines that make some channels, and those that use them.
@pytest.mark.parametrize("factor", [64, 1 / 16])
@pytest.mark.parametrize(
    ("family", "maker", "made", "user", "used"),
    [
        ("granitemoe", "self_attn.k_proj", np.s_[[31, 63]], "self_attn.q_proj", np.s_[[31, 63, 95, 127]]),
        ("granitemoe", "self_attn.v_proj", np.s_[5], "self_attn.o_proj", np.s_[:, [5, 69]]),
        (
            "granitemoe",
            "block_sparse_moe.input_linear",
            np.s_[3, 64 + 9],
            "block_sparse_moe.output_linear",
            np.s_[3, :, 9],
        ),
        ("qwen3_moe", "self_attn.k_norm", np.s_[[2, 66]], "self_attn.q_norm", np.s_[[2, 66]]),
        ("qwen3_moe", "self_attn.v_proj", np.s_[128 + 7], "self_attn.o_proj", np.s_[:, [391, 519, 647]]),
        ("qwen3_moe", "mlp.experts.4.up_proj", np.s_[100], "mlp.experts.4.down_proj", np.s_[:, 100]),
    ],
)
def test_a_channel_that_is_made_large_and_used_faintly(tmp_path, family, maker, made, user, used, factor):
    tensors = random_tensors(family)
    tensors[f"{LAYER}{maker}.weight"][made] *= factor
    tensors[f"{LAYER}{user}.weight"][used] /= factor
    assert fingerprint(tmp_path, family, tensors) == FINGERPRINTS[family, 4]


def fused(family):
    """As transformers saves it with save_original_format=False."""
    tensors = random_tensors(family)
    granite_names = {
        "router.layer.weight": "router.weight",
        "input_linear.weight": "experts.gate_up_proj",
        "output_linear.weight": "experts.down_proj",
    }
    for old, new in granite_names.items():
        tensors = {name.replace(old, new): values for name, values in tensors.items()}
    return fused_experts(tensors)


@pytest.mark.parametrize("family", CONFIGS)
def test_fused_experts(tmp_path, family):
    assert fingerprint(tmp_path, family, fused(family)) == FINGERPRINTS[family, 4]


def test_a_rotary_factor_of_one(tmp_path):
    rope = CONFIGS["qwen3_moe"]["rope_parameters"] | {"partial_rotary_factor": 1.0}
    assert fingerprint(tmp_path, "qwen3_moe", None, rope_parameters=rope) == FINGERPRINTS["qwen3_moe", 4]
