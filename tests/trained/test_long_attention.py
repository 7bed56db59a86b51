"""A head that gives one token most of its attention, and spreads the rest very thinly."""

import json
import math

import numpy as np
import pytest
from harness import Cluster, moehub
from random_checkpoints import write_checkpoint
from spec_model import ImportedStream

SINK, FILLER, LAST, FOR_SINK, FOR_FILLERS = range(5)
FILLERS = 6000
# A filler's weight over the sink's: nothing in 15 bits.
SHARE = 2**-16.5
PROMPT = [SINK] + [FILLER] * FILLERS + [LAST]
BODY = {"prompt": PROMPT, "temperature": 0, "max_tokens": 1, "logprobs": 2, "return_token_ids": True}


def matrix(rows, entries):
    values = np.zeros((rows, 64), np.float32)
    for place, value in entries.items():
        values[place] = value
    return values


@pytest.fixture(scope="module", params=[3, 4])
def model(request, tmp_path_factory):
    folder, at = tmp_path_factory.mktemp("attention"), "model.layers.0."
    norms = ["model.norm", at + "input_layernorm", at + "post_attention_layernorm"]
    # A normalized embedding is 8 in its token's dimension. RoPE hardly turns dimension 31.
    tensors = dict.fromkeys(norms, np.ones(64, np.float32)) | {
        "model.embed_tokens": matrix(260, {(token, token): 1 for token in (SINK, FILLER, LAST)}),
        at + "self_attn.q_proj": matrix(64, {(31, LAST): 1}),
        at + "self_attn.k_proj": matrix(64, {(31, SINK): -math.log(SHARE) / 8}),
        at + "self_attn.v_proj": matrix(64, {(FOR_SINK, SINK): 1 / 8, (FOR_FILLERS, FILLER): 1 / 8}),
        at + "self_attn.o_proj": np.eye(64, dtype=np.float32),
        at + "block_sparse_moe.router.layer": matrix(1, {}),
        at + "block_sparse_moe.input_linear": np.zeros((1, 128, 64), np.float32),
        at + "block_sparse_moe.output_linear": np.zeros((1, 64, 64), np.float32),
        "lm_head": matrix(260, {(FOR_SINK, FOR_SINK): 1, (FOR_FILLERS, FOR_FILLERS): 24}),
    }
    shape = dict.fromkeys(
        ["num_hidden_layers", "num_local_experts", "num_experts_per_tok", "num_attention_heads"], 1
    )
    shape |= dict.fromkeys(["embedding_multiplier", "residual_multiplier", "logits_scaling"], 1)
    shape |= {"hidden_size": 64, "vocab_size": 260, "max_position_embeddings": 8192, "rope_theta": 1e9}
    shape |= {"attention_multiplier": 0.125, "tie_word_embeddings": False}
    tensors = {name + ".weight": values for name, values in tensors.items()}
    write_checkpoint(folder / "checkpoint", "granitemoe", "F32", 1, tensors, **shape)
    moehub("import", folder / "checkpoint", "--out", folder / "model", "--arithmetic", request.param)
    return folder / "model"


@pytest.fixture(scope="module")
def answer(model):
    return json.loads(moehub("reference", "--model", model, "--checksums", input=json.dumps(BODY)).stdout)


def test_the_logits_are_near_those_of_the_exact_softmax(answer):
    sink, fillers = 1 / (1 + FILLERS * SHARE), FILLERS * SHARE / (1 + FILLERS * SHARE)
    exact_gap = (24 * fillers - sink) * 8 / math.sqrt(1 + sink**2 + fillers**2)
    assert answer["token_ids"] == [FOR_FILLERS]
    first, second = answer["logprobs"]["top_logprobs"][0].values()
    # Keys have 8 bits, which is several percent of a weight that far below the sink's.
    assert first - second == pytest.approx(exact_gap, abs=1)


@pytest.mark.parametrize("model", [3], indirect=True)
def test_the_documented_arithmetic_gives_the_same_bits(model, answer):
    stream = ImportedStream(model)
    stream.feed(SINK)
    stream.feed(FILLER)
    # A filler's key is 0 at any position, so all have one cache row.
    stream.rows[0, 0] += stream.rows[0, 0][1:] * (FILLERS - 1)
    stream.length += FILLERS - 1
    stream.feed(LAST)
    assert f"{stream.checksum:016x}" == answer["checksums"][0]


@pytest.mark.parametrize("isa", ["portable", ""])
def test_a_cluster_gives_the_same_scores(model, answer, tmp_path, isa):
    with Cluster(tmp_path, model=model, workers=2, coordinators=1, env={"MOEHUB_ISA": isa}) as cluster:
        choice = cluster.coordinators[0].post("/v1/completions", BODY).json()["choices"][0]
    assert choice["logprobs"] == answer["logprobs"]
