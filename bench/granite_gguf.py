"""Writes a GraniteMoE checkpoint as llama.cpp's Q8_0."""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import gguf
import numpy as np
import safetensors
from numpy.typing import NDArray

Tensor = NDArray[np.float32]


def read_bfloat16(checkpoint: Path) -> dict[str, Tensor]:
    return {
        name: (np.frombuffer(entry["data"], np.uint16).astype(np.uint32) << 16)
        .view(np.float32)
        .reshape(entry["shape"])
        for shard in checkpoint.glob("*.safetensors")
        for name, entry in safetensors.deserialize(shard.read_bytes())  # type: ignore[no-untyped-call]
    }


def renamed(tensors: dict[str, Tensor], layers: int, head_size: int) -> Iterator[tuple[str, Tensor]]:
    def paired(rows: Tensor) -> Tensor:
        return rows.reshape(-1, 2, head_size // 2, rows.shape[1]).swapaxes(1, 2).reshape(rows.shape)

    yield "token_embd", tensors["model.embed_tokens.weight"]
    yield "output_norm", tensors["model.norm.weight"]
    for layer in range(layers):
        prefix = f"model.layers.{layer}."
        own = {
            name[len(prefix) : -len(".weight")]: tensors[name] for name in tensors if name.startswith(prefix)
        }
        gate, up = np.split(own["block_sparse_moe.input_linear"], 2, axis=1)
        parts = {
            "attn_norm": own["input_layernorm"],
            "attn_q": paired(own["self_attn.q_proj"]),
            "attn_k": paired(own["self_attn.k_proj"]),
            "attn_v": own["self_attn.v_proj"],
            "attn_output": own["self_attn.o_proj"],
            "ffn_norm": own["post_attention_layernorm"],
            "ffn_gate_inp": own["block_sparse_moe.router.layer"],
            "ffn_gate_exps": gate,
            "ffn_up_exps": up,
            "ffn_down_exps": own["block_sparse_moe.output_linear"],
        }
        yield from ((f"blk.{layer}.{name}", tensor) for name, tensor in parts.items())


def add_tokenizer(writer: gguf.GGUFWriter, checkpoint: Path, config: Any) -> None:
    tokenizer = json.loads((checkpoint / "tokenizer.json").read_text())
    added = {token["id"]: token["content"] for token in tokenizer["added_tokens"]}
    texts = {number: text for text, number in tokenizer["model"]["vocab"].items()} | added
    ids = range(config["vocab_size"])
    writer.add_tokenizer_model("gpt2")
    writer.add_tokenizer_pre("refact")
    writer.add_token_list([texts[number] for number in ids])
    writer.add_token_types([gguf.TokenType.CONTROL if it in added else gguf.TokenType.NORMAL for it in ids])
    merges = tokenizer["model"]["merges"]
    writer.add_token_merges([it if isinstance(it, str) else " ".join(it) for it in merges])
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    writer.add_add_bos_token(False)


def write_granite_gguf(checkpoint: Path, path: Path) -> None:
    config = json.loads((checkpoint / "config.json").read_text())
    head_size = config["hidden_size"] // config["num_attention_heads"]
    writer = gguf.GGUFWriter(path, "granitemoe")
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_rope_dimension_count(head_size)
    writer.add_rope_freq_base(config["rope_theta"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_expert_count(config["num_local_experts"])
    writer.add_expert_used_count(config["num_experts_per_tok"])
    writer.add_attention_scale(config["attention_multiplier"])
    writer.add_embedding_scale(config["embedding_multiplier"])
    writer.add_residual_scale(config["residual_multiplier"])
    writer.add_logit_scale(config["logits_scaling"])
    add_tokenizer(writer, checkpoint, config)
    writer.add_vocab_size(config["vocab_size"])
    q8_0 = gguf.GGMLQuantizationType.Q8_0
    for name, tensor in renamed(read_bfloat16(checkpoint), config["num_hidden_layers"], head_size):
        if name.endswith(("norm", "gate_inp")):
            writer.add_tensor(f"{name}.weight", tensor)
        else:
            writer.add_tensor(f"{name}.weight", gguf.quants.quantize(tensor, q8_0), raw_dtype=q8_0)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
