"""An import keeps within its disk and memory, leaves nothing if it fails, and says what it cannot serve."""

import fcntl
import json
import math
import os
import resource
import shutil
import signal
import subprocess
import sys

import numpy as np
import pytest
from harness import MOEHUB, moehub
from imported_families import write_checkpoint
from larger_families import CONFIGS, RandomTensors
from random_checkpoints import byte_tokenizer


def write_zeros(folder, layers, experts, width):
    """A Qwen3 checkpoint whose weights are a hole in their file, so it takes no room."""
    config = CONFIGS["qwen3_moe"] | {"num_hidden_layers": layers, "num_experts": experts}
    config |= {"hidden_size": width, "moe_intermediate_size": width}
    shapes = {
        "model.embed_tokens.weight": [512, width],
        "lm_head.weight": [512, width],
        "model.norm.weight": [width],
    }
    in_a_layer = {
        "mlp.experts.gate_up_proj": [experts, 2 * width, width],
        "mlp.experts.down_proj": [experts, width, width],
    }
    in_a_layer |= {f"{name}_layernorm.weight": [width] for name in ("input", "post_attention")}
    in_a_layer |= {f"self_attn.{part}_norm.weight": [128] for part in "qk"}
    in_a_layer |= {f"self_attn.{part}_proj.weight": [256, width] for part in "kv"}
    in_a_layer |= {"self_attn.q_proj.weight": [512, width], "self_attn.o_proj.weight": [width, 512]}
    in_a_layer |= {"mlp.gate.weight": [experts, width]}
    shapes |= {
        f"model.layers.{layer}.{name}": shape for layer in range(layers) for name, shape in in_a_layer.items()
    }
    header, end = {}, 0
    for name, shape in shapes.items():
        start, end = end, end + 2 * math.prod(shape)
        header[name] = {"dtype": "BF16", "shape": shape, "data_offsets": [start, end]}
    folder.mkdir()
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "tokenizer.json").write_text(json.dumps(byte_tokenizer()))
    with (folder / "model.safetensors").open("wb") as file:
        text = json.dumps(header).encode()
        file.truncate(file.write(len(text).to_bytes(8, "little") + text) + end)
    return folder


def on_one_core():
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])


def test_a_disk_that_is_too_small_is_refused_before_anything_is_written(tmp_path):
    layers = shutil.disk_usage(tmp_path).total // (3 * 256 * 8192**2) + 1
    checkpoint = write_zeros(tmp_path / "checkpoint", min(layers, 256), 256, 8192)

    def so_that_a_failure_fills_nothing():
        on_one_core()
        resource.setrlimit(resource.RLIMIT_FSIZE, (10**6, 10**6))

    argv = [MOEHUB, "import", checkpoint, "--out", tmp_path / "new/model"]
    done = subprocess.run(
        argv, capture_output=True, text=True, preexec_fn=so_that_a_failure_fills_nothing, check=False
    )
    assert "MB free" in done.stderr
    assert not (tmp_path / "new").exists()


def test_a_failed_import_removes_only_what_it_added(tmp_path):
    tensors = RandomTensors("qwen3_moe")
    tensors["model.layers.3.mlp.experts.9.down_proj.weight"][0, 0] = np.inf
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "qwen3_moe", tensors)
    (tmp_path / "used").mkdir()
    (tmp_path / "used/notes.txt").write_text("mine")
    for out in ("new/model", "used"):
        assert "not finite" in moehub("import", checkpoint, "--out", tmp_path / out, check=False).stderr
    assert not (tmp_path / "new").exists()
    assert [path.name for path in (tmp_path / "used").iterdir()] == ["notes.txt"]


def contents(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def test_a_refused_import_changes_nothing_however_its_folder_is_spelled(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "qwen3_moe")
    moehub("import", checkpoint, "--out", tmp_path / "model")
    (tmp_path / "link").symlink_to("model")
    for folder in (checkpoint, tmp_path / "model"):
        (folder / "head.safetensors.1.part").write_text("mine")
    own_files = ["tokenizer.json", "head.safetensors", "head.safetensors.1.part"]
    for name in own_files:
        (tmp_path / f"with-{name}").mkdir()
        (tmp_path / f"with-{name}" / name).write_text("mine")
    before = contents(tmp_path)
    for folder in ["model", "link", "checkpoint", *(f"with-{name}" for name in own_files)]:
        for out in (f"new/../{folder}", f"{folder}/new/../", folder):
            done = moehub("import", checkpoint, "--out", out, cwd=tmp_path, check=False)
            assert "holds another model" in done.stderr
            assert contents(tmp_path) == before, out


def test_a_rerun_removes_a_killed_imports_drafts_and_nothing_else(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "qwen3_moe")
    model = tmp_path / "model"

    def so_that_a_large_write_kills():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (50_000, 50_000))

    argv = [MOEHUB, "import", checkpoint, "--out", model]
    killed = subprocess.run(argv, capture_output=True, preexec_fn=so_that_a_large_write_kills, check=False)
    assert killed.returncode == -signal.SIGXFSZ
    assert list(model.glob("*.safetensors.*.part"))
    (model / ".fetching/w0").mkdir(parents=True)
    others = {model / f"head.safetensors{end}" for end in (".part", "..part", ".1a.part", ".1.old")}
    others |= {model / "notes.1.part", model / ".fetching/w0/manifest.json.1.part"}
    for path in others:
        path.write_text("mine")
    moehub("import", checkpoint, "--out", model)
    assert {*model.rglob("*.part"), *model.glob("*.old")} == others


def test_two_imports_never_share_a_folder(tmp_path):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "qwen3_moe")
    (tmp_path / "model").mkdir()
    first_import = os.open(tmp_path / "model", os.O_RDONLY)
    fcntl.flock(first_import, fcntl.LOCK_EX)
    assert "another import" in moehub("import", checkpoint, "--out", tmp_path / "model", check=False).stderr
    os.close(first_import)
    moehub("import", checkpoint, "--out", tmp_path / "model")


def test_an_import_never_holds_a_whole_layer(tmp_path):
    experts, width = 256, 512
    argv = [
        MOEHUB,
        "import",
        write_zeros(tmp_path / "checkpoint", 1, experts, width),
        "--out",
        tmp_path / "model",
    ]
    # A child's peak begins at its parent's size, so a small program stands between.
    measure = (
        "import os, sys; _, status, used = os.wait4(os.spawnv(os.P_NOWAIT, sys.argv[1], sys.argv[1:]), 0)"
    )
    measure += "; print(used.ru_maxrss); sys.exit(status != 0)"
    said = subprocess.check_output([sys.executable, "-c", measure, *argv], preexec_fn=on_one_core)
    assert 1024 * int(said.split()[-1]) < experts * 3 * width**2 / 2


@pytest.mark.parametrize(("call", "is_known"), [('{"name": N, "arguments": A}', True), ("N(A)", False)])
def test_an_import_says_if_it_does_not_know_the_templates_calls(tmp_path, call, is_known):
    checkpoint = write_checkpoint(tmp_path / "checkpoint", "qwen3_moe")
    turns = "{% for message in messages %}{{ message.content }}{% endfor %}"
    (checkpoint / "chat_template.jinja").write_text(
        "{% if tools %}<tool_call>" + call + " {% endif %}" + turns
    )
    said = moehub("import", checkpoint, "--out", tmp_path / "model").stderr
    assert ("requests with tools will be refused" not in said) == is_known
