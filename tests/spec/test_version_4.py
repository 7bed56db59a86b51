"""Version 4 of the arithmetic against the real numbers that it stands for, and the binary against it."""

import json
import shutil
from fractions import Fraction
from math import floor

import numpy as np
import pytest
from harness import Cluster, completion, moehub
from spec_model import sample
from spec_synthetic_4 import SyntheticTensors
from spec_version_4 import (
    LIMIT,
    Quantized,
    Sequence,
    attend,
    distances,
    four_bit_sums,
    mix,
    norm,
    quantize,
    rotate,
    route,
    sigmoid,
)

KNOWN_CHECKSUM = "419c62d143a8a24d"
WIDTHS = [64, 192, 768, 1408, 2560, 2880, 4096, 10944, 12288, 14336, 18432, 32704, 32768]


@pytest.fixture
def dice():
    return np.random.default_rng(1)


def real(x):
    return x.q * x.a * 2.0**x.e


def error(ours, exact):
    return np.linalg.norm(ours - exact) / np.linalg.norm(exact)


@pytest.mark.parametrize("width", WIDTHS)
def test_mixing_keeps_products_and_spreads_an_outlier(dice, width):
    a, b = dice.integers(-1000, 1000, (2, width))
    growth = 2 ** len(distances(width))
    assert mix(a) @ mix(b) == growth * (a @ b)
    lone = np.arange(width) == dice.integers(width, size=(20, 1))
    assert np.abs(mix(lone.astype(int))).max() <= 2
    assert growth >= min(width, (width & -width) ** 2)


@pytest.mark.parametrize("width", WIDTHS)
@pytest.mark.parametrize("level", [3000, LIMIT // 6])
def test_a_mixed_row_is_within_a_percent_and_a_half(dice, width, level):
    x = (dice.normal(1, 1, (4, width)) * level).astype(int)
    quantized = quantize(x)
    assert np.abs(quantized.q).max(1).tolist() == pytest.approx([120] * 4, abs=7)
    assert error(real(quantized), mix(x)) < 0.015


def test_outliers_leave_the_other_values_as_fine_as_they_were(dice):
    x = (dice.normal(size=(8, 2880)) * 2**14).astype(int)
    x[:, :20] *= 100
    quantized = quantize(x, outliers=23)
    assert ((np.abs(quantized.q) > 127).sum(1) <= 23).all()
    assert error(real(quantized)[:, 20:], x[:, 20:]) < 0.01
    x[:, 0] = -LIMIT
    assert np.abs(quantize(x, outliers=23).q).max() <= 32000


def test_four_bit_weights_are_added_up_exactly_however_far_their_factors_span(dice):
    codes = dice.integers(-12, 13, 16).tolist()
    nibbles = dice.integers(256, size=(40, 96), dtype=np.uint8)
    factors = dice.integers(16, 17 + 3 * np.arange(40)[:, None].clip(0, 37), (40, 6))
    factors[:, 0] = dice.integers(-10, 11, 40)
    q = dice.integers(-32000, 32000, (1, 192))
    for row, ours in enumerate(four_bit_sums(q, nibbles, factors, codes)[0]):
        weights = [codes[byte >> shift & 15] for byte in nibbles[row].tolist() for shift in (0, 4)]
        times = [f if f < 16 else Fraction(1, 2 ** (f - 15)) for f in factors[row].tolist()]
        assert ours == floor(sum(weights[i] * times[i // 32] * int(q[0, i]) for i in range(192)))


@pytest.mark.parametrize("level", [30, 2**14, 2**28])
def test_norm(dice, level):
    x, gains = (dice.normal(size=2880) * level).astype(int), dice.integers(-(2**16), 2**16, 2880)
    assert error(norm(x, gains, 10), x / np.sqrt(np.mean(x**2.0) + 10) * gains) < 0.001


def test_rotation_at_the_last_position(dice):
    x, turns = dice.integers(-(2**20), 2**20, (1, 128)), dice.integers(2**30, size=64) >> np.arange(64) // 2
    exact = x.astype(float).view(complex) * np.exp(2j * np.pi * 131071 * turns / 2**32)
    assert error(rotate(x, np.array([131071]), turns.tolist()), exact.view(float)) < 0.0001


@pytest.mark.parametrize("key_bits", [8, 12])
@pytest.mark.parametrize("count", [1, 300, 131072])
@pytest.mark.parametrize("sink", [-LIMIT, 3000])
def test_attention_keeps_what_is_spread_thinly(dice, key_bits, count, sink):
    q, k = ((dice.normal(size=(rows, 64)) * 2**13).astype(int) for rows in (1, count))
    v = (dice.normal(1, 1, (count, 64)) * 2**18).astype(int)
    # As in trained models, the first position is by far the strongest, and its value is tiny.
    k[0], v[0] = q[0] * 1.3, v[0] // 100
    q, k, v = quantize(q, 2 ** (key_bits - 1) - 1), quantize(k, 2 ** (key_bits - 1) - 1), quantize(v)
    weights = 2 ** (real(k) @ real(q)[0] / 64 / 2**28)
    exact = weights @ real(v) / (weights.sum() + 2 ** (sink / 256))
    assert error(attend(q, k, v, np.array([0]), np.array([count - 1]), sink, key_bits)[0], exact) < 0.006


@pytest.mark.parametrize("key_bits", [8, 12])
@pytest.mark.parametrize("sign", [1, -1])
def test_the_largest_attention_stays_within_its_bounds(key_bits, sign):
    def rows(count, value):
        return Quantized(np.full((count, 128), value), np.full((count, 1), 15), np.full((count, 1), 26))

    limit, count = 2 ** (key_bits - 1) - 1, 131072
    keys, values, ends = rows(count, sign * limit), rows(count, 127), np.array([[0], [count - 1]])
    assert (attend(rows(1, limit), keys, values, *ends, -LIMIT, key_bits) == LIMIT).all()


def test_sigmoid_routing(dice):
    logits = np.arange(-10 * 1024, 10 * 1024)
    assert sigmoid(logits) / 2**24 == pytest.approx(1 / (1 + np.exp(-logits / 1024)), rel=0.004)
    chosen, shares = route(np.array([[-512000, 0, -512000, 1024]]), 2, np.array([2**25, 0, 2**25, 0]))
    assert (chosen.tolist(), shares.tolist()) == ([[0, 2]], [[2**14, 2**14]])


def synthetic_folder(path, **changes):
    """`medium` with 4-bit experts."""
    folder = path / "model"
    moehub("synth", "--preset", "medium", "--expert-bits", 4, "--no-weights", "--out", folder)
    config = json.loads((folder / "config.json").read_text()) | changes
    (folder / "config.json").write_text(json.dumps(config))
    return folder, config


SMALLER = {"num_hidden_layers": 3, "num_experts": 5, "hidden_size": 192, "seed": 9}
EVERY_SWITCH = SMALLER | {
    "dense_layers": 1,
    "dense_intermediate_size": 320,
    "shared_intermediate_size": 64,
    "qk_norm": True,
    "sigmoid_router": True,
    "key_bits": 12,
    "gate_limit": 20000,
    "up_limit": 25000,
    "up_offset": 5000,
    "sliding_window": 4,
}


@pytest.mark.parametrize(
    "changes",
    [
        EVERY_SWITCH,
        SMALLER | {"expert_outliers": 0, "shared_intermediate_size": 0},
        SMALLER | {"expert_bits": 8, "expert_codes": []},
        SMALLER | {"expert_bits": 8, "expert_codes": [], "expert_outliers": 0},
    ],
)
def test_the_documented_arithmetic_gives_the_reference_tokens(tmp_path, changes):
    folder, config = synthetic_folder(tmp_path, **changes)
    body = completion(3, 20, max_tokens=8)
    answer = json.loads(moehub("reference", "--model", folder, "--checksums", input=json.dumps(body)).stdout)

    sequence, tokens = Sequence(config, SyntheticTensors(config)), []
    for _ in range(8):
        logits = sequence.logits(sequence.feed(tokens[-1:] or body["prompt"])[-1:])[0]
        assert answer["checksums"][len(tokens)] == f"{sequence.checksum:016x}"
        tokens.append(sample(logits, sequence.length, body["seed"], 52429, 62259, 0))
    assert answer["token_ids"] == tokens


def test_the_documented_known_answer(tmp_path):
    folder, config = synthetic_folder(tmp_path)
    body = {"prompt": [1, 2, 3, 4, 5], "seed": 1, "temperature": 0.8, "top_p": 0.95, "max_tokens": 6}
    answer = json.loads(moehub("reference", "--model", folder, "--checksums", input=json.dumps(body)).stdout)
    sequence = Sequence(config, SyntheticTensors(config))
    sequence.feed(body["prompt"])
    assert answer["checksums"][0] == f"{sequence.checksum:016x}" == KNOWN_CHECKSUM
    assert answer["token_ids"] == [2035, 1577, 2451, 631, 225, 1735]


def test_a_written_folder_keeps_its_fingerprint_and_answer(tmp_path):
    done = moehub("synth", "--preset", "medium", "--expert-bits", 4, "--out", tmp_path / "model")
    assert done.stdout.split()[-1] == "d33aed8a04aa3f76"
    body = json.dumps({"prompt": [1, 2, 3, 4, 5], "max_tokens": 1})
    answer = moehub("reference", "--model", tmp_path / "model", "--checksums", input=body).stdout
    shutil.rmtree(tmp_path / "model")
    assert KNOWN_CHECKSUM in answer


def test_a_cluster_serves_4_bit_experts_while_nodes_die(tmp_path):
    folder, _ = synthetic_folder(tmp_path, num_hidden_layers=8)
    bodies = [completion(seed, prompt_tokens=150, max_tokens=40) for seed in range(3)]
    with Cluster(tmp_path, model=folder, rtt_ms=5) as cluster:
        streams = [cluster.coordinators[0].stream(body).read(3) for body in bodies]
        cluster.workers[0].kill()
        cluster.coordinators[0].kill()
        expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
        assert [cluster.finish(stream) for stream in streams] == expected


@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("latent_attention", True),
        ("rope_turns", [1, 2]),
        ("rope_turns", [2**32] * 32),
        ("expert_codes", [16] * 16),
        ("expert_codes", []),
        ("expert_bits", 6),
        ("expert_outliers", 65),
        ("key_bits", 16),
        ("dense_layers", 48),
        ("up_offset", LIMIT + 1),
        ("hidden_size", 32832),
    ],
)
def test_a_configuration_outside_the_specification_is_refused_by_name(tmp_path, key, value):
    folder, _ = synthetic_folder(tmp_path, **{key: value})
    done = moehub("reference", "--model", folder, input="", check=False)
    assert done.returncode == 1
    assert key in done.stderr


def test_a_preset_that_is_too_narrow_is_refused(tmp_path):
    done = moehub("synth", "--preset", "tiny", "--expert-bits", 4, "--out", tmp_path / "model", check=False)
    assert "tiny cannot have 4-bit experts, as medium and full can" in done.stderr
