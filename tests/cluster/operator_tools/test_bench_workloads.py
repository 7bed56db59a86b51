"""`moehub bench --workload` blames a healthy cluster for no valid line."""

import json

import pytest
from harness import moehub


def bench(cluster, folder, body):
    plain = {"prompt": "Hello there", "max_tokens": 10}
    (folder / "workload").write_text(f"{json.dumps(plain | body)}\n{json.dumps(plain)}\n")
    return moehub("bench", "--dir", cluster.dir, "--workload", folder / "workload", "--quiet", check=False)


@pytest.mark.parametrize("body", [{"seed": -1}, {"echo": True, "logprobs": 1, "max_tokens": 0}])
def test_a_random_seed_and_a_scored_text_pass(shared_cluster, tmp_path, body):
    done = bench(shared_cluster, tmp_path, body)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.parametrize("body", [{"n": 2}, {"prompt": ["a", "b"]}])
def test_several_choices_are_refused_before_any_load(shared_cluster, tmp_path, body):
    assert "several choices" in bench(shared_cluster, tmp_path, body).stderr
