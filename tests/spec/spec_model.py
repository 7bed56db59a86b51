"""docs/reference/model.md in NumPy, section by section. It shares no code with the C++."""

import json
from dataclasses import dataclass
from functools import cache
from math import isqrt
from pathlib import Path
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray
from safetensors.numpy import load_file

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
    wide: bool = False
    shared_expert: bool = True
    head_norms: bool = False
    rope_base: int = 65536
    epsilon: int = 256
    dithers: bool = False


def rs(a: Any, n: int) -> Any:
    return (a + (1 << n >> 1)) >> n


def clog(a: int) -> int:
    return (a - 1).bit_length()


def bits(a: Vector) -> int:
    return int(np.abs(a).max()).bit_length()


def sat(a: Vector, wide: bool) -> Vector:
    limit = 32000 * 2**14 if wide else 32000
    return np.clip(a, -limit, limit)


def shift(a: Vector, n: Any, limit: int) -> Vector:
    left = np.clip(1 - n, 0, 30)
    bound = (2 * limit) >> left
    return np.asarray(rs(np.clip(a >> np.clip(n - 1, 0, 31), -bound, bound) << left, 1))


def random(seed: int, indices: Any) -> NDArray[np.uint64]:
    z = np.uint64(seed) + (np.array(indices, np.uint64, ndmin=1) + 1) * np.uint64(0x9E3779B97F4A7C15)
    z = (z ^ (z >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    z = (z ^ (z >> 27)) * np.uint64(0x94D049BB133111EB)
    return z ^ (z >> 31)


def scale_bits(inputs: int) -> int:
    return 13 + (clog(inputs) + 1) // 2


@cache
def exp2n(p: int, f: int = 16) -> int:
    result, root = 2**30, 2**29
    for bit in range(f - 1, -1, -1):
        root = isqrt(root * 2**30)
        if p >> bit & 1:
            result = (result * root) >> 30
    return result >> (p >> f)


def log2(a: int, f: int) -> int:
    result = a.bit_length() - 1
    rest = (a << 30) >> result
    for _ in range(f):
        rest = (rest * rest) >> 30
        result, rest = 2 * result + (rest >> 31), rest >> (rest >> 31)
    return result


COARSE = np.array([rs(exp2n(4096 * i) * 32767, 30) for i in range(16)])
FINE = np.array([rs(exp2n(256 * i) * 32767, 30) for i in range(16)])
EIGHTHS = rs(2**25 // COARSE[::2], 1)
SIGMOID = np.array([2**45 // (2**30 + exp2n(23637 * i)) for i in range(33)])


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


def fine(n: Any) -> Any:
    return (COARSE[(n >> 4) % 16] * FINE[n % 16]) >> (n >> 8)


def weight(n: Any) -> Any:
    return fine(n) >> 8


@cache
def hadamard(size: int) -> Vector:
    return np.array([[(-1) ** (i & j).bit_count() for j in range(size)] for i in range(size)])


def quantize(block: Vector, wide: bool, mixed: bool = False) -> tuple[Vector, int]:
    if not wide:
        e = max(bits(block) - 7, 0)
        return np.minimum(rs(block, e), 127), e
    cut = 0 if mixed else max(bits(block) - 23, 0)
    y = block if mixed else hadamard(len(block)) @ (block >> cut)
    o = max(bits(y) - 8, 0)
    e = 8 * o + int((((np.abs(y).max() >> o) + 1) * COARSE[::2] > 128 * 32767).sum())
    return np.clip(rs(((y << 7) >> (e // 8)) * COARSE[2 * (e % 8)], 22), -127, 127), e + 8 * cut


def norm(x: Vector, gains: Vector, shape: Shape) -> Vector:
    mean = sum(value * value for value in x.tolist()) // len(x) + shape.epsilon
    k = (mean.bit_length() - 9) // 2
    before = max(k - 7, 0)
    factor = isqrt(2**32 // (mean >> 2 * k))
    value_bits, gain_bits = (14, 8) if shape.wide else (10, 12)
    return np.asarray(rs((((x >> before) * factor) >> (16 - value_bits + k - before)) * gains, gain_bits))


def rotate(x: Vector, position: int, is_query: bool, shape: Shape) -> Vector:
    y = np.zeros_like(x)
    frequency_bits = 24 if shape.wide else 16
    octaves = log2(shape.rope_base, frequency_bits)
    for j in range(len(x) // 2):
        turns = (683565276 * exp2n(octaves * j // (len(x) // 2), frequency_bits)) >> 30
        step = (position * turns % 2**32) >> 20
        c, s = sine(step + 1024), sine(step)
        if is_query:
            f = 94548 * 2**15 // isqrt(len(x) * 2**32)
            c, s = rs(c * f, 15), rs(s * f, 15)
        y[2 * j] = rs(x[2 * j] * c - x[2 * j + 1] * s, 14)
        y[2 * j + 1] = rs(x[2 * j + 1] * c + x[2 * j] * s, 14)
    return sat(y, shape.wide)


def attend(
    query: Vector, rows: list[tuple[Vector, int, Vector, int]], wide: bool, dither: Vector | None
) -> Vector:
    q, eq = quantize(query, wide)
    k, ek, v, ev = map(np.array, zip(*rows, strict=True))
    if not wide:
        score = ((k @ q) >> (16 - eq - ek)) + 16 * ev
        d = score.max() - score
        w = COARSE[d % 16] >> (d // 16)
        return np.asarray(rs((w @ v) * (2**54 // int((w << (8 - ev)).sum())), 46))
    score = ((k @ q) * EIGHTHS[(eq + ek) % 8]) >> np.clip(29 + clog(len(q)) - (eq + ek) // 8, 3, 31)
    folded = score + 32 * ev
    w = rs(weight(folded.max() - folded), 7)
    total = int(weight(score.max() - score).sum())
    if dither is not None:
        w = (fine(folded.max() - folded) + dither) >> 15
        total = int(((fine(score.max() - score) + (dither >> 7)) >> 8).sum())
    gap = int(folded.max() - score.max())
    o, cut = (gap + 255) >> 8, max(total.bit_length() - 23, 0)
    return sat(rs((w @ v) * (int(weight(256 * o - gap)) * 2**22 // (total >> cut)), 37 + cut - o), wide)


def swiglu(gate: Vector, up: Vector, wide: bool) -> Vector:
    b = 13 if wide else 9
    a = np.minimum(np.abs(gate), 16 * 2**b - 1)
    n, part = 2 * (a >> b), a % 2**b
    rise = SIGMOID[n + 2] - SIGMOID[n]
    if wide:
        rise += ((SIGMOID[n + 1] - (SIGMOID[n] + SIGMOID[n + 2]) // 2) * (2**b - part)) >> (b - 2)
    s = np.where(wide & (a < np.abs(gate)), 32768, SIGMOID[n] + ((rise * part) >> b))
    h = rs(rs(gate * np.where(gate < 0, 32768 - s, s), 15) * up, b + 1)
    return sat(h, wide) if wide else np.asarray(h)


def softmax_weights(logits: Vector, temperature: int) -> Vector:
    n = ((logits.max() - logits) * (94548 * 2**14 // temperature)) >> 16
    return np.asarray(weight(n))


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
        wide, kind = self.shape.wide, name.split(".")[-1]
        starts = range(0, len(x), 64)
        blocks = [quantize(x[start : start + 64], wide, kind == "attention_output") for start in starts]
        dots = [(weights[:, start : start + 64] @ q, e) for start, (q, e) in zip(starts, blocks, strict=True)]
        top, room = max(e for _, e in blocks), clog(len(blocks))
        if not wide:
            total = sum(dot >> (top - e) for dot, e in dots)
            return sat(rs((total >> room) * scales, max(scale_bits(len(x)) - room - top, 0)), wide)
        top //= 8
        total = sum((dot * EIGHTHS[e % 8]) >> min(top - e // 8 + room, 31) for dot, e in dots)
        more, limit = (4, 512000) if kind in ("router", "head") else (0, 32000 * 2**14)
        return shift((total >> 7) * (scales % 256), scales // 256 + 2 - room - top + more, limit)

    def expert(self, name: str, x: Vector) -> Vector:
        gate, up = self.linear(name + ".gate_up", 2 * self.shape.expert_width, x).reshape(2, -1)
        return self.linear(name + ".down", len(x), swiglu(gate, up, self.shape.wide))

    def attention(self, layer: int, x: Vector) -> Vector:
        shape = self.shape
        q, g, d = shape.query_heads, shape.kv_heads, shape.head_size
        heads = self.linear(f"layers.{layer}.qkv", (q + 2 * g) * d, x).reshape(-1, d)
        for h in range(q + g):
            if shape.head_norms:
                heads[h] = norm(heads[h], self.gains(f"layers.{layer}.head_norms")[int(h >= q)], shape)
            heads[h] = rotate(heads[h], self.length, h < q, shape)
        for kv in range(g):
            row = (*quantize(heads[q + kv], shape.wide), *quantize(heads[q + g + kv], shape.wide))
            self.rows.setdefault((layer, kv), []).append(row)
        first = 0 if (layer + 1) % shape.full_attention_period == 0 else -shape.window
        positions = np.arange(self.length + 1)[first:]
        dither = 20251 * positions % 2**15 if shape.dithers and len(positions) > 4096 else None
        outputs = [
            attend(heads[h], self.rows[layer, h // (q // g)][first:], shape.wide, dither) for h in range(q)
        ]
        return self.linear(f"layers.{layer}.attention_output", len(x), np.concatenate(outputs))

    def embed(self, token: int) -> Vector:
        weights, scales = self.matrix("embedding", self.shape.vocabulary, self.shape.hidden)
        row, scale = weights[token].astype(np.int64), scales[token]
        if not self.shape.wide:
            return np.asarray(rs(row * scale, 5))
        mixed = (row.reshape(-1, 64) @ hadamard(64)).ravel()
        return shift(mixed * (scale % 256), scale // 256 - 14, 32000 * 2**14)

    def compact(self, x: Vector) -> Vector:
        e = min(max(bits(x) - 15, 0), 14 if self.shape.wide else 8)
        m = np.clip(rs(x, e), -32768, 32767)
        self.checksum = xxhash.xxh3_64_intdigest(np.append(m, e).astype("<i2").tobytes())
        return np.asarray(m << e)

    def feed(self, token: int) -> None:
        x = self.compact(self.embed(token))
        for layer in range(self.shape.layers):
            x += self.attention(layer, norm(x, self.gains(f"layers.{layer}.attention_norm"), self.shape))
            n = norm(x, self.gains(f"layers.{layer}.expert_norm"), self.shape)
            if self.shape.shared_expert:
                x += self.expert(f"layers.{layer}.shared", n)
            logits = self.linear(f"layers.{layer}.router", self.shape.experts, n)
            chosen = np.argsort(-logits, kind="stable")[: self.shape.experts_per_token]
            u = softmax_weights(logits[chosen], 65536)
            for expert, share in zip(chosen, u * 2**15 // u.sum(), strict=True):
                x += rs(self.expert(f"layers.{layer}.experts.{expert}", n) * share, 15)
            x = self.compact(x)
        self.x = x
        self.length += 1

    def logits(self) -> Vector:
        return self.linear("head", self.shape.vocabulary, norm(self.x, self.gains("final_norm"), self.shape))

    def generate(self, count: int, seed: int, temperature: int, top_p: int, top_k: int = 0) -> list[int]:
        tokens = []
        for _ in range(count):
            tokens.append(sample(self.logits(), self.length, seed, temperature, top_p, top_k))
            self.feed(tokens[-1])
        return tokens


class ImportedStream(Stream):
    """One sequence on the weights of a folder from `moehub import`."""

    def __init__(self, folder: Path) -> None:
        config = json.loads((folder / "config.json").read_text())
        keys = [
            "num_hidden_layers",
            "num_experts",
            "num_experts_per_tok",
            "hidden_size",
            "moe_intermediate_size",
        ]
        keys += ["num_attention_heads", "num_key_value_heads", "head_dim", "vocab_size", "sliding_window"]
        super().__init__(
            Shape(
                *(config[key] for key in [*keys, "full_attention_interval"]),
                wide=True,
                shared_expert=config["shared_expert"],
                head_norms=config["qk_norm"],
                rope_base=config["rope_theta"],
                epsilon=config["rms_norm_eps_units"],
                dithers=config["arithmetic_version"] == 3,
            )
        )
        self.tensors = {
            name: values for path in folder.glob("*.safetensors") for name, values in load_file(path).items()
        }

    def gains(self, name: str) -> Vector:
        return self.tensors[name + ".gain"].astype(np.int64)

    def make_matrix(self, name: str, outputs: int, inputs: int) -> tuple[NDArray[np.int8], Vector]:
        return self.tensors[name + ".weight"], self.tensors[name + ".scale"].astype(np.int64)
