"""Small random checkpoints of gpt-oss, GLM-4.5 and Qwen3-MoE, in their published formats.

Their biases, sinks, clamps and windows all matter, and they have the outliers that others report of the
trained models. Run this file, with the packages of requirements-peers.txt, to record float32 transformers'
logits for them again.
"""

import json
import tempfile
from pathlib import Path

import numpy as np
from random_checkpoints import recorded_part
from safetensors.numpy import save_file

RECORDED = Path(__file__).with_name("larger_families.npz")
# Longer than a chunk of attention.
PROMPT = [(position * 237 + 5) % 512 for position in range(300)]
COMMON = {
    "num_hidden_layers": 4,
    "vocab_size": 512,
    "eos_token_id": 256,
    "num_experts_per_tok": 3,
    "max_position_embeddings": 131072,
    "rms_norm_eps": 1e-5,
    "num_key_value_heads": 2,
    "tie_word_embeddings": False,
}
YARN = {"rope_type": "yarn", "factor": 32.0, "original_max_position_embeddings": 4096}
CONFIGS = {
    "gpt_oss": COMMON
    | {
        "model_type": "gpt_oss",
        "hidden_size": 320,
        "intermediate_size": 192,
        "num_local_experts": 8,
        "num_attention_heads": 4,
        "head_dim": 64,
        "sliding_window": 24,
        "swiglu_limit": 7.0,
        "rope_theta": 150000,
        "rope_scaling": YARN | {"beta_fast": 32.0, "beta_slow": 1.0, "truncate": False},
        "quantization_config": {"quant_method": "mxfp4"},
    },
    "glm4_moe": COMMON
    | {
        "model_type": "glm4_moe",
        "hidden_size": 256,
        "intermediate_size": 704,
        "moe_intermediate_size": 64,
        "n_routed_experts": 12,
        "n_shared_experts": 2,
        "first_k_dense_replace": 1,
        "routed_scaling_factor": 2.5,
        "num_attention_heads": 6,
        "head_dim": 128,
        "attention_bias": True,
        "partial_rotary_factor": 0.5,
        "rope_theta": 1000000,
    },
    "qwen3_moe": COMMON
    | {
        "model_type": "qwen3_moe",
        "hidden_size": 192,
        "moe_intermediate_size": 128,
        "num_experts": 10,
        "num_attention_heads": 4,
        "head_dim": 128,
        "norm_topk_prob": True,
        "rope_theta": 1000000,
        "rope_scaling": YARN | {"factor": 4.0, "original_max_position_embeddings": 32768},
    },
}


class RandomTensors(dict):
    def __init__(self, family):
        self.config = config = CONFIGS[family]
        self.random = np.random.RandomState(1)
        # How large the residual's ordinary values are, and its largest.
        self.level, massive = {"gpt_oss": (4, 90000), "glm4_moe": (0.05, 500), "qwen3_moe": (0.03, 8000)}[
            family
        ]
        self.draw("model.embed_tokens.weight", (config["vocab_size"], config["hidden_size"]), self.level)
        self["model.embed_tokens.weight"][PROMPT[0], 7] = massive
        self.gains("model.norm", config["hidden_size"])
        self.matrix("lm_head", config["vocab_size"], config["hidden_size"], 3)
        for layer in range(config["num_hidden_layers"]):
            at = f"model.layers.{layer}."
            self.gains(at + "input_layernorm", config["hidden_size"])
            self.gains(at + "post_attention_layernorm", config["hidden_size"])
            self.attention(at + "self_attn.", family)
            getattr(self, family)(at + "mlp.", layer)

    def draw(self, name, shape, spread):
        self[name] = (self.random.standard_normal(shape) * spread).astype(np.float32)

    def matrix(self, name, outputs, inputs, strength=1.0, has_bias=False):
        self.draw(name + ".weight", (outputs, inputs), strength / inputs**0.5)
        if has_bias:
            self.draw(name + ".bias", outputs, strength / 2)

    def gains(self, name, size):
        self[name + ".weight"] = self.random.uniform(0.5, 1.5, size).astype(np.float32)
        self[name + ".weight"][self.random.randint(size)] = 8

    def attention(self, at, family):
        hidden, size, heads = (self.config[key] for key in ("hidden_size", "head_dim", "num_attention_heads"))
        for part, count in {"q": heads, "k": 2, "v": 2}.items():
            self.matrix(f"{at}{part}_proj", count * size, hidden, 0.7, family != "qwen3_moe")
        self.matrix(at + "o_proj", hidden, heads * size, self.level, family == "gpt_oss")
        if family == "gpt_oss":
            self[at + "sinks"] = self.random.uniform(1, 6, heads).astype(np.float32)
        if family == "qwen3_moe":
            for part in "qk":
                self[f"{at}{part}_norm.weight"] = self.random.uniform(0.5, 1.5, size).astype(np.float32)
        # One pair of the keys is large, and used faintly.
        pair = [9, 9 + int(size * self.config.get("partial_rotary_factor", 1)) // 2]
        for part, factor in {"q": 1 / 64, "k": 64}.items():
            names = (
                [f"{part}_norm.weight"]
                if family == "qwen3_moe"
                else [f"{part}_proj.weight", f"{part}_proj.bias"]
            )
            for values in (self[at + name] for name in names):
                values[np.isin(np.arange(len(values)) % size, pair)] *= factor

    def expert(self, at, width, strength):
        hidden = self.config["hidden_size"]
        self.matrix(at + "gate_proj", width, hidden)
        self.matrix(at + "up_proj", width, hidden)
        self.matrix(at + "down_proj", hidden, width, strength * self.level)

    def mxfp4(self, name, outputs, inputs, strength):
        shape = (self.config["num_local_experts"], outputs, inputs // 32)
        self[name + "_blocks"] = self.random.randint(0, 256, (*shape, 16), np.uint8)
        exponents = 127 + round(np.log2(strength / 1.7 / inputs**0.5)) - self.random.randint(0, 3, shape)
        # Some rows span too far for the fast form. A block of zeros may have any exponent.
        exponents[:, ::3, 1:] -= self.random.randint(0, 5, shape)[:, ::3, 1:]
        exponents[:, 5, 2] -= 60
        self[name + "_blocks"][:, 6, 1] &= 0x88
        exponents[:, 6, 1] = 160
        self[name + "_scales"] = exponents.astype(np.uint8)
        self.draw(name + "_bias", shape[:2], min(strength, 1))

    def gpt_oss(self, at, layer):
        hidden, width = self.config["hidden_size"], self.config["intermediate_size"]
        self.matrix(at + "router", self.config["num_local_experts"], hidden, 2, has_bias=True)
        self.mxfp4(at + "experts.gate_up_proj", 2 * width, hidden, 4)
        self.mxfp4(at + "experts.down_proj", hidden, width, 0.15)

    def glm4_moe(self, at, layer):
        config = self.config
        if layer < config["first_k_dense_replace"]:
            return self.expert(at, config["intermediate_size"], 0.5)
        self.matrix(at + "gate", config["n_routed_experts"], config["hidden_size"], 1.5)
        self.draw(at + "gate.e_score_correction_bias", config["n_routed_experts"], 0.2)
        self[at + "gate.e_score_correction_bias"] += 40
        self.expert(at + "shared_experts.", config["n_shared_experts"] * config["moe_intermediate_size"], 0.4)
        for expert in range(config["n_routed_experts"]):
            self.expert(f"{at}experts.{expert}.", config["moe_intermediate_size"], 0.2)

    def qwen3_moe(self, at, layer):
        self.matrix(at + "gate", self.config["num_experts"], self.config["hidden_size"], 2)
        for expert in range(self.config["num_experts"]):
            self.expert(f"{at}experts.{expert}.", self.config["moe_intermediate_size"], 0.5)
            # The first token's massive value makes an extreme input of down, and so another such value.
            if layer == 1:
                for part in ("gate", "up"):
                    self[f"{at}experts.{expert}.{part}_proj.weight"][3, 7] = 2


def record():
    import torch
    from transformers import AutoModelForCausalLM, Mxfp4Config

    recorded = {}
    for family, config in CONFIGS.items():
        with tempfile.TemporaryDirectory() as folder, torch.no_grad():
            Path(folder, "config.json").write_text(json.dumps(config))
            save_file(dict(RandomTensors(family)), Path(folder, "model.safetensors"), {"format": "pt"})
            options = {"quantization_config": Mxfp4Config(dequantize=True)} if family == "gpt_oss" else {}
            model = AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32, **options).float()
            logits = model(torch.tensor([PROMPT])).logits[0].numpy()
            recorded[family] = recorded_part(logits).astype(np.float16)
    np.savez(RECORDED, **recorded)


if __name__ == "__main__":
    record()
