"""Coordinators on real file systems that lose every unsynced write, under load.

MOEHUB_FULL_LOAD=1 runs the Fernhollow cluster and load instead of a small one. `pytest -s` shows the times.
"""

import contextlib
import fcntl
import json
import os
import struct
import subprocess
import time

import pytest
from harness import PATIENCE, completion, moehub, wait_until

if os.environ.get("MOEHUB_FULL_LOAD"):
    CLUSTER = {"preset": "fernhollow", "workers": 15, "rtt_ms": 0.3}
    LOAD = ["--users", 400, "--seconds", 18, "--check", 0]
else:
    CLUSTER = {"rtt_ms": 4}
    LOAD = ["--users", 12, "--prompt-tokens", 20, "--max-tokens", 100, "--requests", 200]

EXT4_IOC_SHUTDOWN = 0x8004587D
WITHOUT_FLUSHING_THE_JOURNAL = struct.pack("I", 2)


class Disk:
    """An ext4 file system in a file, mounted on a node's data folder."""

    def __init__(self, image, folder):
        self._image = image
        self._folder = folder

    def replace(self):
        self.unmount()
        self._image.unlink(missing_ok=True)
        subprocess.run(["/sbin/mkfs.ext4", "-q", self._image, "2G"], check=True, capture_output=True)
        self.mount()

    def mount(self):
        # `mount -o loop` would reuse the dead file system, if another mount namespace has kept it alive.
        device = subprocess.check_output(
            ["/sbin/losetup", "--find", "--show", self._image], text=True
        ).strip()
        try:
            subprocess.run(["mount", device, self._folder], check=True)
        finally:
            subprocess.run(["/sbin/losetup", "--detach", device], check=True)  # takes effect at the unmount

    def unmount(self):
        if self._folder.is_mount():
            # Another test's mount namespace may keep it alive, and it must then write no more to the image.
            # That fails for one that has lost power, which writes nothing anyway.
            subprocess.run(["mount", "-o", "remount,ro", self._folder], check=False, capture_output=True)
            subprocess.run(["umount", self._folder], check=True)

    def lose_power(self):
        folder = os.open(self._folder, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING_THE_JOURNAL)
        os.close(folder)


class Site:
    """A cluster whose coordinators each have a Disk."""

    def __init__(self, cluster, stack):
        self.cluster = cluster
        self.disks = {
            node: Disk(cluster.folder / f"{node}.img", node.data_dir) for node in cluster.coordinators
        }
        for node, disk in self.disks.items():
            stack.callback(disk.unmount)
            node.kill()
            disk.replace()
        stack.callback(cluster.stop)
        self.start(*cluster.coordinators)
        cluster.wait_calm()

    def cut_power(self, *nodes):
        disks = [self.disks[node] for node in nodes if node in self.disks]
        # Frozen first, so that no node sees its disk fail.
        for node in nodes:
            node.freeze()
        for disk in disks:
            disk.lose_power()
        for node in nodes:
            node.kill()
        for disk in disks:
            disk.unmount()
            disk.mount()

    def start(self, *nodes):
        for node in nodes:
            node.restart()

    def restore(self, *nodes):
        began = time.monotonic()
        self.start(*nodes)
        self.cluster.wait_healthy()
        print(f"serving {time.monotonic() - began:.2f} s after starting {len(nodes)} nodes")

    def make_tokens(self, count):
        def made():
            return self.cluster.serving()[0].status()["counters"]["tokens"]

        before = made()
        wait_until(lambda: made() > before + count, "tokens")


@pytest.fixture
def spare_disk(tmp_path):
    """Mounted on `spare`. Skips the test where that cannot be done."""
    disk = Disk(tmp_path / "spare.img", tmp_path / "spare")
    (tmp_path / "spare").mkdir()
    try:
        disk.replace()
    except subprocess.CalledProcessError:
        pytest.skip("this user cannot mount a loop device")
    yield disk
    disk.unmount()


@pytest.fixture
def site(start_cluster, tmp_path, spare_disk):
    """Under load for the whole test. Afterwards every stream is read again, and the history is checked."""
    spare_disk.unmount()
    with contextlib.ExitStack() as stack:
        site = Site(start_cluster(**CLUSTER), stack)
        history, report = tmp_path / "history.jsonl", tmp_path / "report.json"
        load = site.cluster.spawn_bench(*LOAD, "--history", history, "--json", report)
        wait_until(lambda: "measuring" in (site.cluster.folder / "bench.log").read_text(), "the load")
        yield site
        site.make_tokens(1000)
        assert load.wait(5 * PATIENCE) == 0, site.cluster.logs()
        print(moehub("check", history, "--model", site.cluster.model, "--limit", 32).stdout.strip())
        assert json.loads(history.read_text().partition("\n")[0])["audited"]
        print("longest pause", json.loads(report.read_text())["longest_pause_ms"], "ms")


def test_one_coordinator(site):
    first = site.cluster.coordinators[0]
    site.cut_power(first)
    site.make_tokens(1000)
    site.restore(first)


@pytest.mark.parametrize("returning", [2, 1])
def test_two_coordinators(site, returning):
    lost = site.cluster.coordinators[:2]
    site.cut_power(*lost)
    site.restore(*lost[:returning])


@pytest.mark.parametrize("returning", [3, 2])
def test_every_node(site, returning):
    cluster = site.cluster
    bodies = [completion(seed, max_tokens=30_000) for seed in range(9)]
    streams = [cluster.coordinators[i % 3].stream(body).read(20) for i, body in enumerate(bodies)]
    site.cut_power(*cluster.nodes)
    assert all(stream.read().broken for stream in streams)

    # With no worker, a token can come only from a disk.
    site.start(*cluster.coordinators[:returning])
    for stream in streams:

        def resumed(stream=stream):
            with contextlib.suppress(ConnectionError):
                response = cluster.coordinators[0].resume(stream.stream_id)
                return response.status != 503 and response

        with contextlib.closing(wait_until(resumed, "a coordinator to answer")) as again:
            assert again.read(len(stream.tokens)).tokens == stream.tokens
    site.restore(*cluster.workers)


def test_a_replaced_worker_and_coordinator(site):
    first, second, _ = site.cluster.coordinators
    worker = site.cluster.workers[0]
    site.cut_power(first, worker)
    site.disks[first].replace()
    worker.wipe()
    site.restore(first, worker)
    site.cluster.wait_calm()
    site.cut_power(second)


def test_a_revoked_key_stays_revoked(spare_disk, tmp_path):
    keys = tmp_path / "spare" / "keys.toml"
    for name in ("ana", "bob"):
        moehub("key", "add", "--file", keys, name)
    moehub("key", "revoke", "--file", keys, "bob", "--offline")
    spare_disk.lose_power()
    spare_disk.unmount()
    spare_disk.mount()
    listed = moehub("key", "list", "--file", keys).stdout
    assert "ana" in listed
    assert "bob" not in listed


def test_a_changed_cluster_file_stays_changed(spare_disk, shared_cluster, tmp_path):
    config = tmp_path / "spare" / "cluster.toml"
    config.write_text((shared_cluster.dir / "cluster.toml").read_text())
    subprocess.run(["sync", "--file-system", config], check=True)
    moehub("plan", "--config", config, "--write", "--set", "stall_timeout_s=41")
    spare_disk.lose_power()
    spare_disk.unmount()
    spare_disk.mount()
    assert "stall_timeout_s = 41" in config.read_text()


def test_an_unmounted_image_is_whole_though_another_namespace_keeps_its_mount(spare_disk, tmp_path):
    (tmp_path / "spare/file").write_text("kept")
    holder = ["unshare", "--mount", "--propagation", "private", "sh", "-c", "echo; read line"]
    with subprocess.Popen(holder, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as namespace:
        namespace.stdout.readline()
        spare_disk.unmount()
        spare_disk.mount()
        assert (tmp_path / "spare/file").read_text() == "kept"
