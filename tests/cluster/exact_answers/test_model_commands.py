"""`moehub synth` and `moehub reference`."""

import json

import numpy as np
import pytest
from harness import completion, moehub
from safetensors.numpy import load_file

REQUESTS = "".join(json.dumps(completion(seed, max_tokens=8)) + "\n" for seed in range(3))


@pytest.fixture
def model(tmp_path):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    return tmp_path / "model"


def answers(model):
    return moehub("reference", "--model", model, input=REQUESTS).stdout.splitlines()


def test_the_safetensors_library_reads_the_weights(model):
    head = load_file(model / "head.safetensors")["head.weight"]
    assert (head.shape, head.dtype) == ((4096, 32), np.int8)


def test_answers_follow_the_seed_but_not_whether_weights_are_written(model, tmp_path):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "bare", "--no-weights")
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "other", "--seed", 1)
    assert len(set(answers(model))) == 3
    assert answers(model) == answers(tmp_path / "bare") != answers(tmp_path / "other")


FLAG_AND_CHOICE = {"a": {"type": "boolean"}, "b": {"enum": [1, "x"]}}


@pytest.mark.parametrize(
    ("schema", "tokens"),
    [
        ({"type": "string", "format": "hostname"}, [264, 354, 1352, 1121, 1263, 1330, 800, 812]),
        ({"type": "string", "format": "uri"}, [264, 354, 1350, 698, 1429, 1197, 713, 424]),
        ({"type": "number", "minimum": 0, "maximum": 5}, [56, 104, 48, 57, 58, 2]),
        ({"type": "string", "pattern": r"^[a-f]{3}-\d+$"}, [264, 104, 1424, 48, 308, 296, 302, 57]),
        (
            {"type": "object", "properties": FLAG_AND_CHOICE, "required": ["a", "b"]},
            [442, 13, 260, 37, 390, 264, 312, 35],
        ),
    ],
)
def test_an_answer_with_a_schema_is_that_of_0_13_1(model, schema, tokens):
    """A release that changes one of these must say so in its changelog."""
    form = {"type": "json_schema", "json_schema": {"name": "a", "schema": schema}}
    body = {"prompt": "Hello", "seed": 1, "max_tokens": 8, "response_format": form}
    answer = json.loads(moehub("reference", "--model", model, input=json.dumps(body)).stdout)
    assert answer["token_ids"] == tokens


def test_a_flipped_byte_is_named_and_synth_repairs_it(model):
    expected = answers(model)
    damaged = model / "layer-005-experts-000.safetensors"
    contents = bytearray(damaged.read_bytes())
    contents[-1] ^= 1
    damaged.write_bytes(contents)
    refused = moehub("reference", "--model", model, input=REQUESTS, check=False)
    assert (refused.returncode, refused.stdout) == (1, "")
    assert str(damaged) in refused.stderr
    moehub("synth", "--preset", "tiny", "--out", model)
    assert answers(model) == expected


def test_a_bad_line_is_named(model):
    refused = moehub("reference", "--model", model, input=REQUESTS + '{"prompt": "a", "n": 2}', check=False)
    assert refused.returncode == 1
    assert "line 4: `n`" in refused.stderr
    assert refused.stdout.splitlines() == answers(model)
