"""The synthetic weights of docs/reference/arithmetic-4.md."""

from functools import cache
from math import isqrt
from typing import Any

import numpy as np
import xxhash
from spec_model import exp2n, random
from spec_version_4 import distances


class SyntheticTensors:
    """Makes each tensor when it is first asked for."""

    def __init__(self, config: dict[str, Any]) -> None:
        self.config = config
        self.tensor = cache(self.make)

    def __getitem__(self, name: str) -> Any:
        return self.tensor(name)

    def draws(self, name: str, *shape: int) -> Any:
        key = xxhash.xxh3_64_intdigest(name.encode(), self.config["seed"])
        return random(key, np.arange(np.prod(shape))).reshape(shape)

    def below(self, bound: int, name: str, *shape: int) -> Any:
        return (self.draws(name, *shape) % bound).astype(np.int64)

    def shape(self, matrix: str) -> tuple[int, int]:
        config = self.config
        hidden, size, heads = config["hidden_size"], config["head_dim"], config["num_attention_heads"]
        width = config["moe_intermediate_size"]
        if ".shared." in matrix:
            is_dense = int(matrix.split(".")[1]) < config["dense_layers"]
            width = config["dense_intermediate_size" if is_dense else "shared_intermediate_size"]
        return {
            "head": (config["vocab_size"], hidden),
            "qkv": ((heads + 2 * config["num_key_value_heads"]) * size, hidden),
            "attention_output": (hidden, heads * size),
            "router": (config["num_experts"], hidden),
            "gate_up": (2 * width, hidden),
            "down": (hidden, width),
        }[matrix.split(".")[-1]]

    def make(self, name: str) -> Any:
        config = self.config
        owner, kind = name.rsplit(".", 1)
        if name == "embedding.weight":
            return self.below(56755, name, config["vocab_size"], config["hidden_size"]) - 28377
        if name == "embedding.exponent":
            return np.zeros((config["vocab_size"], config["hidden_size"] // 64), np.int64)
        if kind == "gain":
            shape = (2, config["head_dim"]) if owner.endswith("head_norms") else (config["hidden_size"],)
            return 4 * (3584 + self.below(1025, name, *shape))
        if kind == "sinks":
            return self.below(1024, name, config["num_attention_heads"])
        outputs, inputs = self.shape(owner)
        if kind == "weight":
            halves = self.draws(name, outputs * inputs // 4).view(np.int8).reshape(-1, 2, 8) & 127
            return (halves[:, 0] - 127 + halves[:, 1]).reshape(outputs, inputs)
        if kind == "nibbles":
            return self.draws(name, outputs, inputs // 16).view(np.uint8)
        if kind == "factor":
            r = self.draws(name, outputs, inputs // 32)
            return np.where(r % 4096 == 0, 16, 8 >> (r >> 62))
        if kind == "bias":
            return self.below(257, name, outputs) - 128
        return self.below(2**21, name, outputs) if kind == "preference" else self.scales(owner)

    def scales(self, matrix: str) -> list[int]:
        config, kind, is_routed = self.config, matrix.split(".")[-1], ".experts." in matrix
        outputs, inputs = self.shape(matrix)
        spread = 108 if is_routed and config["expert_bits"] == 4 else 209
        growth = inputs if is_routed and config["expert_outliers"] else inputs << len(distances(inputs))
        scales = []
        for row, r in enumerate(self.draws(matrix + ".scale", outputs).tolist()):
            u = 875 + r % 251
            is_query = kind == "qkv" and row < config["num_attention_heads"] * config["head_dim"]
            strength = 3 * u if is_query or kind == "head" else u
            strength = {"attention_output": 3 * u // 10, "down": u // 2}.get(kind, strength)
            if kind == "router":
                strength = (1000 * exp2n(131072 + 90 * (1020 - sum(r.to_bytes(8))))) >> 28
            g = growth * config["head_dim"] if is_query or kind == "attention_output" else growth
            f = strength * 2**46 // (1000 * spread * isqrt(g * 2**16))
            cut = max(f.bit_length() - 16, 0)
            scales.append(2**16 * ((40 if kind in ("router", "head") else 36) - cut) + (f >> cut))
        return scales
