"""Nodes whose `data_dir` is shared with other things, or cannot be used."""

from harness import PATIENCE, completion, moehub, wait_until


def test_a_worker_leaves_other_files_among_its_checkpoints(cluster):
    worker = cluster.workers[0]
    worker.kill()
    theirs = worker.data_dir / "checkpoints/adapter-step-9000.safetensors"
    useless = theirs.with_name("f" * 32 + "-0-00000256-00000512")
    for file in (theirs, useless):
        file.write_text("the only copy")
    worker.restart()
    cluster.wait_calm()
    wait_until(lambda: not useless.exists(), "the useless checkpoint to go")
    assert theirs.exists()


def test_a_worker_serves_without_a_folder(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2)
    (tmp_path / "file").touch()
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace(f'"{cluster.dir}/w', f'"{tmp_path}/file/w'))
    for worker in cluster.workers:
        worker.restart()
    wait_until(lambda: "keeping no checkpoints" in cluster.logs(), "the warning")
    cluster.wait_calm()
    body = completion(1, max_tokens=300)
    assert cluster.finish(cluster.coordinators[0].stream(body)) == cluster.expected(body)


def test_keys_can_be_edited_in_a_running_nodes_folder(shared_cluster):
    file = shared_cluster.coordinators[0].data_dir / "keys.toml"
    for verb in ("add", "revoke"):
        moehub("key", verb, "--file", file, "ana", "--offline", timeout=PATIENCE)


def test_a_coordinator_leaves_other_files_among_its_records(cluster):
    stream = cluster.coordinators[0].stream(completion(1)).read()
    node = cluster.coordinators[2]
    node.kill()
    node.wipe()
    theirs = [node.data_dir / "records" / name for name in ("audit.log", "2026/customers.csv")]
    for file in theirs:
        file.parent.mkdir(exist_ok=True)
        file.write_text("the only copy")

    def found_damage_at_its_start():
        node.restart()
        cluster.wait_calm()
        assert node.resume(stream.stream_id).read().tokens == stream.tokens
        assert [file.read_text() for file in theirs] == ["the only copy"] * 2
        return any(row["disk_damaged_at"] for row in node.status()["nodes"])

    assert not found_damage_at_its_start()
    node.kill()
    (node.data_dir / "records/CURRENT").unlink()
    assert found_damage_at_its_start()
