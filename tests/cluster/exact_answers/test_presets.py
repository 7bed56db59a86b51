"""The presets that shrink the real job to one machine, and their 4-bit forms."""

import json

import pytest
from harness import completion, moehub

SCALE = {
    "hidden_size": 640,
    "moe_intermediate_size": 640,
    "num_attention_heads": 8,
    "num_key_value_heads": 1,
    "sliding_window": 32,
    "vocab_size": 50272,
}
SLICE = {"num_experts": 16, "vocab_size": 25136}


def written_config(folder, preset):
    moehub("synth", "--preset", preset, "--no-weights", "--out", folder / preset)
    return json.loads((folder / preset / "config.json").read_text().replace(f'"{preset}"', '""'))


@pytest.mark.parametrize(("preset", "changes"), [("scale", SCALE), ("slice", SLICE)])
def test_a_shape_is_full_with_a_few_changes(tmp_path, preset, changes):
    assert written_config(tmp_path, preset) == written_config(tmp_path, "full") | changes


def test_up_serves_4_bit_experts_and_keeps_to_them(start_cluster):
    cluster = start_cluster(preset="medium", expert_bits=4, workers=2, coordinators=1)
    assert json.loads((cluster.dir / "model/config.json").read_text())["expert_bits"] == 4
    body = completion(1, prompt_tokens=4, max_tokens=4)
    assert cluster.coordinators[0].stream(body).read().tokens == cluster.expected(body)
    cluster.stop()
    refused = moehub("up", "--dir", cluster.dir, "--expert-bits", 8, check=False)
    assert "holds a cluster with --expert-bits 4" in refused.stderr


def test_expert_bits_do_not_apply_to_a_model_folder(tmp_path):
    refused = moehub("up", "--dir", tmp_path / "up", "--model", tmp_path, "--expert-bits", 4, check=False)
    assert "--expert-bits is for a preset" in refused.stderr
