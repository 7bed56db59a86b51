"""docs/model.md in NumPy, section by section. It shares no code with the C++."""

from dataclasses import dataclass
from functools import cache
from math import isqrt
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

Vector = NDArray[np.int64]


@dataclass(frozen=True)
class Shape:
    layers: int
    experts: int
    experts_per_token: int
    hidden: int
    expert_width: int
    query_heads: int
    kv_heads: int
    head_size: int
    vocabulary: int = 4096
    window: int = 128
    full_attention_period: int = 8
    seed: int = 0


def rs(a: Any, n: int) -> Any:
    return (a + (1 << n >> 1)) >> n


def clog(a: int) -> int:
    return (a - 1).bit_length()


def sat(a: Vector) -> Vector:
    return np.clip(a, -32000, 32000)


def random(seed: int, indices: Any) -> NDArray[np.uint64]:
    z = np.uint64(seed) + (np.array(indices, np.uint64, ndmin=1) + 1) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ (z >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> 27)) * np.uint64(0x94D049BB133111EB)
    return z ^ (z >> 31)


def scale_bits(inputs: int) -> int:
    return 13 + (clog(inputs) + 1) // 2


@cache
def exp2n(p: int) -> int:
    result, root = 2**30, 2**29
    for bit in range(15, -1, -1):
        root = isqrt(root * 2**30)
        if p >> bit & 1:
            result = (result * root) >> 30
    return result >> (p >> 16)


COARSE = np.array([rs(exp2n(4096 * i) * 32767, 30) for i in range(16)])
FINE = np.array([rs(exp2n(256 * i) * 32767, 30) for i in range(16)])
SIGMOID = np.array([2**45 // (2**30 + exp2n(47274 * i)) for i in range(17)])


@cache
def sine(i: int) -> int:
    if i >= 2048:
        return -sine(i - 2048)
    if i > 1024:
        return sine(2048 - i)
    x = 1686629713 * i // 1024
    square, series = (x * x) >> 30, 2**30
    for n in (10, 8, 6, 4, 2):
        series = 2**30 - ((series * square) >> 30) // (n * (n + 1))
    return int(rs(series * x, 46))


def quantize(block: Vector) -> tuple[Vector, int]:
    e = max(int(np.abs(block).max()).bit_length() - 7, 0)
    return np.minimum(rs(block, e), 127), e


def norm(x: Vector, gains: Vector) -> Vector:
    mean = int(x @ x) // len(x) + 256
    k = (mean.bit_length() - 9) // 2
    before = max(k - 7, 0)
    factor = isqrt(2**32 // (mean >> 2 * k))
    return np.asarray(rs((((x >> before) * factor) >> (6 + k - before)) * gains, 12))


def rotate(x: Vector, position: int, is_query: bool) -> Vector:
    y = np.zeros_like(x)
    for j in range(len(x) // 2):
        turns = (683565276 * exp2n(2**20 * j // (len(x) // 2))) >> 30
        step = (position * turns % 2**32) >> 20
        c, s = sine(step + 1024), sine(step)
        if is_query:
            f = 94548 * 2**15 // isqrt(len(x) * 2**32)
            c, s = rs(c * f, 15), rs(s * f, 15)
        y[2 * j] = rs(x[2 * j] * c - x[2 * j + 1] * s, 14)
        y[2 * j + 1] = rs(x[2 * j + 1] * c + x[2 * j] * s, 14)
    return sat(y)


def attend(query: Vector, rows: list[tuple[Vector, int, Vector, int]]) -> Vector:
    q, eq = quantize(query)
    k, ek, v, ev = map(np.array, zip(*rows, strict=True))
    score = ((k @ q) >> (16 - eq - ek)) + 16 * ev
    d = score.max() - score
    w = COARSE[d % 16] >> (d // 16)
    return np.asarray(rs((w @ v) * (2**54 // int((w << (8 - ev)).sum())), 46))


def softmax_weights(logits: Vector, temperature: int) -> Vector:
    n = ((logits.max() - logits) * (94548 * 2**14 // temperature)) >> 16
    return np.asarray((COARSE[(n >> 4) % 16] * FINE[n % 16]) >> (8 + (n >> 8)))


def sample(logits: Vector, position: int, seed: int, temperature: int, top_p: int, top_k: int) -> int:
    ranked = np.argsort(-logits, kind="stable")[: top_k or None]
    if temperature == 0:
        return int(ranked[0])
    weights = softmax_weights(logits, temperature)
    sums = weights[ranked].cumsum()
    kept = np.sort(ranked[: np.searchsorted(sums, (sums[-1] * top_p + 65535) >> 16) + 1])
    sums = weights[kept].cumsum()
    point = (int(random(int(random(seed, 0)[0]), position)[0]) * int(sums[-1])) >> 64
    return int(kept[np.searchsorted(sums, point, side="right")])


class Stream:
    """One sequence on synthetic weights."""

    def __init__(self, shape: Shape) -> None:
        self.shape = shape
        self.length = 0
        self.checksum = 0
        self.x = np.zeros(shape.hidden, np.int64)
        self.rows: dict[tuple[int, int], list[tuple[Vector, int, Vector, int]]] = {}
        self.matrix = cache(self.make_matrix)

    def draws(self, name: str, count: int) -> NDArray[np.uint64]:
        return random(xxhash.xxh3_64_intdigest(name.encode(), self.shape.seed), np.arange(count))

    def gains(self, name: str) -> Vector:
        return (3584 + self.draws(name + ".gain", self.shape.hidden) % 1025).astype(np.int64)

    def make_matrix(self, name: str, outputs: int, inputs: int) -> tuple[NDArray[np.int8], Vector]:
        halves = self.draws(name + ".weight", outputs * inputs // 4).view(np.int8).reshape(-1, 2, 8) & 127
        weights = (halves[:, 0] - 127 + halves[:, 1]).reshape(outputs, inputs)
        r = self.draws(name + ".scale", outputs)
        u = (875 + r % 251).astype(np.int64)
        kind = name.split(".")[-1]
        if kind == "embedding":
            return weights, u * 2**17 // 209000
        strength = {"attention_output": 3 * u // 10, "down": u // 2, "head": 3 * u}.get(kind, u)
        if kind == "qkv":
            strength[: self.shape.query_heads * self.shape.head_size] *= 2
        if kind == "router":
            sums = r.view(np.uint8).reshape(-1, 8).sum(axis=1).tolist()
            strength = np.array([(1000 * exp2n(131072 + 90 * (1020 - total))) >> 28 for total in sums])
        scales = strength * 2 ** (scale_bits(inputs) + 10) // (209000 * isqrt(inputs * 2**16))
        return weights, np.minimum(scales, 1023)

    def linear(self, name: str, outputs: int, x: Vector) -> Vector:
        weights, scales = self.matrix(name, outputs, len(x))
        blocks = {start: quantize(x[start : start + 64]) for start in range(0, len(x), 64)}
        top, room = max(e for _, e in blocks.values()), clog(len(blocks))
        total = sum((weights[:, start : start + 64] @ q) >> (top - e) for start, (q, e) in blocks.items())
        return sat(rs((total >> room) * scales, max(scale_bits(len(x)) - room - top, 0)))

    def expert(self, name: str, x: Vector) -> Vector:
        gate, up = self.linear(name + ".gate_up", 2 * self.shape.expert_width, x).reshape(2, -1)
        a = np.minimum(np.abs(gate), 8191)
        n = a >> 9
        s = SIGMOID[n] + (((SIGMOID[n + 1] - SIGMOID[n]) * (a % 512)) >> 9)
        s = np.where(gate < 0, 32768 - s, s)
        return self.linear(name + ".down", len(x), rs(rs(gate * s, 15) * up, 10))

    def attention(self, layer: int, x: Vector) -> Vector:
        q, g, d = self.shape.query_heads, self.shape.kv_heads, self.shape.head_size
        heads = self.linear(f"layers.{layer}.qkv", (q + 2 * g) * d, x).reshape(-1, d)
        for kv in range(g):
            row = (*quantize(rotate(heads[q + kv], self.length, False)), *quantize(heads[q + g + kv]))
            self.rows.setdefault((layer, kv), []).append(row)
        first = 0 if (layer + 1) % self.shape.full_attention_period == 0 else -self.shape.window
        outputs = [
            attend(rotate(heads[h], self.length, True), self.rows[layer, h // (q // g)][first:])
            for h in range(q)
        ]
        return self.linear(f"layers.{layer}.attention_output", len(x), np.concatenate(outputs))

    def feed(self, token: int) -> None:
        weights, scales = self.matrix("embedding", self.shape.vocabulary, self.shape.hidden)
        x = rs(weights[token].astype(np.int64) * scales[token], 5)
        for layer in range(self.shape.layers):
            x += self.attention(layer, norm(x, self.gains(f"layers.{layer}.attention_norm")))
            n = norm(x, self.gains(f"layers.{layer}.expert_norm"))
            x += self.expert(f"layers.{layer}.shared", n)
            logits = self.linear(f"layers.{layer}.router", self.shape.experts, n)
            chosen = np.argsort(-logits, kind="stable")[: self.shape.experts_per_token]
            u = softmax_weights(logits[chosen], 65536)
            for expert, share in zip(chosen, u * 2**15 // u.sum(), strict=True):
                x += rs(self.expert(f"layers.{layer}.experts.{expert}", n) * share, 15)
            e = min(max(int(np.abs(x).max()).bit_length() - 15, 0), 8)
            m = np.clip(rs(x, e), -32768, 32767)
            x = m << e
            self.checksum = xxhash.xxh3_64_intdigest(np.append(m, e).astype("<i2").tobytes())
        self.x = x
        self.length += 1

    def generate(self, count: int, seed: int, temperature: int, top_p: int, top_k: int = 0) -> list[int]:
        tokens = []
        for _ in range(count):
            logits = self.linear("head", self.shape.vocabulary, norm(self.x, self.gains("final_norm")))
            tokens.append(sample(logits, self.length, seed, temperature, top_p, top_k))
            self.feed(tokens[-1])
        return tokens
