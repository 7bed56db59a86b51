"""Models and layouts that nobody tuned the engine to, within the limits of docs/reference/model.md."""

import random
from dataclasses import replace

from .trial import Trial


def _shape(rng: random.Random, version: int) -> dict:
    unit, kv_heads, experts = 16 if version == 1 else 64, rng.choice([1, 1, 2, 3]), rng.randint(3, 20)
    shape = {
        "num_hidden_layers": rng.randint(2, 4),
        "hidden_size": unit * rng.randint(1, 5),
        "moe_intermediate_size": unit * rng.randint(1, 7),
        "head_dim": unit * rng.randint(1, 4 if version == 1 else 2),
        "num_attention_heads": kv_heads * rng.choice([1, 2, 3, 5, 8, 12]),
        "num_key_value_heads": kv_heads,
        "num_experts": experts,
        "num_experts_per_tok": rng.randint(1, min(experts, 5)),
        "sliding_window": rng.choice([1, 2, 31, 127, 128, 129, 200, 257, 600]),
        "full_attention_interval": rng.choice([1, 2, 2, 3, 8]),
    }
    if version > 1:
        shape |= {"qk_norm": rng.random() < 0.5, "rms_norm_eps_units": rng.choice([256, 2684])}
        shape |= {"arithmetic_version": version, "other_eos_token_ids": []}
    if version in (2, 3):
        shape |= {"shared_expert": rng.random() < 0.5, "rope_theta": rng.choice([10**4, 10**7])}
    if version == 4:
        bits, dense = rng.choice([4, 4, 8]), rng.randint(0, 1)
        shape |= {
            "expert_bits": bits,
            "expert_codes": [s * code for s in (1, -1) for code in (0, 1, 2, 3, 4, 6, 8, 12)] * (bits == 4),
            "expert_outliers": rng.choice([0, 1, 5, 32]),
            "shared_intermediate_size": 64 * rng.randint(0, 3),
            "dense_layers": dense,
            "dense_intermediate_size": 192 * dense,
            "rope_turns": [rng.getrandbits(30) >> pair // 2 for pair in range(shape["head_dim"] // 2)],
            "key_bits": rng.choice([8, 12]),
            "sigmoid_router": rng.random() < 0.5,
            "gate_limit": rng.choice([7, 32000]) << 14,
            "up_limit": rng.choice([1, 32000]) << 14,
            "up_offset": rng.choice([0, 1]) << 14,
        }
    return shape


def with_random_shape(trial: Trial, rng: random.Random) -> Trial:
    shape, splits_head = _shape(rng, rng.choice([1, 2, 3, 4, 4, 4])), rng.random() < 0.3
    if splits_head:
        shape["hidden_size"] = 384
    layout = rng.choice(["spans", "mixed", "mixed", "per-layer"])
    options = f"--layout {layout} --workers 4 --rtt-ms 1 --set workers.threads={rng.randint(1, 5)}"
    options += f" --set spans={rng.randint(1, 2)}" * (layout != "per-layer")
    options += " --set workers.max_expert_share=1/1"
    return replace(trial, options=options, shape=shape, base=f"--preset {'scale' if splits_head else 'tiny'}")
