"""Small random checkpoints of both families, as Hugging Face stores them.

Like trained ones, they have outliers far outside the narrow arithmetic's range. Run this file, with the
packages of requirements-peers.txt, to record float32 transformers' logits for them again.
"""

import json
import tempfile
from pathlib import Path

import numpy as np

RECORDED = Path(__file__).with_name("transformers_logits.npz")
PROMPT = [(position * 1237 + 5) % 4096 for position in range(80)]
COMMON = {
    "num_hidden_layers": 4,
    "hidden_size": 128,
    "num_experts_per_tok": 3,
    "max_position_embeddings": 4096,
}
CONFIGS = {
    "granitemoe": COMMON
    | {
        "architectures": ["GraniteMoeForCausalLM"],
        "vocab_size": 4099,
        "eos_token_id": 256,
        "num_local_experts": 8,
        "intermediate_size": 64,
        "num_attention_heads": 2,
        "num_key_value_heads": 1,
        "rope_theta": 1500000.0,
        "tie_word_embeddings": True,
        "attention_multiplier": 0.0625,
        "embedding_multiplier": 12.0,
        "residual_multiplier": 0.22,
        "logits_scaling": 0.5,
    },
    "qwen3_moe": COMMON
    | {
        "architectures": ["Qwen3MoeForCausalLM"],
        "vocab_size": 151936,
        "eos_token_id": [256, 257],
        "num_experts": 20,
        "moe_intermediate_size": 192,
        "num_attention_heads": 6,
        "num_key_value_heads": 2,
        "head_dim": 128,
        "rope_parameters": {"rope_type": "default", "rope_theta": 10000000},
        "rms_norm_eps": 1e-5,
        "norm_topk_prob": True,
    },
}


def random_tensors(family):
    config = CONFIGS[family]
    random = np.random.RandomState(1)
    granite = family == "granitemoe"
    hidden, head = config["hidden_size"], config.get("head_dim", 64)
    width = config["intermediate_size" if granite else "moe_intermediate_size"]
    experts = config["num_local_experts" if granite else "num_experts"]
    tensors = {}

    def matrix(name, *shape, strength=1.0):
        values = random.randint(-127, 128, shape, np.int8).astype(np.float32)
        tensors[name + ".weight"] = values * np.float32(strength / 73 / shape[-1] ** 0.5)

    def gains(name, size):
        tensors[name + ".weight"] = random.uniform(0.5, 1.5, size).astype(np.float32)
        tensors[name + ".weight"][random.randint(size)] = 5

    matrix("model.embed_tokens", config["vocab_size"], hidden)
    tensors["model.embed_tokens.weight"][PROMPT[0], 7] = 4 if granite else 3000
    gains("model.norm", hidden)
    if not granite:
        matrix("lm_head", config["vocab_size"], hidden, strength=12)
    for layer in range(config["num_hidden_layers"]):
        at = f"model.layers.{layer}."
        gains(at + "input_layernorm", hidden)
        gains(at + "post_attention_layernorm", hidden)
        matrix(at + "self_attn.q_proj", config["num_attention_heads"] * head, hidden, strength=2)
        matrix(at + "self_attn.k_proj", config["num_key_value_heads"] * head, hidden)
        matrix(at + "self_attn.v_proj", config["num_key_value_heads"] * head, hidden)
        matrix(
            at + "self_attn.o_proj",
            hidden,
            config["num_attention_heads"] * head,
            strength=1 if granite else 0.1,
        )
        if granite:
            matrix(at + "block_sparse_moe.router.layer", experts, hidden, strength=3)
            matrix(at + "block_sparse_moe.input_linear", experts, 2 * width, hidden)
            matrix(at + "block_sparse_moe.output_linear", experts, hidden, width, strength=2)
            continue
        gains(at + "self_attn.q_norm", head)
        gains(at + "self_attn.k_norm", head)
        matrix(at + "mlp.gate", experts, hidden, strength=4)
        for expert in range(experts):
            matrix(f"{at}mlp.experts.{expert}.gate_proj", width, hidden)
            matrix(f"{at}mlp.experts.{expert}.up_proj", width, hidden)
            matrix(f"{at}mlp.experts.{expert}.down_proj", hidden, width, strength=0.1)
    # Values that all three formats hold exactly.
    for values in tensors.values():
        values[...] = np.round(values * 2**14) / 2**14
        values.view(np.uint32)[...] &= 0xFFFF0000
    return tensors


def fused_experts(tensors):
    """As transformers saves separate experts with save_original_format=False."""
    tensors = dict(tensors)
    for at in [name.split("0.up_proj")[0] for name in tensors if name.endswith("experts.0.up_proj.weight")]:
        count = sum(name.startswith(at) for name in tensors) // 3
        gates, ups, downs = (
            np.stack([tensors.pop(f"{at}{i}.{part}_proj.weight") for i in range(count)])
            for part in ("gate", "up", "down")
        )
        tensors |= {at + "gate_up_proj": np.concatenate([gates, ups], axis=1), at + "down_proj": downs}
    return tensors


def write_shard(path, tensors, dtype):
    """Floats are written as `dtype`. A tensor of int8 holds FP8's bits."""
    encode = {
        "F32": lambda values: values,
        "F16": lambda values: values.astype(np.float16),
        "BF16": lambda values: (values.view(np.uint32) >> 16).astype(np.uint16),
        "I8": lambda values: values.astype(np.int8),
    }[dtype]
    header, data = {"__metadata__": {"format": "pt"}}, bytearray()
    for name, values in tensors.items():
        start = len(data)
        stored = {"uint8": "U8", "int8": "F8_E4M3"}.get(values.dtype.name, dtype)
        data += (encode(values) if stored == dtype else values).tobytes()
        header[name] = {"dtype": stored, "shape": values.shape, "data_offsets": [start, len(data)]}
    text = json.dumps(header).encode()
    path.write_bytes(len(text).to_bytes(8, "little") + text + data)


def byte_tokenizer():
    """Byte-level BPE with no merges, and two end tokens."""
    visible = [*range(33, 127), *range(161, 173), *range(174, 256)]
    letters = [*map(chr, visible), *map(chr, range(256, 512 - len(visible)))]
    flags = dict.fromkeys(["single_word", "lstrip", "rstrip", "normalized"], False) | {"special": True}
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": True, "use_regex": True}
    return {
        "added_tokens": [{"id": 256 + i, "content": f"<|end{i}|>"} | flags for i in range(2)],
        "pre_tokenizer": byte_level,
        "decoder": byte_level,
        "model": {"type": "BPE", "vocab": {letter: i for i, letter in enumerate(letters)}, "merges": []},
    }


def write_checkpoint(folder, family, dtype="BF16", shards=3, tensors=None, **settings):
    folder.mkdir(exist_ok=True)
    tensors = tensors or random_tensors(family)
    (folder / "config.json").write_text(json.dumps(CONFIGS[family] | {"model_type": family} | settings))
    (folder / "tokenizer.json").write_text(json.dumps(byte_tokenizer()))
    if shards == 1:
        write_shard(folder / "model.safetensors", tensors, dtype)
        return folder
    homes = {name: f"model-{i % shards + 1:05}-of-{shards:05}.safetensors" for i, name in enumerate(tensors)}
    for home in set(homes.values()):
        write_shard(folder / home, {name: tensors[name] for name in tensors if homes[name] == home}, dtype)
    (folder / "model.safetensors.index.json").write_text(json.dumps({"metadata": {}, "weight_map": homes}))
    return folder


def recorded_part(logits):
    return logits[:, np.linspace(0, logits.shape[1] - 1, 48).astype(int)]


def record():
    import torch
    from transformers import AutoModelForCausalLM

    recorded = {}
    for family in CONFIGS:
        with tempfile.TemporaryDirectory() as scratch, torch.no_grad():
            checkpoint = write_checkpoint(Path(scratch), family)
            model = AutoModelForCausalLM.from_pretrained(checkpoint, dtype=torch.float32)
            recorded[family] = recorded_part(model(torch.tensor([PROMPT])).logits[0].numpy()).astype(
                np.float16
            )
    np.savez(RECORDED, **recorded)


if __name__ == "__main__":
    record()
