#!/usr/bin/env python3
"""Prints what `moehub plan` predicts for published models on servers, for docs/operating/planner.md."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

# The settings that decide a model's size and work. `full` is a preset.
USUAL = {"hidden_act": "silu", "rms_norm_eps": 1e-5, "eos_token_id": 1, "max_position_embeddings": 131072}
ROUTED = USUAL | {"norm_topk_prob": True, "num_experts_per_tok": 8, "rope_theta": 1e6}
SHARED = ROUTED | {"n_shared_experts": 1, "n_group": 1, "topk_group": 1, "routed_scaling_factor": 2.5}
LATENT = SHARED | {"kv_lora_rank": 512, "qk_rope_head_dim": 64, "moe_intermediate_size": 2048}
DEEPSEEK = LATENT | {
    "model_type": "deepseek_v3",
    "num_hidden_layers": 61,
    "first_k_dense_replace": 3,
    "hidden_size": 7168,
    "intermediate_size": 18432,
    "n_routed_experts": 256,
    "num_attention_heads": 128,
    "q_lora_rank": 1536,
    "qk_nope_head_dim": 128,
    "v_head_dim": 128,
    "vocab_size": 129280,
}
MODELS: dict[str, dict[str, Any]] = {
    "gpt-oss-120b": USUAL
    | {
        "model_type": "gpt_oss",
        "num_hidden_layers": 36,
        "layer_types": ["sliding_attention", "full_attention"] * 18,
        "sliding_window": 128,
        "hidden_size": 2880,
        "intermediate_size": 2880,
        "num_local_experts": 128,
        "num_experts_per_tok": 4,
        "num_attention_heads": 64,
        "num_key_value_heads": 8,
        "head_dim": 64,
        "attention_bias": True,
        "rope_theta": 150000,
        "rope_scaling": {"rope_type": "yarn", "factor": 32.0, "original_max_position_embeddings": 4096},
        "swiglu_limit": 7.0,
        "vocab_size": 201088,
        "quantization_config": {"quant_method": "mxfp4"},
    },
    "Qwen3-235B": ROUTED
    | {
        "model_type": "qwen3_moe",
        "num_hidden_layers": 94,
        "hidden_size": 4096,
        "moe_intermediate_size": 1536,
        "num_experts": 128,
        "num_attention_heads": 64,
        "num_key_value_heads": 4,
        "head_dim": 128,
        "max_position_embeddings": 40960,
        "vocab_size": 151936,
    },
    "GLM-4.5": SHARED
    | {
        "model_type": "glm4_moe",
        "num_hidden_layers": 92,
        "first_k_dense_replace": 3,
        "hidden_size": 5120,
        "intermediate_size": 12288,
        "moe_intermediate_size": 1536,
        "n_routed_experts": 160,
        "num_attention_heads": 96,
        "num_key_value_heads": 8,
        "head_dim": 128,
        "attention_bias": True,
        "partial_rotary_factor": 0.5,
        "use_qk_norm": True,
        "vocab_size": 151552,
    },
    "DeepSeek-V3": DEEPSEEK | {"n_group": 8, "topk_group": 4},
    "GLM-5": LATENT
    | {
        "model_type": "glm_moe_dsa",
        "num_hidden_layers": 78,
        "first_k_dense_replace": 3,
        "hidden_size": 6144,
        "intermediate_size": 12288,
        "n_routed_experts": 256,
        "num_attention_heads": 64,
        "q_lora_rank": 2048,
        "qk_nope_head_dim": 192,
        "v_head_dim": 256,
        "index_n_heads": 32,
        "index_head_dim": 128,
        "index_topk": 2048,
        "vocab_size": 154880,
    },
    # Its own model_type is refused, since its tokenizer cannot be imported. It has DeepSeek's layers.
    "Kimi K2": DEEPSEEK
    | {"first_k_dense_replace": 1, "n_routed_experts": 384, "num_attention_heads": 64, "vocab_size": 163840},
}
# Threads, and each one's multiply-adds and bytes in a microsecond, as `moehub preflight` would measure them.
SERVERS = [(64, 160_000, 5_500), (128, 200_000, 7_000), (192, 300_000, 6_000)]
NETWORK = ["rtt_ms=0.3", "network_round_trip_us=50", "network_mbit_s=100000"]
MEMORIES_GIB = [16, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768]


def plan(moehub: Path, name: str, memory_gib: int, server: tuple[int, int, int], *options: str) -> Any:
    """None if the model does not fit."""
    keys = ("workers.threads", "core_multiply_adds_per_us", "core_bytes_per_us")
    settings = [*NETWORK, *(f"{key}={value}" for key, value in zip(keys, server, strict=True))]
    settings.append(f"workers.memory={memory_gib}GiB")
    with tempfile.TemporaryDirectory() as folder:
        (Path(folder) / "config.json").write_text(json.dumps(MODELS.get(name)))
        model = ["--checkpoint", folder] if name in MODELS else ["--preset", name]
        command = [str(moehub), "plan", *model, "--expert-bits=4", "--json"]
        done = subprocess.run(
            [*command, *options, *(f"--set={it}" for it in settings)],
            capture_output=True,
            text=True,
            check=False,
        )
    if done.returncode != 0 and "is short of" not in done.stderr:
        raise SystemExit(done.stderr)
    return json.loads(done.stdout or "null")


def row(moehub: Path, name: str) -> str:
    one_stage = ("--layout=mixed", "--set=spans=1")

    def all_run(memory_gib: int) -> bool:
        report = plan(moehub, name, memory_gib, SERVERS[-1], *one_stage)
        return report is not None and all(0 in worker["parts"] for worker in report["workers"])

    memory_gib = next(filter(all_run, MEMORIES_GIB))
    loads = [plan(moehub, name, memory_gib, server, *one_stage)["predictions"][-1] for server in SERVERS]
    cells = [f"{it['p99_gap_us'] / 1e3:.0f} ms; {it['first_token_us'] / 1e6:.1f} s" for it in loads]
    return f"| {name} | {memory_gib} GiB | {' | '.join(cells)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    moehub = parser.parse_args().moehub
    for name in ["full", *MODELS]:
        print(row(moehub, name), flush=True)


if __name__ == "__main__":
    main()
