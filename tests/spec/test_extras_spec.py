"""The reference against a second implementation of docs/using/sampling.md."""

import json
from collections import Counter

import numpy as np
from harness import completion, moehub
from spec_model import Shape, Stream, exp2n, random, rs, softmax_weights

EXTRAS = {"repetition_penalty": 1.3, "presence_penalty": -1.5, "frequency_penalty": 0.4, "min_p": 0.02}
BIASES = {11: 9.5, 12: 9.25, 13: -100}


def fixed(number):
    return round(number * 65536)


def steer(logits, prompt, answer):
    x = logits.copy()
    for token, bias in BIASES.items():
        x[token] += rs(fixed(bias), 6)
    repetition = fixed(EXTRAS["repetition_penalty"])
    for token in set(prompt + answer):
        x[token] = x[token] * 2**16 // repetition if x[token] > 0 else (x[token] * repetition) >> 16
    for token, n in Counter(answer).items():
        x[token] -= rs(fixed(EXTRAS["presence_penalty"]) + n * fixed(EXTRAS["frequency_penalty"]), 6)
    return x


def sample(logits, position, seed):
    ranked = np.argsort(-logits, kind="stable")
    weights = softmax_weights(logits, fixed(0.8))
    sums = weights[ranked].cumsum()
    kept = np.sort(ranked[: np.searchsorted(sums, (sums[-1] * fixed(0.95) + 65535) >> 16) + 1])
    kept = kept[weights[kept] >= (fixed(EXTRAS["min_p"]) * weights.max() + 65535) >> 16]
    sums = weights[kept].cumsum()
    point = (int(random(int(random(seed, 0)[0]), position)[0]) * int(sums[-1])) >> 64
    return int(kept[np.searchsorted(sums, point, side="right")])


COARSE = np.array([exp2n((256 * n * 94548) >> 10) for n in range(84)])
FINE = np.array([exp2n((n * 94548) >> 10) for n in range(256)])


def logprobs(logits):
    d = logits.max() - logits
    near = d[d < 21504]
    total = int(((COARSE[near // 256] * FINE[near % 256]) >> 30).sum())
    log = total.bit_length() - 31
    m = total >> log
    for _ in range(20):
        m = (m * m) >> 30
        log, m = 2 * log + (m >> 31), m >> (m >> 31)
    return (-64 * d - rs(log * 45426, 20)) / 65536


def test_the_documented_extras_give_the_reference_tokens_and_scores(tmp_path):
    body = completion(3, 8, max_tokens=40) | EXTRAS | {"logit_bias": BIASES, "logprobs": 1, "echo": True}
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    line = json.loads(moehub("reference", "--model", tmp_path / "model", input=json.dumps(body)).stdout)

    stream, prompt = Stream(Shape(8, 16, 2, 32, 32, 2, 1, 16)), body["prompt"]
    text, scores, best = list(prompt), [], []
    for position in range(1, len(prompt) + 40):
        stream.feed(text[position - 1])
        logits = stream.logits()
        if position == len(text):
            text.append(sample(steer(logits, prompt, text[len(prompt) :]), position, body["seed"]))
        scores.append(logprobs(logits)[text[position]])
        best.append(logprobs(logits).max())
    assert line["token_ids"] == text[len(prompt) :]
    assert line["token_ids"].count(11) > 2, "the penalties had no repeats to act on"
    assert line["logprobs"]["token_logprobs"] == [None, *scores]
    assert [max(top.values()) for top in line["logprobs"]["top_logprobs"][1:]] == best
