"""Writes a GGUF model with random 8-bit weights in the shape of a moehub config.json.

llama.cpp's exaone-moe has the same parts: a top-k router, a shared expert and windowed attention.
"""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import gguf
import numpy as np

Config = dict[str, Any]
Shape = tuple[int, ...]


def tensor_shapes(config: Config) -> Iterator[tuple[str, Shape]]:
    hidden, width, head = config["hidden_size"], config["moe_intermediate_size"], config["head_dim"]
    queries, keys = config["num_attention_heads"] * head, config["num_key_value_heads"] * head
    layer_shapes: dict[str, Shape] = {
        "attn_norm": (hidden,),
        "attn_q": (queries, hidden),
        "attn_k": (keys, hidden),
        "attn_v": (keys, hidden),
        "attn_q_norm": (head,),
        "attn_k_norm": (head,),
        "attn_output": (hidden, queries),
        "ffn_norm": (hidden,),
        "ffn_gate_inp": (config["num_experts"], hidden),
    }
    expert: dict[str, Shape] = {"gate": (width, hidden), "up": (width, hidden), "down": (hidden, width)}
    for part, shape in expert.items():
        layer_shapes[f"ffn_{part}_exps"] = (config["num_experts"], *shape)
        layer_shapes[f"ffn_{part}_shexp"] = shape

    yield "token_embd", (config["vocab_size"], hidden)
    yield "output_norm", (hidden,)
    yield "output", (config["vocab_size"], hidden)
    for layer in range(config["num_hidden_layers"]):
        for name, shape in layer_shapes.items():
            yield f"blk.{layer}.{name}", shape


def add_settings(writer: gguf.GGUFWriter, config: Config) -> None:
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_key_length(config["head_dim"])
    writer.add_value_length(config["head_dim"])
    writer.add_sliding_window(config["sliding_window"])
    writer.add_sliding_window_pattern(config["full_attention_interval"])
    writer.add_layer_norm_rms_eps(1e-5)
    writer.add_expert_count(config["num_experts"])
    writer.add_expert_used_count(config["num_experts_per_tok"])
    writer.add_expert_shared_count(1)
    writer.add_expert_gating_func(gguf.ExpertGatingFuncType.SOFTMAX)
    writer.add_leading_dense_block_count(0)
    writer.add_feed_forward_length(config["moe_intermediate_size"])
    writer.add_expert_feed_forward_length(config["moe_intermediate_size"])
    writer.add_expert_shared_feed_forward_length(config["moe_intermediate_size"])
    writer.add_tokenizer_model("none")
    writer.add_vocab_size(config["vocab_size"])


def random_q8_0(random: np.random.Generator, shape: Shape) -> np.ndarray[Any, Any]:
    """Blocks of a 16-bit scale and 32 bytes, scaled so that a product keeps its input's size."""
    blocks = random.integers(-127, 128, (*shape[:-1], shape[-1] // 32, 34), dtype=np.int8).view(np.uint8)
    blocks[..., :2] = np.array([np.sqrt(3 / shape[-1]) / 127], dtype=np.float16).view(np.uint8)
    return blocks.reshape(*shape[:-1], -1)


def write_gguf(config: Config, path: Path) -> None:
    random = np.random.default_rng(0)
    writer = gguf.GGUFWriter(path, "exaone-moe")
    add_settings(writer, config)
    for name, shape in tensor_shapes(config):
        if name.endswith("norm"):
            writer.add_tensor(f"{name}.weight", np.ones(shape, dtype=np.float32))
        else:
            writer.add_tensor(
                f"{name}.weight", random_q8_0(random, shape), raw_dtype=gguf.GGMLQuantizationType.Q8_0
            )
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
