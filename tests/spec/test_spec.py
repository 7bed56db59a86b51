"""The binary against a second implementation of docs/reference/model.md."""

import json

import pytest
from harness import completion, moehub
from spec_model import Shape, Stream


@pytest.mark.parametrize(
    ("preset", "shape", "prompt_tokens"),
    [
        ("tiny", Shape(8, 16, 2, 32, 32, 2, 1, 16, seed=9), 140),
        ("fernhollow", Shape(48, 128, 4, 64, 32, 4, 1, 16, seed=9), 5),
    ],
)
@pytest.mark.parametrize("top_k", [0, 5])
def test_the_documented_arithmetic_gives_the_reference_tokens(tmp_path, preset, shape, prompt_tokens, top_k):
    body = completion(3, prompt_tokens, max_tokens=12) | ({"top_k": top_k} if top_k else {})
    moehub("synth", "--preset", preset, "--seed", shape.seed, "--out", tmp_path / "model")
    answer = json.loads(moehub("reference", "--model", tmp_path / "model", input=json.dumps(body)).stdout)

    stream = Stream(shape)
    for token in body["prompt"]:
        stream.feed(token)
    assert answer["token_ids"] == stream.generate(12, body["seed"], 52429, 62259, top_k)


def test_the_documented_known_answer_with_several_blocks_a_row():
    stream = Stream(Shape(48, 128, 4, 256, 128, 4, 1, 64))
    for token in range(1, 6):
        stream.feed(token)
    assert stream.checksum == 0x60BC24FAE2302347
