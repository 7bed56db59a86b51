"""docs/reference/latent-attention.md in NumPy. It shares no code with the C++."""

from typing import Any

import numpy as np
from spec_model import Vector
from spec_version_4 import (
    CHUNK,
    Quantized,
    Sequence,
    bits,
    distances,
    dots,
    quantize,
    rescale,
    rotate,
    rounded,
    sat,
    weigh,
    within_32_bits,
)

INDEX_SIZE = 128


def term(queries: Quantized, keys: Quantized, width: int) -> Vector:
    """Of every query with every key."""
    stages = len(distances(keys.q.shape[-1]))
    drop = max(2 * width + stages - 23, 0)
    products = within_32_bits((dots(queries.q, keys.q) >> drop) * queries.a * keys.a.T)
    return np.asarray(products >> np.clip(20 + stages - drop - queries.e - keys.e.T, 0, 31))


def ranks(queries: Quantized, votes: Vector, keys: Quantized) -> Vector:
    """`queries` is [heads, rows, 128], and `votes` [heads, rows, 1]."""
    s = votes * queries.a
    top = np.where(s != 0, bits(np.abs(s)) + queries.e, 0).max(0)
    weights = np.clip(rounded(s << 10, np.maximum(top - queries.e, 0)), -1023, 1023)
    terms = [w * (np.maximum(dots(q, keys.q), 0) >> 6) for w, q in zip(weights, queries.q, strict=True)]
    return np.asarray((within_32_bits(np.sum(terms, axis=0)) * keys.a.T) << keys.e.T)


def select(rank: Vector, visible: Any, count: int) -> Any:
    best = np.argsort(np.where(visible, -rank, 2**62), kind="stable")[:, :count]
    chosen = np.zeros_like(visible)
    np.put_along_axis(chosen, best, True, 1)
    return chosen & visible


class LatentSequence(Sequence):
    selected: Any  # for each row of the latest feed(), whether it reads each position

    def multiply_head(self, name: str, head: int, x: Quantized) -> Vector:
        weights, scales, biases = (
            np.split(self.tensors[f"{name}.{part}"], self.config["num_attention_heads"])[head].astype(
                np.int64
            )
            for part in ("weight", "scale", "bias")
        )
        return rescale(dots(x.q, weights), x, scales, biases)

    def select(self, layer: int, key_and_votes: Vector, queries: Vector, visible: Any) -> Any:
        at, last = f"layers.{layer}.", self.length + np.arange(len(queries))
        turns = self.config["rope_turns"] + [0] * (INDEX_SIZE // 4)
        key, votes = np.split(key_and_votes, [INDEX_SIZE], axis=1)
        key = sat(self.norm(at + "index_norm", key) + self.vector(at + "index_norm.bias"))
        keys = self.cached(at + "index", 0, quantize(rotate(key, last, turns)))
        heads = quantize(rotate(queries.reshape(len(last), -1, INDEX_SIZE).swapaxes(0, 1), last, turns))
        return select(ranks(heads, votes.T[..., None], keys), visible, self.config["index_count"])

    def attention(self, layer: int, x: Vector) -> Vector:
        config, at = self.config, f"layers.{layer}."
        count, plain, turns = config["num_attention_heads"], config["plain_key_size"], config["rope_turns"]
        last = self.length + np.arange(len(x))
        latents = self.multiply(at + "latents", quantize(self.norm(at + "attention_norm", x)))
        ends = np.cumsum([config["query_latent_size"], config["latent_size"], config["head_dim"]])
        a, c, r, key_and_votes = np.split(latents, ends, axis=1)
        cached = self.cached(at + "latents", 0, quantize(self.norm(at + "latent_norm", c)))
        rotated = self.cached(at + "rotated", 0, quantize(rotate(r, last, turns), 2047))
        queries = self.multiply(at + "queries", quantize(self.norm(at + "query_norm", a)))
        heads, index_queries = np.split(queries, [count * (plain + config["head_dim"])], axis=1)

        visible = np.arange(last[-1] + 1) <= last[:, None]
        if layer in config.get("index_layers", []):
            self.selected = self.select(layer, key_and_votes, index_queries, visible)
        read = self.selected if "index_layers" in config else visible
        chunks = np.where(read, (read.cumsum(1) - 1) // CHUNK, -1)

        outputs = []
        for h, head in enumerate(np.split(heads, count, axis=1)):
            f = quantize(self.multiply_head(at + "fold", h, quantize(head[:, :plain])))
            z = quantize(rotate(head[:, plain:], last, turns), 2047)
            y = weigh(sat(term(f, cached, 8) + term(z, rotated, 12)), chunks, cached)
            outputs.append(self.multiply_head(at + "unfold", h, quantize(y)))
        return self.multiply(at + "attention_output", quantize(np.concatenate(outputs, axis=1)))
