"""The checkpoints of larger_families.py in their other forms, and what `moehub import` makes of them."""

import json
import subprocess

import numpy as np
from harness import MOEHUB, moehub
from larger_families import CONFIGS, PROMPT, RECORDED, RandomTensors
from random_checkpoints import byte_tokenizer, recorded_part, write_shard
from safetensors.numpy import load_file

FP4 = np.array([0, 0.5, 1, 1.5, 2, 3, 4, 6, -0.0, -0.5, -1, -1.5, -2, -3, -4, -6])
# E4M3's numbers that are not negative, by their bits.
FP8 = np.array([(bits % 8 + 8 * (bits >= 8)) * 2.0 ** (max(bits // 8, 1) - 10) for bits in range(127)])


def write_checkpoint(folder, family, tensors=None, **settings):
    folder.mkdir(parents=True)
    (folder / "config.json").write_text(json.dumps(CONFIGS[family] | settings))
    (folder / "tokenizer.json").write_text(json.dumps(byte_tokenizer()))
    write_shard(folder / "model.safetensors", tensors or RandomTensors(family), "F32")
    return folder


def imported(folder, family, *options, tensors=None, **settings):
    checkpoint = write_checkpoint(folder / "checkpoint", family, tensors, **settings)
    moehub("import", checkpoint, "--out", folder / "model", *options)
    return folder / "model"


def read_folder(model):
    """Its config and its tensors."""
    tensors = {
        name: values for path in model.glob("*.safetensors") for name, values in load_file(path).items()
    }
    return json.loads((model / "config.json").read_text()), tensors


def program_logits(model, prompt=PROMPT):
    argv = [MOEHUB, "logits", "--model", model]
    output = subprocess.check_output(argv, input=" ".join(map(str, prompt)).encode())
    return np.frombuffer(output, np.int32).reshape(len(prompt), -1)


def errors_of(family, logits):
    """At each position, relative to float32 transformers."""
    theirs = np.load(RECORDED)[family].astype(float)
    return np.linalg.norm(recorded_part(logits) / 1024 - theirs, axis=1) / np.linalg.norm(theirs, axis=1)


def halves_of(packed):
    return np.stack([packed & 15, packed >> 4], axis=-1).reshape(*packed.shape[:-1], -1)


def from_mxfp4(tensors, name):
    """As [experts, outputs, inputs]."""
    blocks = FP4[halves_of(tensors[name + "_blocks"])] * 2.0 ** (tensors[name + "_scales"][..., None] - 127.0)
    return blocks.reshape(*blocks.shape[:2], -1)


def in_fp8(weights):
    """The bits, their scales, and the numbers that those stand for."""
    rows, columns = (np.arange(extent) // 128 for extent in weights.shape[-2:])
    shape = (*weights.shape[:-2], rows[-1] + 1, columns[-1] + 1)
    scales = (np.random.RandomState(2).uniform(1, 2, shape) * np.abs(weights).max() / 448).astype(np.float32)
    spread = scales[..., rows[:, None], columns]
    bits = np.searchsorted((FP8[1:] + FP8[:-1]) / 2, np.abs(weights) / spread)
    rounded = np.copysign(FP8[bits], weights).astype(np.float32) * spread
    return (bits + 128 * np.signbit(weights)).astype(np.uint8), scales, rounded
