"""The change in place of docs/operating/changing-the-model.md, run as written."""

import shutil

from harness import completion, moehub
from procedures import commands_of, follow

PUSH = 'push() { cp cluster/cluster.toml "$HOSTS/pushed" && mv "$HOSTS/pushed" "$HOSTS/cluster.toml"; }\n'


def follow_the_procedure(cluster, folder, model):
    (folder / "cluster").mkdir(exist_ok=True)
    shutil.copy(cluster.dir / "cluster.toml", folder / "cluster")
    variables = {"NEW": str(model), "HOSTS": str(cluster.dir), "MOEHUB_CONFIG": "cluster/cluster.toml"}
    follow(cluster, PUSH + "".join(commands_of("changing-the-model.md", "In place")), folder, **variables)
    cluster.model = model
    cluster.wait_calm()


def test_the_first_step_plans_the_new_model(shared_cluster, tmp_path):
    moehub("synth", "--preset", "full", "--no-weights", "--out", tmp_path / "new")
    config = shared_cluster.dir / "cluster.toml"
    done = moehub("plan", "--config", config, "--set", f"model={tmp_path / 'new'}", check=False)
    assert done.returncode == 1 and "is short of" in done.stderr, done.stderr


def test_the_procedure_changes_the_model_and_changes_it_back(start_cluster, tmp_path):
    cluster = start_cluster(rtt_ms=2, set="reader_grace_s=0")
    old, first = cluster.model, cluster.coordinators[0]
    fingerprint = first.status()["model_fingerprint"]
    finished = first.stream(completion(1)).read()
    long_body = completion(2, max_tokens=600)
    unfinished = first.stream(long_body).read(3)
    unfinished.close()

    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
    follow_the_procedure(cluster, tmp_path, tmp_path / "new")
    assert fingerprint not in {node["model_fingerprint"] for node in first.status()["nodes"]}
    assert first.stream(completion(1)).read().tokens == cluster.expected(completion(1)) != finished.tokens
    assert first.resume(finished.stream_id).read().chunks == finished.chunks
    for node in cluster.coordinators:
        saved = node.resume(unfinished.stream_id).read()
        assert saved.chunks[:3] == unfinished.chunks and saved.error["code"] == "wrong_model"

    # The stream itself says which tokenizer it needs.
    first.kill()
    shutil.rmtree(first.data_dir / "tokenizers")
    first.restart()
    cluster.wait_calm()
    assert first.resume(finished.stream_id).read().chunks == finished.chunks

    follow_the_procedure(cluster, tmp_path, old)
    assert cluster.finish(first.resume(unfinished.stream_id)) == cluster.expected(long_body)
    assert first.resume(finished.stream_id).read().chunks == finished.chunks
