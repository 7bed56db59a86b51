"""Fetching weights while nodes stop, copies are bad, and folders hold other things."""

import os
import shutil

import pytest
from harness import completion, moehub, wait_until

from availability.test_operations import Clients, entry
from availability.test_weights_from_peers import Replacement, contents_of, log_of, use_folder, weights_in


def assert_answers(cluster):
    cluster.wait_calm()
    expected = cluster.expected(completion(1))
    for node in cluster.coordinators:
        assert cluster.finish(node.stream(completion(1))) == expected


def test_a_released_file_with_seven_api_lanes_still_serves(start_cluster, tmp_path):
    cluster = start_cluster(set="api_lanes=6")
    with Clients(cluster, may_resume=True, users=8) as clients:
        use_folder(cluster, cluster.node("w0"), tmp_path / "model")
        file = cluster.dir / "cluster.toml"
        file.write_text(file.read_text().replace("api_lanes = 6", "api_lanes = 7"))
        assert "api_lanes = 7" in file.read_text()
        moehub("nodes", "--config", cluster.dir / "cluster.toml")
        for name in ("c0", "c1", "w0"):
            cluster.node(name).restart()
            cluster.wait_calm()
            clients.progress()
    wait_until(lambda: weights_in(tmp_path / "model"), "w0's weights")


@pytest.mark.parametrize("frozen", ["c2", "w0"], ids=["a_source", "the_fetcher"])
def test_a_node_is_frozen_halfway(start_cluster, tmp_path, frozen):
    replacement = Replacement(start_cluster, tmp_path, ["c1", "c2"])
    cluster = replacement.cluster
    replacement.return_as_far_as_halfway()
    cluster.node(frozen).freeze()
    replacement.go_on()
    if frozen == "c2":
        wait_until(lambda: cluster.node("c0").states()["w0"] == "up", "w0 to load from c1")
    else:
        wait_until(lambda: cluster.node("c0").states()["w0"] == "down", "w0 to be missed")
    cluster.node(frozen).wake()
    cluster.wait_calm()
    with Clients(cluster, may_resume=True) as clients:
        replacement.assert_serves(clients)


def flip(files):
    for file in files:
        data = file.read_bytes()
        file.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))


def truncate(files):
    for file in files:
        os.truncate(file, file.stat().st_size - 1)


def swap(files):
    """Each gets another layer's contents, mostly of the same size."""
    contents = [file.read_bytes() for file in files]
    half = len(files) // 2
    for file, data in zip(files, contents[half:] + contents[:half], strict=True):
        file.write_bytes(data)


@pytest.mark.parametrize("spoil", [flip, truncate, swap])
def test_every_copy_is_bad_until_one_is_restored(start_cluster, tmp_path, spoil):
    replacement = Replacement(start_cluster, tmp_path, ["c1", "c2"])
    cluster = replacement.cluster
    for name in ("c1", "c2"):
        spoil(sorted((tmp_path / name).glob("layer-*")))
    replacement.worker.restart()
    wait_until(lambda: "no other node has layer-" in entry(cluster, "w0")["detail"], "the complaint")
    assert not list(replacement.folder.glob("layer-*"))
    shutil.copytree(cluster.model, tmp_path / "c1", dirs_exist_ok=True)
    with Clients(cluster, may_resume=True) as clients:
        replacement.assert_serves(clients)


def test_nodes_that_share_an_empty_folder_keep_its_owners_files(cluster, tmp_path):
    folder = tmp_path / "model"
    folder.mkdir()
    own = {name: name.encode() for name in ("notes.txt", "mine.safetensors", "config.json.damaged")}
    for name, data in own.items():
        (folder / name).write_bytes(data)
    sharers = [node for node in cluster.nodes if node.name != "c0"]
    for node in sharers:
        node.kill()
    for node in sharers:
        use_folder(cluster, node, folder)
        node.restart()
    assert_answers(cluster)
    assert own.items() <= contents_of(folder).items() <= (contents_of(cluster.model) | own).items()


def test_each_group_fetches_its_own_model(start_cluster, tmp_path):
    cluster = start_cluster(groups=2, workers=4, coordinators=1)
    other = tmp_path / "other"
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", other)
    for node in cluster.nodes:
        node.kill()
        node.wipe()
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text() + f'[[group]]\nnumber = 1\nmodel = "{other}"\n')
    first, last = cluster.workers[0], cluster.workers[-1]
    use_folder(cluster, first, tmp_path / "first")
    own = use_folder(cluster, last, cluster.model)
    own.write_text(own.read_text().replace(str(other), str(tmp_path / "last")))
    for node in cluster.nodes:
        node.restart()
    cluster.wait_healthy()
    for folder, model in ((tmp_path / "first", cluster.model), (tmp_path / "last", other)):
        wait_until(lambda folder=folder: weights_in(folder), "weights")
        assert contents_of(folder).items() <= contents_of(model).items()


@pytest.mark.xfail(reason="new-model-path-gets-the-present-model", raises=AssertionError, strict=True)
def test_a_path_that_no_peer_has_been_told_of_is_kept_for_the_new_model(cluster, tmp_path):
    worker = cluster.node("w0")
    use_folder(cluster, worker, tmp_path / "new")
    worker.restart()
    manifest = tmp_path / "new/manifest.json"
    wait_until(lambda: manifest.exists() or "waiting:" in log_of(cluster, "w0"), "w0 to decide")
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
