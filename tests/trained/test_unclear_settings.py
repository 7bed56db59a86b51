"""A null or a doubled setting is read as the family's own code reads it, or refused by name."""

import json

import larger_families
import latent_families
import pytest
import random_checkpoints
from harness import moehub
from imported_families import imported, read_folder

CONFIGS = larger_families.CONFIGS | latent_families.CONFIGS
CONFIGS["granitemoe"] = random_checkpoints.CONFIGS["granitemoe"] | {"model_type": "granitemoe"}
# Settings that change an answer and whose default is not off. In transformers 5.27.1 a null is off, or fails.
EVERY_FAMILY = ["hidden_act", "rms_norm_eps", "rope_theta"]
SIGMOID = ["n_shared_experts", "first_k_dense_replace", "n_group", "topk_group", "norm_topk_prob"]
SIGMOID += ["routed_scaling_factor"]
LATENT = [*SIGMOID, "rope_interleave", "scoring_func", "topk_method", "moe_layer_freq"]
DEFAULTED = {
    "granitemoe": ["embedding_multiplier", "attention_multiplier", "residual_multiplier", "logits_scaling"],
    "qwen3_moe": ["decoder_sparse_step"],
    "gpt_oss": ["sliding_window", "swiglu_alpha", "swiglu_limit", "attention_bias"],
    "glm4_moe": SIGMOID,
    "glm4_moe_lite": LATENT,
    "glm_moe_dsa": [*LATENT, "indexer_rope_interleave", "index_head_dim"],
    "deepseek_v3": LATENT,
    "deepseek_v32": [*LATENT, "index_head_dim"],
}
YARN = latent_families.YARN
ROPES = [YARN, YARN | {"factor": 2.0}, {"rope_type": "default"}, {"rope_type": "default", "rope_theta": 777}]


def complaint(folder, family, **settings):
    """Empty if the settings are accepted."""
    (folder / "config.json").write_text(json.dumps(CONFIGS[family] | settings))
    done = moehub("plan", "--checkpoint", folder, "--set", "planned_streams=1", check=False)
    return done.stderr.partition("config.json ")[2] or done.stderr * done.returncode


@pytest.mark.parametrize("family", DEFAULTED)
def test_a_null_never_stands_for_a_default_that_is_on(tmp_path, family):
    assert complaint(tmp_path, family) == ""
    for key in EVERY_FAMILY + DEFAULTED[family]:
        assert complaint(tmp_path, family, **{key: None}).startswith(f"has `{key}` null"), key
    for key in ("truncate", "type", "rope_theta", "partial_rotary_factor"):
        assert complaint(tmp_path, family, rope_scaling=YARN | {key: None}).startswith(f"has `{key}` null")


@pytest.mark.parametrize("family", DEFAULTED)
def test_a_null_that_means_the_default_is_accepted(tmp_path, family):
    keys = ["tie_word_embeddings", "mlp_bias", "mlp_only_layers", "mlp_layer_types", "layer_types"]
    keys += ["quantization_config", "num_nextn_predict_layers", "rope_parameters"]
    assert complaint(tmp_path, family, **dict.fromkeys(keys)) == ""


@pytest.mark.parametrize("family", DEFAULTED)
def test_two_settings_of_rope_must_agree(tmp_path, family):
    for parameters in ROPES:
        for scaling in ROPES:
            said = complaint(tmp_path, family, rope_parameters=parameters, rope_scaling=scaling)
            assert said == "" if parameters == scaling else "or `rope_parameters`" in said


@pytest.mark.parametrize("family", DEFAULTED)
def test_two_spellings_of_the_experts_number_must_agree(tmp_path, family):
    spellings = {"num_experts", "num_local_experts", "n_routed_experts"}
    (own,) = spellings & CONFIGS[family].keys()
    for other in spellings - {own}:
        assert complaint(tmp_path, family, **{other: CONFIGS[family][own]}) == ""
        said = complaint(tmp_path, family, **{other: 2 * CONFIGS[family][own]})
        assert f"`{own}`" in said and f"`{other}`" in said


def test_a_null_share_turns_whole_heads(tmp_path):
    null, whole = (
        read_folder(imported(tmp_path / str(share), "glm4_moe", partial_rotary_factor=share))[0]
        for share in (None, 1)
    )
    assert null == whole


def test_gpt_oss_does_not_lose_its_default_yarn_to_an_empty_setting(tmp_path):
    assert "rope_parameters" in complaint(tmp_path, "gpt_oss", rope_scaling={})
