"""In one stage the runners draw the tokens, and read the embedding from the model's file as they go."""

import os
import re
import urllib.request

from harness import completion, moehub


def count_at_workers(cluster, probe):
    total = 0
    for worker in cluster.workers:
        with urllib.request.urlopen(f"{worker.metrics_url}/metrics") as response:
            total += sum(map(int, re.findall(rf'name="{probe}"}} (\d+)', response.read().decode())))
    return total


def test_answers_stay_right_when_the_embeddings_file_is_overwritten_and_cut(start_cluster, tmp_path):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    cluster = start_cluster(model=tmp_path / "model", workers=2, set=["spans=1"])
    cluster.wait_calm()
    bodies = [completion(seed, max_tokens=200) for seed in range(3)]
    expected = [cluster.expected(body) for body in bodies]
    head = tmp_path / "model/head.safetensors"

    def overwrite():
        with head.open("r+b") as file:
            file.write(b"\x55" * head.stat().st_size)

    assert cluster.coordinators[0].stream(bodies[0]).read().tokens == expected[0]
    went_on = count_at_workers(cluster, "draw.went_on")
    assert went_on > 0 and count_at_workers(cluster, "draw.embedding_missed") == 0
    for index, damage in enumerate([overwrite, lambda: os.truncate(head, 0)], start=1):
        damage()
        assert cluster.coordinators[index].stream(bodies[index]).read().tokens == expected[index]
    assert count_at_workers(cluster, "draw.went_on") == went_on
