"""docs/reference/arithmetic-4.md in NumPy, section by section. It shares no code with the C++.

A step takes any number of rows, along the first axes.
"""

from dataclasses import dataclass
from math import isqrt
from typing import Any

import numpy as np
import xxhash
from spec_model import Vector, clog, fine, random, rs, sine, softmax_weights, swiglu

LIMIT = 32000 * 2**14
LOGIT_LIMIT = 512000
OUTLIER_LIMIT = 32000
CHUNK = 256
SINES = np.array([sine(i % 4096) for i in range(4097)])
SIGNS = 1 - 2 * np.unpackbits(random(0, np.arange(512)).view(np.uint8), bitorder="little").astype(np.int64)


def sat(a: Vector) -> Vector:
    return np.clip(a, -LIMIT, LIMIT)


def bits(a: Any) -> Vector:
    return np.frexp(a)[1].astype(np.int64)


def peak(x: Vector) -> Vector:
    return np.asarray(np.abs(x).max(-1, keepdims=True))


def rounded(a: Any, n: Any) -> Vector:
    """`rs` for any n from 0 up, where |a| < 2^61."""
    return np.asarray(rs(a, np.minimum(n, 62)))


def within_32_bits(a: Vector) -> Vector:
    assert np.abs(a).max() < 2**31
    return a


def dots(left: Any, right: Any) -> Vector:
    """Every row of `left` with every row of `right`. Doubles hold such sums exactly, and are quicker."""
    return within_32_bits((left.astype(float) @ right.astype(float).swapaxes(-1, -2)).astype(np.int64))


def distances(n: int) -> list[int]:
    power = n & -n
    far = min(clog(n // power), clog(power))
    return [2**i for i in range(clog(power))] + [n >> (i + 1) for i in range(far)]


def mix(x: Any) -> Any:
    y = x * SIGNS[: x.shape[-1]].astype(x.dtype)
    for distance in distances(x.shape[-1]):
        a, b = y.reshape(-1, 2, distance).swapaxes(0, 1)
        y = np.stack([a + b, a - b], axis=1)
    return y.reshape(x.shape)


@dataclass(frozen=True)
class Quantized:
    """It stands for q * a * 2^e."""

    q: Vector
    a: Vector
    e: Vector

    def __getitem__(self, index: Any) -> "Quantized":
        return Quantized(self.q[index], self.a[index], self.e[index])


def quantize(x: Vector, limit: int = 127, outliers: int = 0) -> Quantized:
    if outliers:
        cut, y = 0, x
        rest = np.sort(np.abs(y))[..., [-1 - outliers]]
        least = np.maximum(-(-rest // limit), -(-peak(y) // OUTLIER_LIMIT))
    else:
        cut = np.maximum(bits(peak(x)) + len(distances(x.shape[-1])) - 30, 0)
        y = within_32_bits(mix(x >> cut))
        least = -(-peak(y) // limit)
    coarse = np.maximum(bits(least) - 4, 0)
    step = np.maximum(-(-least >> coarse) << coarse, 1)
    e = np.maximum(bits(step) - 4, 0)
    return Quantized((2 * y + step) // (2 * step), step >> e, e + cut)


def four_bit_sums(q: Vector, nibbles: Any, factors: Any, codes: list[int]) -> Vector:
    indexes = np.stack([nibbles & 15, nibbles >> 4], axis=-1).reshape(len(nibbles), -1)
    values, factors = np.array(codes)[indexes], factors.repeat(32, axis=1)
    # Rounding down after each halving is the same as rounding the exact sum down once.
    fractions = 0
    for factor in range(factors.max(), 15, -1):
        fractions = (fractions + dots(q, values * (factors == factor))) >> 1
    return within_32_bits(dots(q, values * factors * (factors < 16)) + fractions)


def rescale(sums: Vector, x: Quantized, scale: Vector, bias: Vector) -> Vector:
    product, n = sums * x.a * (scale % 2**16), scale // 2**16 - x.e
    # From 2^31 on, it saturates whatever the bias.
    large = np.clip(product, -(2**31), 2**31) << np.clip(-n, 0, 31)
    return sat(np.where(n < 0, large, rounded(product, np.maximum(n, 0))) + bias)


def norm(x: Vector, gains: Vector, epsilon: int) -> Vector:
    cut = np.maximum(bits(peak(x)) - 23, 0)
    z = x >> cut
    mean = (z * z).sum(-1, keepdims=True) // x.shape[-1] + (epsilon >> 2 * cut)
    root = np.vectorize(isqrt)(mean << 16)
    k = bits(root)
    unit = within_32_bits((z * (2 ** (k + 29) // root)) >> (k - 1))
    return sat(rs(unit * gains, 22))


def wave(angle: Vector) -> Vector:
    i, part = angle % 2**32 >> 20, angle % 2**20
    return np.asarray(SINES[i] + rs((SINES[i + 1] - SINES[i]) * part, 20))


def rotate(x: Vector, positions: Vector, turns: list[int]) -> Vector:
    """The last axis but one is that of the positions."""
    angle = positions[:, None] * np.array(turns)
    c, s, even, odd = wave(angle + 2**30), wave(angle), x[..., ::2], x[..., 1::2]
    return sat(rs(np.stack([even * c - odd * s, odd * c + even * s], axis=-1), 14)).reshape(x.shape)


def power(score: Vector) -> Vector:
    return np.asarray((256 + score % 256) ** 2 + 2**17)


def fold(earlier: tuple[Vector, Vector], later: tuple[Vector, Vector]) -> tuple[Vector, Vector]:
    top = np.maximum(earlier[1], later[1])
    return rounded(earlier[0], top - earlier[1]) + rounded(later[0], top - later[1]), top


def weigh(scores: Vector, chunks: Vector, values: Quantized, sink: int = -LIMIT) -> Vector:
    """One head. `chunks` has the chunk of each query and position, or -1 if that is not read."""
    count, nothing = len(scores), -(2**30)
    total = np.full((count, 1), power(np.array(sink))), np.full((count, 1), sink >> 8)
    weighted = np.zeros((count, values.q.shape[1]), np.int64), np.full((count, 1), nothing)
    for chunk in np.unique(chunks[chunks >= 0]):
        used = np.flatnonzero((chunks == chunk).any(0))
        seen, score, v = chunks[:, used] == chunk, scores[:, used], values[used]
        u, octave = power(score) * seen, np.where(seen, score >> 8, nothing)
        top, high = octave.max(1, keepdims=True), (octave + v.e.T).max(1, keepdims=True)
        w = rounded(u * v.a.T, 8 + high - octave - v.e.T)
        assert w.max() < 2**15
        total = fold(total, ((u >> np.minimum(top - octave, 31)).sum(1, keepdims=True), top))
        weighted = fold(weighted, (dots(w, v.q.T), high))
    b = bits(total[0])
    return sat(rounded(weighted[0] * (2 ** (b + 20) // total[0]), b + 12 + total[1] - weighted[1]))


def attend(
    queries: Quantized,
    keys: Quantized,
    values: Quantized,
    first: Vector,
    last: Vector,
    sink: int,
    key_bits: int,
) -> Vector:
    """One head. Query i attends to the positions from first[i] to last[i]."""
    drop, t = 2 * (key_bits - 8), np.arange(len(keys.q))
    products = within_32_bits((dots(queries.q, keys.q) >> drop) * queries.a * keys.a.T)
    scores = products >> np.clip(20 + clog(keys.q.shape[1]) - drop - queries.e - keys.e.T, 0, 31)
    return weigh(scores, np.where((first[:, None] <= t) & (t <= last[:, None]), t // CHUNK, -1), values, sink)


def sigmoid(logits: Vector) -> Vector:
    small = fine(np.abs(logits) * 23637 >> 16)
    return np.asarray(np.maximum((np.where(logits < 0, small, fine(0)) << 24) // (fine(0) + small), 1))


def route(
    logits: Vector, count: int, preference: Vector | None, groups: int = 1, chosen_groups: int = 1
) -> tuple[Vector, Vector]:
    """Each row's experts and their shares."""
    ranks = logits if preference is None else sigmoid(logits) + preference
    if chosen_groups < groups:
        grouped = ranks.reshape(len(ranks), groups, -1)
        weak = np.argsort(-np.sort(grouped)[..., -2:].sum(-1), kind="stable")[:, chosen_groups:]
        np.put_along_axis(grouped, weak[..., None], -(2**40), 1)
    chosen = np.argsort(-ranks, kind="stable")[:, :count]
    own = np.take_along_axis(logits, chosen, 1)
    u = np.array([softmax_weights(row, 65536) for row in own]) if preference is None else sigmoid(own)
    return chosen, u * 2**15 // u.sum(1, keepdims=True)


def compact(x: Vector) -> tuple[Vector, Vector]:
    blocks = within_32_bits(x).reshape(*x.shape[:-1], -1, 64)
    e = np.clip(bits(peak(blocks)) - 15, 0, 14)
    return np.clip(rs(blocks, e), -32768, 32767).reshape(x.shape), e[..., 0]


def expand(m: Any, e: Any) -> Vector:
    return np.asarray(m.astype(np.int64) << np.minimum(e, 14).repeat(64, axis=-1))


class Sequence:
    """One sequence on a folder's config.json and tensors."""

    def __init__(self, config: dict[str, Any], tensors: Any) -> None:
        self.config = config
        self.tensors = tensors
        self.length = 0
        self.checksum = 0
        self.caches: dict[tuple[str, int], Quantized] = {}

    def vector(self, name: str) -> Vector:
        return np.asarray(self.tensors[name], np.int64)

    def norm(self, name: str, x: Vector) -> Vector:
        return norm(x, self.vector(name + ".gain"), self.config["rms_norm_eps_units"])

    def multiply(self, name: str, x: Quantized) -> Vector:
        if ".experts." in name and self.config["expert_bits"] == 4:
            nibbles, factors = self.tensors[name + ".nibbles"], self.vector(name + ".factor")
            sums = four_bit_sums(x.q, nibbles, factors, self.config["expert_codes"])
        else:
            sums = dots(x.q, self.tensors[name + ".weight"])
        return rescale(sums, x, self.vector(name + ".scale"), self.vector(name + ".bias"))

    def cached(self, name: str, head: int, new: Quantized) -> Quantized:
        if old := self.caches.get((name, head)):
            new = Quantized(*map(np.concatenate, [(old.q, new.q), (old.a, new.a), (old.e, new.e)]))
        self.caches[name, head] = new
        return new

    def attention(self, layer: int, x: Vector) -> Vector:
        config, at = self.config, f"layers.{layer}."
        q, g, key_bits = config["num_attention_heads"], config["num_key_value_heads"], config["key_bits"]
        last = self.length + np.arange(len(x))
        is_full = (layer + 1) % config["full_attention_interval"] == 0
        first = 0 * last if is_full else np.maximum(last - config["sliding_window"] + 1, 0)
        qkv = self.multiply(at + "qkv", quantize(self.norm(at + "attention_norm", x)))
        heads = qkv.reshape(len(x), q + 2 * g, -1).swapaxes(0, 1)
        turned = heads[: q + g]
        if config["qk_norm"]:
            gains = self.vector(at + "head_norms.gain").repeat([q, g], axis=0)[:, None]
            turned = norm(turned, gains, config["rms_norm_eps_units"])
        turned = quantize(rotate(turned, last, config["rope_turns"]), 2 ** (key_bits - 1) - 1)
        keys = [self.cached(at + "keys", h, turned[q + h]) for h in range(g)]
        values = [self.cached(at + "values", h, quantize(heads[q + g + h])) for h in range(g)]
        outputs = [
            attend(turned[h], keys[h // (q // g)], values[h // (q // g)], first, last, sink, key_bits)
            for h, sink in enumerate(self.vector(at + "sinks"))
        ]
        return self.multiply(at + "attention_output", quantize(np.concatenate(outputs, axis=1)))

    def expert(self, name: str, x: Quantized, outliers: int = 0) -> Vector:
        config = self.config
        gate, up = np.split(self.multiply(name + ".gate_up", x), 2, axis=1)
        up = np.clip(up, -config["up_limit"], config["up_limit"]) + config["up_offset"]
        h = swiglu(np.minimum(gate, config["gate_limit"]), up, wide=True)
        return expand(*compact(self.multiply(name + ".down", quantize(h, outliers=outliers))))

    def experts(self, layer: int, x: Vector) -> Vector:
        config, at = self.config, f"layers.{layer}."
        n = self.norm(at + "expert_norm", x)
        mixed = quantize(n)
        if layer < config["dense_layers"]:
            return self.expert(at + "shared", mixed)
        total = self.expert(at + "shared", mixed) if config["shared_intermediate_size"] else 0 * x
        logits = np.clip(self.multiply(at + "router", mixed), -LOGIT_LIMIT, LOGIT_LIMIT)
        preference = self.vector(at + "router.preference") if config["sigmoid_router"] else None
        groups = config.get("expert_groups", 1), config.get("chosen_groups", 1)
        chosen, shares = route(logits, config["num_experts_per_tok"], preference, *groups)
        outliers = config["expert_outliers"]
        inputs = quantize(n, outliers=outliers)
        for expert in np.unique(chosen):
            rows, ranks = np.nonzero(chosen == expert)
            outputs = self.expert(f"{at}experts.{expert}", inputs[rows], outliers)
            total[rows] += rs(outputs * shares[rows, ranks, None], 15)
        return total

    def feed(self, tokens: list[int]) -> Vector:
        """Each token's hidden state after the last layer."""
        m, e = self.tensors["embedding.weight"][tokens], self.tensors["embedding.exponent"][tokens]
        for layer in range(self.config["num_hidden_layers"]):
            x = expand(m, e)
            x += self.attention(layer, x)
            m, e = compact(x + self.experts(layer, x))
        self.length += len(tokens)
        self.checksum = xxhash.xxh3_64_intdigest(m[-1].astype("<i2").tobytes() + e[-1].astype("u1").tobytes())
        return expand(m, e)

    def logits(self, x: Vector) -> Vector:
        return np.clip(self.multiply("head", quantize(self.norm("final_norm", x))), -LOGIT_LIMIT, LOGIT_LIMIT)
