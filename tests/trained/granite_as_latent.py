"""Rewrites Granite 3.1 1B as a `deepseek_v3` checkpoint, so that latent attention can meet trained weights.

    granite_as_latent.py GRANITE_CHECKPOINT OUT TEXT

It needs the packages of requirements-peers.txt. TEXT, of about 8,000 tokens, calibrates the routers.
Both latents are the whole normed state, so their norms change nothing.
"""

import json
import shutil
import sys
from pathlib import Path

import torch
from safetensors.torch import load_file, save_file
from transformers import AutoModelForCausalLM, AutoTokenizer

HIDDEN, HEAD, KV_HEADS, EXPERTS, WIDTH = 1024, 64, 8, 32, 512
# All heads share the part of a key that turns, so it holds each KV head's quicker pairs. The rest turn so
# slowly that they may stand still.
TURNING_PAIRS = 24
TURNING = 2 * TURNING_PAIRS * KV_HEADS


def expert_inputs(model, tokens):
    """For each layer, what its router reads."""
    inputs = [[] for _ in model.model.layers]
    for own, layer in zip(inputs, model.model.layers, strict=True):
        layer.post_attention_layernorm.register_forward_hook(lambda _, __, y, own=own: own.append(y[0]))
    for piece in torch.tensor(tokens).split(512):
        model.model(piece[None])
    return [torch.cat(own).double() for own in inputs]


def in_pairs(rows):
    """As [heads, pairs, 2, inputs]."""
    return rows.reshape(-1, 2, HEAD // 2, HIDDEN).swapaxes(1, 2)


def attention(old, source):
    q, k, v, o = (old(f"self_attn.{part}_proj").double() for part in "qkvo")
    q, k = in_pairs(q * source.attention_multiplier * (HEAD + TURNING) ** 0.5), in_pairs(k)
    turning_q = torch.zeros(len(q), TURNING_PAIRS, KV_HEADS, 2, HIDDEN)
    for head, own in enumerate(q):
        turning_q[head, :, head * KV_HEADS // len(q)] = own[:TURNING_PAIRS]
    turning_k = k[:, :TURNING_PAIRS].swapaxes(0, 1).flatten(0, 2).clone()
    k[:, :TURNING_PAIRS] = 0
    keys_and_values = torch.cat([k.flatten(1, 2), v.reshape(KV_HEADS, HEAD, HIDDEN)], 1)
    gain = old("input_layernorm").double()
    return {
        "q_a_proj": (1 / gain).diag(),
        "q_a_layernorm": gain,
        "q_b_proj": torch.cat([q.flatten(1, 2), turning_q.flatten(1, 3)], 1).flatten(0, 1),
        "kv_a_proj_with_mqa": torch.cat([(1 / gain).diag(), turning_k]),
        "kv_a_layernorm": gain,
        "kv_b_proj": keys_and_values.repeat_interleave(len(q) // KV_HEADS, 0).flatten(0, 1),
        "o_proj": o * source.residual_multiplier,
    }


def experts(old, inputs):
    # Sigmoids far below a half are in the ratio of a softmax, so move the top logit to about -4.
    router, gram = old("block_sparse_moe.router.layer").double(), inputs.T @ inputs
    shift = torch.linalg.solve(gram + 1e-3 * gram.diag().diag(), inputs.T @ ((inputs @ router.T).amax(1) + 4))
    made = {"gate": (router - shift).float()}
    first, second = (old(f"block_sparse_moe.{part}_linear") for part in ("input", "output"))
    for part, values in {"gate": first[:, :WIDTH], "up": first[:, WIDTH:], "down": second}.items():
        made |= {f"experts.{expert}.{part}_proj": values[expert] for expert in range(EXPERTS)}
        made[f"shared_experts.{part}_proj"] = torch.zeros_like(values[0])
    return made


def config_of(source):
    theta = source.rope_parameters["rope_theta"]
    factors = [theta ** (2 * (pair // KV_HEADS) / HEAD - 2 * pair / TURNING) for pair in range(TURNING // 2)]
    kept = ["hidden_size", "num_hidden_layers", "num_attention_heads", "num_experts_per_tok", "vocab_size"]
    kept += ["rms_norm_eps", "bos_token_id", "eos_token_id", "max_position_embeddings"]
    config = {key: getattr(source, key) for key in kept} | {"model_type": "deepseek_v3"}
    config |= {"num_key_value_heads": source.num_attention_heads, "tie_word_embeddings": False}
    config |= {"q_lora_rank": HIDDEN, "kv_lora_rank": HIDDEN, "qk_nope_head_dim": HEAD, "v_head_dim": HEAD}
    config |= {"n_routed_experts": EXPERTS, "moe_intermediate_size": WIDTH, "first_k_dense_replace": 0}
    config |= {"n_group": 1, "topk_group": 1, "routed_scaling_factor": source.residual_multiplier}
    # Only LongRoPE lets frequencies repeat.
    scaling = {"rope_type": "longrope", "short_factor": factors, "long_factor": factors, "factor": 1.0}
    scaling |= {"attention_factor": 1.0, "original_max_position_embeddings": source.max_position_embeddings}
    return config | {"qk_rope_head_dim": TURNING, "rope_theta": theta, "rope_scaling": scaling}


def rewrite(checkpoint, out, text):
    torch.set_grad_enabled(False)
    model = AutoModelForCausalLM.from_pretrained(checkpoint, dtype=torch.float32)
    source, tensors = model.config, load_file(checkpoint / "model.safetensors")
    tokens = AutoTokenizer.from_pretrained(checkpoint)(text.read_text())["input_ids"][:8192]
    new = {
        "model.embed_tokens.weight": tensors["model.embed_tokens.weight"].float()
        * source.embedding_multiplier,
        "model.norm.weight": tensors["model.norm.weight"].float() / source.logits_scaling,
        "lm_head.weight": tensors["model.embed_tokens.weight"],
    }
    for layer, inputs in enumerate(expert_inputs(model, tokens)):
        at = f"model.layers.{layer}."

        def old(name, at=at):
            return tensors[f"{at}{name}.weight"]

        new |= {f"{at}{name}.weight": old(name) for name in ("input_layernorm", "post_attention_layernorm")}
        new |= {
            f"{at}self_attn.{name}.weight": values.float() for name, values in attention(old, source).items()
        }
        new |= {f"{at}mlp.{name}.weight": values for name, values in experts(old, inputs).items()}
        new[at + "mlp.gate.e_score_correction_bias"] = torch.zeros(EXPERTS)
    out.mkdir(parents=True)
    (out / "config.json").write_text(json.dumps(config_of(source)))
    new = {name: values.clone(memory_format=torch.contiguous_format) for name, values in new.items()}
    save_file(new, out / "model.safetensors", {"format": "pt"})
    for name in ("tokenizer.json", "tokenizer_config.json", "generation_config.json"):
        shutil.copyfile(checkpoint / name, out / name)


if __name__ == "__main__":
    rewrite(*map(Path, sys.argv[1:]))
