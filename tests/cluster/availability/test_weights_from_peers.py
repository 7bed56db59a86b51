"""Nodes whose model folder lacks something get it from the others. Each has a folder of its own here."""

import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from containers import in_container, needs_mounts, run_in_container
from harness import MOEHUB, PATIENCE, completion, moehub, wait_until

from availability.test_operations import Clients, await_state, entry, operate

# Holds a fetch after its eighth weight file, for as long as the file GATE exists.
HALFWAY = r"""
#include <fcntl.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
static atomic_int placed;
int rename(const char* from, const char* to) {
  if (strstr(to, ".safetensors") && ++placed > 8)
    while (access(GATE, F_OK) == 0) usleep(1000);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
"""


def weights_in(folder):
    return sorted(Path(folder).glob("*.safetensors"))


def contents_of(folder):
    return {path.name: path.read_bytes() for path in Path(folder).iterdir() if path.is_file()}


def use_folder(cluster, node, folder):
    """From its next start on. Returns its own copy of the cluster file."""
    own = cluster.dir / f"{node.name}.toml"
    text = (cluster.dir / "cluster.toml").read_text()
    own.write_text(re.sub(r"^model = .*", f'model = "{folder}"', text, count=1, flags=re.M))
    node.argv[node.argv.index("--config") + 1] = str(own)
    return own


def log_of(cluster, name):
    return (cluster.folder / f"{name}-restarted.log").read_text()


class Replacement:
    """Only the `sources` have the layers' files, and w0 is about to return with an empty disk."""

    def __init__(self, start_cluster, tmp_path, sources):
        self.cluster = cluster = start_cluster(preset="fernhollow", set="restore_after_s=600")
        self.right = contents_of(cluster.model)
        self.folder, self._gate = tmp_path / "srv/model", tmp_path / "gate"
        for name in sources:
            use_folder(cluster, cluster.node(name), shutil.copytree(cluster.model, tmp_path / name))
            cluster.node(name).restart()
            cluster.wait_calm()
        shared, cluster.model = cluster.model, shutil.copytree(cluster.model, tmp_path / "for-the-reference")
        for file in Path(shared).glob("layer-*"):
            file.unlink()
        self.worker = cluster.node("w0")
        use_folder(cluster, self.worker, self.folder)
        self.worker.kill()
        self.worker.wipe()

    def return_as_far_as_halfway(self):
        self._gate.touch()
        self.worker.restart_with_library(HALFWAY, self._gate.with_suffix(".so"), f'-DGATE="{self._gate}"')
        wait_until(lambda: len(weights_in(self.folder)) == 8, "the first files")
        row = wait_until(lambda: (row := entry(self.cluster, "w0"))["fetched_bytes"] and row, "progress")
        assert row["state"] == "loading" and row["fetched_bytes"] < row["bytes_to_fetch"]
        assert re.search(r"w0 .* fetched [\d.]+ [kM]B of [\d.]+ MB", operate(self.cluster, "status").stdout)
        self.assert_only_right_files()

    def go_on(self):
        self._gate.unlink()

    def assert_only_right_files(self):
        assert contents_of(self.folder).items() <= self.right.items()

    def assert_serves(self, clients):
        await_state(self.cluster, "w0", "up")
        wait_until(lambda: entry(self.cluster, "w0")["step_us"] > 0, "w0 to compute")
        clients.progress()
        self.assert_only_right_files()
        held = {
            layer for first, last in entry(self.cluster, "w0")["layers"] for layer in range(first, last + 1)
        }
        assert held <= {int(file.name[6:9]) for file in self.folder.glob("layer-*")} < set(range(48))


def test_a_worker_with_an_empty_disk_returns_under_load_and_keeps_its_weights(start_cluster, tmp_path):
    replacement = Replacement(start_cluster, tmp_path, ["c2"])
    with Clients(replacement.cluster, may_resume=False) as clients:
        replacement.worker.restart()
        replacement.assert_serves(clients)
        shutil.rmtree(tmp_path / "c2")
        replacement.worker.restart()
        wait_until(lambda: log_of(replacement.cluster, "w0").count("loaded part") >= 2, "another load")
        replacement.assert_serves(clients)


@pytest.mark.parametrize("sources", [["c1", "c2"], ["c2"]], ids=["one_of_two", "the_only_one"])
def test_its_source_is_killed_halfway(start_cluster, tmp_path, sources):
    replacement = Replacement(start_cluster, tmp_path, sources)
    cluster = replacement.cluster
    with Clients(cluster, may_resume=True) as clients:
        replacement.return_as_far_as_halfway()
        cluster.node("c2").kill()
        replacement.go_on()
        if sources == ["c2"]:
            said = r"no other node has layer-.*no answer from c2"
            wait_until(lambda: re.search(said, entry(cluster, "w0")["detail"]), "the complaint")
            cluster.node("c2").restart()
        replacement.assert_serves(clients)


def test_it_is_killed_halfway_and_resumes(start_cluster, tmp_path):
    replacement = Replacement(start_cluster, tmp_path, ["c2"])
    with Clients(replacement.cluster, may_resume=False) as clients:
        replacement.return_as_far_as_halfway()
        replacement.worker.kill()
        replacement.assert_only_right_files()
        begun = {file.name: file.stat().st_ino for file in replacement.folder.rglob("*.safetensors")}
        assert len(begun) > 8
        replacement.go_on()
        replacement.worker.restart()
        replacement.assert_serves(clients)
        assert all((replacement.folder / name).stat().st_ino == inode for name, inode in begun.items())


def test_a_sources_files_are_damaged(start_cluster, tmp_path):
    replacement = Replacement(start_cluster, tmp_path, ["c1", "c2"])
    for file in (tmp_path / "c1").glob("layer-*"):
        data = file.read_bytes()
        file.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    with Clients(replacement.cluster, may_resume=False) as clients:
        replacement.worker.restart()
        replacement.assert_serves(clients)
    assert "is damaged on c1" in log_of(replacement.cluster, "w0")


def test_a_spare_with_an_empty_disk_stands_in(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, spares=1, set="restore_after_s=0")
    use_folder(cluster, cluster.node("s0"), tmp_path / "model")
    cluster.node("s0").restart()
    cluster.node("w0").kill()
    await_state(cluster, "s0", "up")
    cluster.node("w1").kill()
    response = wait_until(lambda: (it := cluster.coordinators[0].stream(completion(1))).status == 200 and it)
    assert cluster.finish(response) == cluster.expected(completion(1))
    assert weights_in(tmp_path / "model")


@pytest.mark.rebuilds
def test_the_last_release_supplies_this_one(start_cluster, last_program, tmp_path):
    cluster = start_cluster(program=last_program, coordinators=1)
    worker = cluster.node("w0")
    worker.argv[0] = MOEHUB
    use_folder(cluster, worker, tmp_path / "model")
    worker.restart()
    wait_until(lambda: weights_in(tmp_path / "model"), "w0's weights")
    cluster.wait_calm()
    assert cluster.finish(cluster.node("c0").stream(completion(1))) == cluster.expected(completion(1))


@pytest.mark.parametrize(("layout", "holder"), [("spans", "c0"), ("per-layer", "w3"), ("mixed", "c2")])
def test_a_new_cluster_needs_its_model_on_one_host(start_cluster, tmp_path, layout, holder):
    cluster = start_cluster(layout=layout)
    for node in cluster.nodes:
        node.kill()
        node.wipe()
    for node in cluster.nodes:
        if node.name != holder:
            use_folder(cluster, node, tmp_path / node.name)
            node.restart()
    wait_until(lambda: "no node has its model" in log_of(cluster, "w0"), "w0 to say what it waits for")
    cluster.node("w0").kill(signal.SIGTERM)
    cluster.node("w0").restart()
    cluster.node(holder).restart()
    cluster.wait_calm()
    assert cluster.coordinators[1].stream(completion(1)).read().tokens == cluster.expected(completion(1))


@pytest.mark.parametrize("name", ["c0", "w0"])
def test_a_nodes_damaged_files_are_mended(cluster, tmp_path, name):
    folder = shutil.copytree(cluster.model, tmp_path / "model")
    for file in weights_in(folder):
        data = file.read_bytes()
        file.write_bytes(data[:5000] + bytes(byte ^ 1 for byte in data[5000:]))
    os.truncate(folder / "tokenizer.model", 100)
    use_folder(cluster, cluster.node(name), folder)
    cluster.node(name).restart()
    wait_until(lambda: "of weights into" in log_of(cluster, name), "a repair")
    cluster.wait_calm()
    assert cluster.coordinators[0].stream(completion(1)).read().tokens == cluster.expected(completion(1))


def test_a_folder_with_another_models_file_is_left_alone(cluster, tmp_path):
    folder = tmp_path / "model"
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", folder)
    (folder / "manifest.json").unlink()
    before = contents_of(folder)
    worker = cluster.node("w0")
    worker.kill()
    done = moehub("node", "--config", use_folder(cluster, worker, folder), "--name", "w0", check=False)
    assert done.returncode == 1 and "config.json differs from the cluster's model" in done.stderr
    assert contents_of(folder) == before


@needs_mounts
def test_a_running_coordinator_fetches_a_model_that_an_edit_lists(cluster, tmp_path):
    """It lies at that path only where c0 runs."""
    new = tmp_path / "new"
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "only-on-c0")
    new.mkdir()
    first = cluster.node("c0")
    first.argv = in_container(f"mount --bind {tmp_path}/only-on-c0 {new}", *first.argv)
    first.restart()
    cluster.wait_calm()
    with (cluster.dir / "cluster.toml").open("a") as file:
        file.write(f'[[models]]\npath = "{new}"\n')
    wait_until((new / "manifest.json").exists, "the description")
    wait_until(lambda: first.status()["pending_changes"] == [], "the edit to be in force")
    assert contents_of(new).items() <= contents_of(tmp_path / "only-on-c0").items() and not weights_in(new)


@needs_mounts
@pytest.mark.parametrize(
    ("options", "complaint"), [("ro", "Read-only file system"), ("size=1m", "too small")]
)
def test_a_disk_that_cannot_take_the_model_is_named(cluster, tmp_path, options, complaint):
    worker = cluster.node("w0")
    worker.kill()
    config = use_folder(cluster, worker, tmp_path / "model")
    for command in (["node"], ["preflight", "--wait", 60]):
        done = run_in_container(
            f"mount -t tmpfs -o {options} none {tmp_path}", *command, "--config", config, "--name", "w0"
        )
        assert done.returncode == 1 and complaint in done.stdout + done.stderr


@needs_mounts
def test_files_of_other_parts_give_way_on_a_full_disk_unless_no_other_node_has_them(start_cluster, tmp_path):
    settings = ["restore_after_s=600", "min_free_disk_mib=1", "spans=2"]
    cluster = start_cluster(preset="fernhollow", workers=4, layout="spans", set=settings)
    cluster.wait_calm()
    ((first, last),) = entry(cluster, "w0")["layers"]
    old = shutil.copytree(cluster.model, tmp_path / "old")
    for file in old.glob("layer-*"):
        if first <= int(file.name[6:9]) <= last:
            file.unlink()
    last_copies = [file.name for file in sorted(old.glob("layer-*"))[::20]]
    for name in last_copies[::2]:
        Path(cluster.model, name).unlink()
    for name in last_copies[1::2]:
        contents = Path(cluster.model, name).read_bytes()
        Path(cluster.model, name).unlink()
        Path(cluster.model, name).write_bytes(contents[:-1] + bytes([contents[-1] ^ 1]))
    disk, worker = tmp_path / "disk", cluster.node("w0")
    disk.mkdir()
    size = sum(map(len, contents_of(old).values())) * 3 // 2
    use_folder(cluster, worker, disk)
    worker.argv = in_container(
        f"mount -t tmpfs -o size={size} none {disk} && cp {old}/* {disk}", *worker.argv
    )
    worker.restart()
    wait_until(lambda: "loaded part" in log_of(cluster, "w0"), "w0 to load")
    assert "made room" in log_of(cluster, "w0")
    assert {*last_copies, "head.safetensors"} <= contents_of(f"/proc/{worker.pid}/root{disk}").keys()


@pytest.mark.xfail(reason="journal/bugs/status-hides-the-file-that-keeps-the-cluster-down.md", strict=True)
def test_the_status_names_a_file_that_no_node_has(start_cluster):
    cluster = start_cluster(workers=3, layout="spans", set="spans=3")
    cluster.wait_calm()
    lost = Path(cluster.model, "layer-003-experts-000.safetensors")
    lost.unlink()
    for worker in cluster.workers:
        worker.kill()
    for worker in cluster.workers:
        worker.restart()

    def has_settled():
        has_tried = all(lost.name in log_of(cluster, worker.name) for worker in cluster.workers)
        return has_tried and all(entry(cluster, worker.name)["state"] == "up" for worker in cluster.workers)

    wait_until(has_settled, "each worker to fail, and take other parts")
    assert lost.name in moehub("status", "--dir", cluster.dir, check=False).stdout


@pytest.mark.xfail(reason="journal/bugs/only-source-of-the-weights-is-called-safe-to-stop.md", strict=True)
def test_the_only_source_of_a_fetch_is_not_safe_to_stop(start_cluster, tmp_path):
    replacement = Replacement(start_cluster, tmp_path, sources=["c0"])
    replacement.return_as_far_as_halfway()
    wait_until(lambda: entry(replacement.cluster, "w0").get("fetched_bytes"), "the status to show the fetch")
    assert not entry(replacement.cluster, "c0")["safe_to_stop"]


def test_a_stream_that_waits_for_a_part_does_not_hold_its_fetch_back(start_cluster, tmp_path):
    """At the pace that spares streams, this fetch would take ten minutes."""
    cluster = start_cluster(
        preset="fernhollow",
        coordinators=1,
        workers=1,
        layout="spans",
        rtt_ms=300,
        set=["spans=2", "stall_timeout_s=900"],
    )
    answer = cluster.coordinators[0].stream(completion(1, max_tokens=3000)).read(1)
    worker = cluster.node("w0")
    use_folder(cluster, worker, tmp_path / "model")
    worker.restart()
    wait_until(lambda: "(2 of 2)" in log_of(cluster, "w0"), "w0 to load")
    assert answer.read(5).tokens[:5] == cluster.expected(completion(1, max_tokens=5))


def test_preflights_pass_with_the_model_on_one_host(cluster, tmp_path):
    for node in cluster.nodes:
        node.kill()

    def preflight(node):
        folder = cluster.model if node.name == "c0" else tmp_path / node.name
        # Under a sanitizer the workers time their cores for longer than the usual wait.
        options = ["--name", node.name, "--wait", round(PATIENCE)]
        return moehub("preflight", "--config", use_folder(cluster, node, folder), *options).stdout

    with ThreadPoolExecutor(len(cluster.nodes)) as pool:
        said = list(pool.map(preflight, cluster.nodes))
    assert "the node will fetch up to" in said[-1] and "layout" in said[-1]
