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


@pytest.mark.xfail(reason="a mended grammar allows other tokens", raises=AssertionError, strict=True)
def test_an_answer_with_a_schema_is_that_of_0_12_0(model):
    schema = {"name": "a", "schema": {"type": "string", "format": "hostname"}}
    body = {
        "prompt": "Hello",
        "seed": 1,
        "max_tokens": 8,
        "response_format": {"type": "json_schema", "json_schema": schema},
    }
    answer = json.loads(moehub("reference", "--model", model, input=json.dumps(body), check=False).stdout)
    assert answer["token_ids"] == [264, 354, 1352, 1121, 1263, 1330, 755, 109]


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
