"""A size that moehub cannot serve is refused by the checkpoint's own name for it."""

import json

import larger_families
import latent_families
import pytest
from test_import import refusal

CONFIGS = larger_families.CONFIGS | latent_families.CONFIGS
LATENT = ["q_lora_rank", "kv_lora_rank", "qk_nope_head_dim", "qk_rope_head_dim", "v_head_dim"]
EXPERTS = ["n_routed_experts", "intermediate_size", "moe_intermediate_size", "topk_group"]
TOO_LARGE = 100_000
MXFP4 = {"quant_method": "mxfp4"}


def complaint(folder, family, **settings):
    (folder / "config.json").write_text(json.dumps(CONFIGS[family] | settings))
    (folder / "tokenizer.json").write_text("{}")
    return refusal(folder).partition("config.json ")[2]


@pytest.mark.parametrize(
    ("family", "key", "values"),
    [
        *(("deepseek_v32", key, [0, TOO_LARGE, "many"]) for key in [*LATENT, "index_topk", "index_n_heads"]),
        *(("deepseek_v3", key, [0, TOO_LARGE, "many"]) for key in EXPERTS),
        *(
            ("deepseek_v3", key, [TOO_LARGE])
            for key in ["n_shared_experts", "first_k_dense_replace", "n_group"]
        ),
        *(("gpt_oss", key, [0, TOO_LARGE]) for key in ["intermediate_size", "num_local_experts", "head_dim"]),
        ("glm_moe_dsa", "num_hidden_layers", [0]),
        ("glm_moe_dsa", "num_attention_heads", [0]),
        ("glm_moe_dsa", "indexer_types", [["shared"] * CONFIGS["glm_moe_dsa"]["num_hidden_layers"]]),
    ],
)
def test_a_wrong_size_is_named(tmp_path, family, key, values):
    for value in values:
        said = complaint(tmp_path, family, **{key: value})
        assert said.startswith((f"has `{key}` ", f"is not supported: {key} ")), said


def test_a_size_that_is_worked_out_is_named_by_its_sources(tmp_path):
    said = complaint(tmp_path, "qwen3_moe", head_dim=None, num_attention_heads=7)
    assert "hidden_size / num_attention_heads is" in said
    said = complaint(tmp_path, "glm_moe_dsa", indexer_types=None, index_topk_freq=2, index_skip_topk_offset=0)
    assert "`index_skip_topk_offset` 0" in said
    said = complaint(tmp_path, "gpt_oss", hidden_size=8192, intermediate_size=64, quantization_config=MXFP4)
    assert "hidden_size / 128 is 64" in said
