"""`moehub import` on small random checkpoints, and the models that it makes."""

import json
import subprocess

import numpy as np
import pytest
from harness import MOEHUB, Cluster, completion, moehub
from random_checkpoints import CONFIGS, PROMPT, RECORDED, random_tensors, recorded_part, write_checkpoint
from safetensors import SafetensorError, safe_open
from spec_model import ImportedStream

FINGERPRINTS = {
    ("granitemoe", 3): "fa100e41653b61db",
    ("qwen3_moe", 3): "53147879ecf2dc05",
    ("granitemoe", 4): "9b416eec59689c0c",
    ("qwen3_moe", 4): "9711c0b72081b5c6",
}


@pytest.fixture(scope="module", params=FINGERPRINTS, ids=lambda case: f"{case[0]}-{case[1]}")
def model(request, tmp_path_factory):
    family, version = request.param
    folder = tmp_path_factory.mktemp("imported") / family
    checkpoint = write_checkpoint(folder.with_name("checkpoint"), family)
    done = moehub("import", checkpoint, "--out", folder, "--arithmetic", version)
    assert done.stdout.split()[-1] == FINGERPRINTS[request.param], (
        "an import must be the same on every machine"
    )
    return folder


def test_logits_are_close_to_those_of_float32_transformers(model):
    argv = [MOEHUB, "logits", "--model", model]
    output = subprocess.check_output(argv, input=" ".join(map(str, PROMPT)).encode())
    ours = recorded_part(np.frombuffer(output, np.int32).reshape(len(PROMPT), -1)) / 1024
    theirs = np.load(RECORDED)[model.name].astype(float)
    errors = np.linalg.norm(ours - theirs, axis=1) / np.linalg.norm(theirs, axis=1)
    # In float32, noise of 0.9% on the weights moves the Qwen checkpoint's logits by a median of 0.05,
    # and much more where a near tie between experts goes the other way.
    assert np.median(errors) < {"granitemoe": 0.02, "qwen3_moe": 0.06}[model.name]
    assert np.quantile(errors, 0.9) < 0.2


@pytest.mark.parametrize("model", [(family, 3) for family in CONFIGS], indirect=True)
def test_the_documented_arithmetic_gives_the_reference_bits(model):
    body = completion(3, max_tokens=6, top_k=50) | {"prompt": PROMPT[:20]}
    answer = json.loads(moehub("reference", "--model", model, "--checksums", input=json.dumps(body)).stdout)
    stream = ImportedStream(model)
    for token in body["prompt"]:
        stream.feed(token)
    assert f"{stream.checksum:016x}" == answer["checksums"][0]
    assert answer["token_ids"] == stream.generate(6, body["seed"], 52429, 62259, 50)


@pytest.mark.parametrize(("layout", "isa"), [("spans", "portable"), ("per-layer", "")])
def test_answers_equal_the_reference_while_nodes_die(model, tmp_path, layout, isa):
    bodies = [completion(seed, prompt_tokens=200, max_tokens=50) for seed in range(3)]
    with Cluster(tmp_path, model=model, layout=layout, rtt_ms=5, env={"MOEHUB_ISA": isa}) as cluster:
        streams = [cluster.coordinators[0].stream(body).read(3) for body in bodies]
        cluster.workers[0].kill()
        cluster.coordinators[0].kill()
        expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
        assert [cluster.finish(stream) for stream in streams] == expected


@pytest.mark.parametrize(("dtype", "shards"), [("F16", 1), ("F32", 5)])
def test_the_format_and_the_shards_change_nothing(tmp_path, dtype, shards):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "granitemoe", dtype, shards)
    assert FINGERPRINTS["granitemoe", 4] in moehub("import", checkpoint, "--out", tmp_path / "model").stdout


def test_the_end_tokens_of_both_files_count(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "granitemoe")
    (checkpoint / "generation_config.json").write_text('{"eos_token_id": [257, 256]}')
    moehub("import", checkpoint, "--out", tmp_path / "model")
    config = json.loads((tmp_path / "model/config.json").read_text())
    assert (config["eos_token_id"], config["other_eos_token_ids"]) == (256, [257])


def refusal(checkpoint, *options):
    done = moehub("import", checkpoint, "--out", checkpoint.with_name("model"), *options, check=False)
    assert done.returncode == 1
    assert not checkpoint.with_name("model").joinpath("manifest.json").exists()
    return done.stderr


@pytest.mark.parametrize(
    ("family", "key", "value"),
    [
        ("granitemoe", "model_type", "mixtral"),
        ("granitemoe", "hidden_act", "gelu"),
        ("granitemoe", "attention_bias", True),
        ("granitemoe", "rope_scaling", {"type": "dynamic", "factor": 4}),
        ("granitemoe", "rms_norm_eps", 1e-8),
        ("granitemoe", "head_dim", 96),
        ("granitemoe", "eos_token_id", 5000),
        ("granitemoe", "hidden_size", "large"),
        ("qwen3_moe", "quantization_config", {"quant_method": "fp8"}),
        ("qwen3_moe", "rope_parameters", {"rope_type": "linear", "factor": 2}),
        ("qwen3_moe", "norm_topk_prob", False),
        ("qwen3_moe", "use_sliding_window", True),
        ("qwen3_moe", "decoder_sparse_step", 2),
        ("qwen3_moe", "mlp_only_layers", [0]),
    ],
)
def test_a_setting_that_would_be_computed_wrongly_is_named(tmp_path, family, key, value):
    tensors = {"unread": np.zeros(1, np.float32)}
    assert key in refusal(write_checkpoint(tmp_path / "checkpoint", family, tensors=tensors, **{key: value}))


@pytest.mark.parametrize(
    ("name", "values", "complaint"),
    [
        ("model.norm.weight", None, "has no tensor model.norm.weight"),
        ("model.norm.weight", np.ones(64), "model.norm.weight is 64, but config.json makes it 128"),
        ("model.norm.weight", np.full(128, np.nan), "not finite"),
        ("model.norm.weight", np.full(128, 1e30), "too large"),
        ("model.layers.0.self_attn.q_proj.bias", np.ones(128), "q_proj.bias, which moehub would leave out"),
    ],
)
def test_a_wrong_tensor_is_named(tmp_path, name, values, complaint):
    tensors = random_tensors("granitemoe") | {name: values}
    tensors = {key: tensor.astype(np.float32) for key, tensor in tensors.items() if tensor is not None}
    assert complaint in refusal(write_checkpoint(tmp_path / "checkpoint", "granitemoe", tensors=tensors))


def test_version_3_is_refused_where_it_cannot_serve(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "granitemoe")
    assert "needs version 4" in refusal(checkpoint, "--arithmetic", 3, "--expert-bits", 4)


def test_a_wrong_file_is_named(tmp_path):
    assert "only BF16, F16 and F32" in refusal(write_checkpoint(tmp_path / "integers", "granitemoe", "I8"))
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "granitemoe")
    shard = checkpoint / "model-00002-of-00003.safetensors"
    shard.write_bytes(shard.read_bytes()[:-1])
    assert f"{shard} is cut short" in refusal(checkpoint)
    shard.write_text("version https://git-lfs.github.com/spec/v1\n")
    assert f"{shard} is not a safetensors file" in refusal(checkpoint)
    shard.unlink()
    assert f"cannot read {shard}" in refusal(checkpoint)


@pytest.mark.parametrize("damage", ["shared", "appended", "inserted"])
def test_a_file_that_the_safetensors_library_refuses_is_refused(tmp_path, damage):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "granitemoe", shards=1)
    shard = checkpoint / "model.safetensors"
    contents = shard.read_bytes()
    start = 8 + int.from_bytes(contents[:8], "little")
    header, data = json.loads(contents[8:start]), contents[start:]
    if damage == "shared":
        header["model.layers.0.input_layernorm.weight"] = header["model.norm.weight"]
    else:
        data = data + bytes(4) if damage == "appended" else bytes(4) + data
    text = json.dumps(header).encode()
    shard.write_bytes(len(text).to_bytes(8, "little") + text + data)
    with pytest.raises(SafetensorError):
        safe_open(shard, "numpy")
    complaint = "tensors that overlap" if damage == "shared" else "bytes that belong to no tensor"
    assert f"{shard} has {complaint}" in refusal(checkpoint)


def test_folders_are_not_mixed_up(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "granitemoe")
    done = moehub("up", "--dir", tmp_path / "up", "--port", 0, "--model", checkpoint, check=False)
    assert f"moehub import {checkpoint} --out" in done.stderr
    moehub("import", checkpoint, "--out", tmp_path / "model", "--name", "ours")
    for taken in (checkpoint, tmp_path / "model"):
        done = moehub("import", checkpoint, "--out", taken, "--name", "ours", check=False)
        assert "holds another model" in done.stderr
    (tmp_path / "model/tokenizer.json").write_text("{}")
    assert (
        "tokenizer.json is damaged"
        in moehub("reference", "--model", tmp_path / "model", input="", check=False).stderr
    )
