"""Nodes with different instruction sets serve the same streams, and take over each other's cache rows."""

import json
from itertools import cycle
from pathlib import Path

import pytest
from harness import completion, moehub

FLAGS = {"plain_tiles": "", "portable": "", "avx2": "avx2", "avx512": "avx512_vnni", "amx": "amx_int8"}
ISAS = [isa for isa, flag in FLAGS.items() if flag in Path("/proc/cpuinfo").read_text()]


def restart_with(node, isa):
    command = node.argv[2:] if node.argv[0] == "env" else node.argv
    node.argv = ["env", f"MOEHUB_ISA={isa}", *command]
    node.restart()


@pytest.mark.parametrize(
    ("layout", "expert_bits"), [("spans", 4), ("mixed", 4), ("per-layer", 4), ("mixed", 8)]
)
def test_answers_equal_the_reference_while_nodes_die(start_cluster, tmp_path, layout, expert_bits):
    model = tmp_path / "model"
    moehub("synth", "--preset", "medium", "--expert-bits", expert_bits, "--no-weights", "--out", model)
    shape = {"num_hidden_layers": 6, "num_experts": 16}
    (model / "config.json").write_text(json.dumps(json.loads((model / "config.json").read_text()) | shape))
    cluster = start_cluster(model=model, layout=layout, workers=5, rtt_ms=2)
    isas = cycle(ISAS)
    for node in [*cluster.workers, *cluster.coordinators]:
        restart_with(node, next(isas))
    cluster.wait_calm()

    bodies = [completion(seed, prompt_tokens=20 + 25 * seed, max_tokens=120) for seed in range(24)]
    streams = [cluster.coordinators[seed % 3].stream(body) for seed, body in enumerate(bodies)]
    streams[-1].read(3)
    cluster.workers[0].kill()
    cluster.coordinators[0].kill()
    streams[-1].read(10)
    restart_with(cluster.workers[0], ISAS[-1])
    restart_with(cluster.workers[3], ISAS[0])
    expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
    assert [cluster.finish(stream) for stream in streams] == expected
