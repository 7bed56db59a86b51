"""The counts of earlier releases carry on, and none of their streams counts again."""

import json
import operator
import struct
import time

import pytest
from harness import moehub
from saved_streams.test_old_stores import stop_and_replace_stores

from access.test_usage_faults import COUNTS, replace_disk


def by_key(usage):
    counts = {name: [counts[count] for count in COUNTS] for name, counts in usage["keys"].items()}
    return {name: own for name, own in counts.items() if any(own)}


def sum_of_files(paths):
    """After a version, a time and their number, each account has an owner, a name and three counts."""
    sums = {}
    for data in (path.read_bytes() for path in paths):
        at = 16
        for _ in range(*struct.unpack_from("<I", data, 12)):
            (length,) = struct.unpack_from("<I", data, at + 8)
            name, *counts = struct.unpack_from(f"<{length}s3Q", data, at + 12)
            sums[name.decode()] = list(map(operator.add, counts, sums.get(name.decode(), [0, 0, 0])))
            at += 36 + length
    return sums


class Upgraded:
    def __init__(self, cluster):
        self.cluster = cluster
        self.put_old_folders_back()
        self.made = json.loads((cluster.dir / "made.json").read_text())
        cluster.api_key = self.made["admin"]
        self.old = sum_of_files(node.data_dir / f"{node.name}.usage" for node in cluster.coordinators)

    def put_old_folders_back(self):
        stop_and_replace_stores(self.cluster, "59caa6e-whole")

    def start(self):
        for node in self.cluster.coordinators:
            node.restart()
        self.cluster.wait_calm()
        # Each answers only once it has imported its own file.
        return [node.get("/usage").json() for node in self.cluster.coordinators][-1]

    def usage(self):
        return by_key(self.cluster.coordinators[1].get("/usage").json())


@pytest.fixture
def upgraded(start_cluster):
    return Upgraded(start_cluster("--keys", rtt_ms=2))


def test_old_counts_are_imported_once_though_starts_are_cut_short_and_disks_are_lost(upgraded):
    for seconds in (0.02, 0.05, 0.1, 0.15, 0.2, 0.3):
        for node in upgraded.cluster.coordinators:
            node.restart()
        time.sleep(seconds)
    assert by_key(upgraded.start()) == upgraded.old
    for node in upgraded.cluster.coordinators:
        replace_disk(upgraded.cluster, node)
    assert upgraded.usage() == upgraded.old


def test_an_old_stream_that_goes_on_adds_only_its_new_tokens(upgraded):
    stream = next(one for one in upgraded.made["streams"] if one["kind"] == "unfinished")
    key = upgraded.made["keys"][stream["user"]]
    node = upgraded.cluster.coordinators[2]
    upgraded.start()
    old_length = node.cancel(stream["id"], key=key).json()["length"]
    assert upgraded.usage() == upgraded.old

    upgraded.put_old_folders_back()
    upgraded.start()
    node.resume(stream["id"], key=key).read(old_length + 30)
    length = node.cancel(stream["id"], key=key).json()["length"]
    upgraded.old[stream["user"]][2] += length - old_length
    assert upgraded.usage() == upgraded.old


def test_an_old_backup_adds_nothing_that_is_counted_and_brings_back_what_is_lost(upgraded):
    cluster = upgraded.cluster

    def restore():
        config = cluster.dir / "cluster.toml"
        moehub(
            "restore",
            "--config",
            config,
            "--name",
            "c0",
            "--from",
            cluster.dir / "backup",
            "--accept-undone-erasures",
            "--accept-undone-revocations",
            "--accept-unmarked-backup",
        )

    upgraded.start()
    cluster.coordinators[0].kill()
    restore()
    assert by_key(upgraded.start()) == upgraded.old

    for node in cluster.coordinators:
        node.kill()
        node.wipe()
    restore()
    assert by_key(upgraded.start()) == sum_of_files([cluster.dir / "backup/c0.usage"])


def test_a_damaged_file_is_told_of_and_kept(upgraded):
    file = upgraded.cluster.coordinators[0].data_dir / "c0.usage"
    whole = file.read_bytes()
    file.write_bytes(whole.replace(b"ana", b"anb"))
    assert "anb" not in upgraded.start()["keys"]
    assert "c0.usage is damaged" in upgraded.cluster.logs(lines=1000)
    file.write_bytes(whole)
    assert by_key(upgraded.start()) == upgraded.old
