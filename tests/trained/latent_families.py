"""Small random checkpoints of GLM-4.7-Flash, GLM-5 and DeepSeek-V3 and V3.2, with heads of the real sizes.

They have the experts of larger_families.py's GLM-4.5, and outliers in each part of attention. Run this file,
with the packages of requirements-peers.txt, to record float32 transformers' logits for them again.
"""

import json
import tempfile
from pathlib import Path

import larger_families
import numpy as np
from random_checkpoints import byte_tokenizer, recorded_part, write_shard

RECORDED = Path(__file__).with_name("latent_families.npz")
# Only its first token has the massive value.
PROMPT = [5, *np.random.RandomState(0).choice(np.setdiff1d(range(512), 5), 1023).tolist()]
RECORDED_POSITIONS = slice(None, None, 4)
COMMON = {
    key: value
    for key, value in larger_families.CONFIGS["glm4_moe"].items()
    if key not in ("head_dim", "attention_bias", "partial_rotary_factor")
} | {"q_lora_rank": 192, "kv_lora_rank": 512, "qk_rope_head_dim": 64, "num_key_value_heads": 6}
YARN = {"type": "yarn", "factor": 40.0, "original_max_position_embeddings": 4096}
DEEPSEEK = COMMON | {
    "qk_nope_head_dim": 128,
    "v_head_dim": 128,
    "n_group": 4,
    "topk_group": 2,
    "rope_theta": 10000,
    "max_position_embeddings": 163840,
    "rope_scaling": YARN | {"beta_fast": 32.0, "beta_slow": 1.0, "mscale": 1.0, "mscale_all_dim": 1.0},
}
GLM = COMMON | {"qk_nope_head_dim": 192, "v_head_dim": 256, "n_group": 1, "topk_group": 1}
# More than a chunk of attention.
INDEX = {"index_topk": 320, "index_n_heads": 32, "index_head_dim": 128}
CONFIGS = {
    family: settings | {"model_type": family}
    for family, settings in {
        "glm4_moe_lite": GLM,
        "glm_moe_dsa": GLM | INDEX | {"indexer_types": ["full", "full", "shared", "shared"]},
        "deepseek_v3": DEEPSEEK,
        "deepseek_v32": DEEPSEEK | INDEX,
    }.items()
}
# These inputs of norms are so small that the norms' epsilon matters.
FAINT = [f"model.layers.2.self_attn.{name}.weight" for name in ("q_a_proj", "kv_a_proj_with_mqa")]


class RandomTensors(larger_families.RandomTensors):
    def __init__(self, family):
        super().__init__("glm4_moe")
        self.config = config = CONFIGS[family]
        for name in [name for name in self if "self_attn" in name]:
            del self[name]
        for layer, indexer in enumerate(config.get("indexer_types", ["full"] * config["num_hidden_layers"])):
            at = f"model.layers.{layer}.self_attn."
            self.latent_attention(at)
            if "index_topk" in config and indexer == "full":
                self.indexer(at + "indexer.")
        for name in FAINT:
            self[name][: config["kv_lora_rank"]] /= 512

    def latent_attention(self, at):
        hidden, heads, query, latent, plain, value = (
            self.config[key]
            for key in (
                "hidden_size",
                "num_attention_heads",
                "q_lora_rank",
                "kv_lora_rank",
                "qk_nope_head_dim",
                "v_head_dim",
            )
        )
        self.matrix(at + "q_a_proj", query, hidden)
        self.matrix(
            at + "q_b_proj", heads * (plain + 64), query, 0.55 if "rope_scaling" in self.config else 1
        )
        self.matrix(at + "kv_a_proj_with_mqa", latent + 64, hidden)
        self.matrix(at + "kv_b_proj", heads * (plain + value), latent)
        self.matrix(at + "o_proj", hidden, heads * value, self.level)
        self.gains(at + "q_a_layernorm", query)
        self.gains(at + "kv_a_layernorm", latent)
        # One channel of the latent is large before its norm, one after it, and so is one pair that turns.
        # All are used faintly.
        self[at + "kv_a_proj_with_mqa.weight"][[5, latent + 18, latent + 19]] *= np.float32(
            [[16], [64], [64]]
        )
        self[at + "kv_a_layernorm.weight"][11] *= 64
        self[at + "kv_b_proj.weight"][:, [5, 11]] /= np.float32([16, 64])
        self[at + "q_b_proj.weight"].reshape(heads, -1, query)[:, plain + 18 : plain + 20] /= 64

    def indexer(self, at):
        heads, hidden = self.config["index_n_heads"], self.config["hidden_size"]
        self.matrix(at + "wq_b", heads * 128, self.config["q_lora_rank"])
        self.matrix(at + "wk", 128, hidden)
        self.matrix(at + "weights_proj", heads, hidden)
        self.gains(at + "k_norm", 128)
        self.draw(at + "k_norm.bias", 128, 0.2)
        # The keys have a large mean, which only a LayerNorm removes.
        self[at + "wk.weight"] += 4 * self[at + "wk.weight"][0]


def write_checkpoint(folder, family, tensors=None, **settings):
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "config.json").write_text(json.dumps(CONFIGS[family] | settings))
    (folder / "tokenizer.json").write_text(json.dumps(byte_tokenizer()))
    write_shard(folder / "model.safetensors", tensors or RandomTensors(family), "F32")
    return folder


def float_logits(checkpoint):
    import torch
    from transformers import AutoModelForCausalLM

    with torch.no_grad():
        model = AutoModelForCausalLM.from_pretrained(checkpoint, dtype=torch.float32)
        # GLM's makers give these norms the model's epsilon, and transformers a fixed one.
        for name, norm in model.named_modules():
            if name.endswith("_a_layernorm") and model.config.model_type.startswith("glm"):
                norm.variance_epsilon = model.config.rms_norm_eps
        return model(torch.tensor([PROMPT]), use_cache=False).logits[0].numpy()


def record():
    recorded = {}
    for family in CONFIGS:
        with tempfile.TemporaryDirectory() as folder:
            logits = float_logits(write_checkpoint(Path(folder), family))
            recorded[family] = recorded_part(logits[RECORDED_POSITIONS]).astype(np.float16)
    np.savez(RECORDED, **recorded)


if __name__ == "__main__":
    record()
