"""A restore is given another cluster's backup or log lines, or only a part of its own logs."""

import os
import re
import shutil
import socket

import pytest
from harness import completion, moehub, wait_until

WITH_STREAMS = "--accept-undone-erasures"


class Lone:
    """A lone coordinator with one stream, which is in its backup."""

    def __init__(self, cluster):
        self.cluster, self.node = cluster, cluster.coordinators[0]
        self.stream = self.node.stream(completion(1)).read()
        self.backup = self.back_up("backup")

    def back_up(self, name):
        self.node.kill()
        backup = shutil.copytree(self.node.data_dir, self.cluster.folder / name)
        self.start()
        return backup

    def start(self):
        self.node.restart()
        self.cluster.wait_calm()

    def log(self):
        files = ("up/logs/c0.log", "c0-restarted.log")
        return "".join((self.cluster.folder / file).read_text() for file in files)

    def erase_all(self):
        moehub("erase", "(keyless)", "--dir", self.cluster.dir)
        wait_until(lambda: "erased stream=all" in self.log(), "the log")

    def change_secret(self, secret):
        (self.cluster.dir / "secret").write_text(secret)
        for node in self.cluster.nodes:
            node.restart()
        self.cluster.wait_calm()

    def lose_disk(self):
        self.node.kill()
        self.node.wipe()

    def restore(self, *more, backup=None, **options):
        which = ["--config", self.cluster.dir / "cluster.toml", "--name", "c0"]
        return moehub("restore", *which, "--from", backup or self.backup, *more, **options)

    def refusal(self, *more, **options):
        done = self.restore(*more, check=False, **options)
        assert done.returncode != 0
        return done.stderr

    def has_the_stream(self):
        self.start()
        response = self.node.resume(self.stream.stream_id)
        return response.status != 404 and response.read().chunks == self.stream.chunks


@pytest.fixture
def ours(start_cluster):
    return Lone(start_cluster(coordinators=1, workers=2))


def test_another_clusters_backup_is_refused_and_its_log_lines_are_left_out(ours, start_cluster):
    other = Lone(start_cluster(coordinators=1, workers=2))
    other.erase_all()
    theirs = other.back_up("with-the-erasure")
    ours.lose_disk()
    for option in ("--check", WITH_STREAMS):
        assert "another secret" in ours.refusal(option, backup=theirs)
    assert "left out" in ours.restore("--logs", WITH_STREAMS, input=other.log() + ours.log()).stdout
    assert ours.has_the_stream()


def test_another_clusters_log_lines_of_0_12_erase_nothing(ours, start_cluster):
    other = Lone(start_cluster(coordinators=1, workers=2))
    other.erase_all()
    lines = re.findall(r"(?m)^(.*erased stream=all.*) cluster=", other.log())
    ours.lose_disk()
    logs = "".join(f"{line}\n" for line in lines) + ours.log()
    assert f"left out {len(lines)} lines" in ours.restore("--logs", WITH_STREAMS, input=logs).stdout
    assert ours.has_the_stream()


def test_a_backup_that_names_no_cluster_is_taken_only_on_the_operators_word(ours):
    (ours.backup / "cluster-marks").unlink()
    ours.lose_disk()
    assert "--accept-unmarked-backup" in ours.restore("--check").stdout
    for option in ("--dry-run", "--without-streams", WITH_STREAMS):
        assert "--accept-unmarked-backup" in ours.refusal(option, input=ours.log())
        assert not any(ours.node.data_dir.iterdir())
    ours.restore("--logs", WITH_STREAMS, "--accept-unmarked-backup", input=ours.log())
    assert ours.has_the_stream()


def test_no_log_however_whole_brings_a_stream_back(ours):
    ours.erase_all()
    ours.lose_disk()
    lines = ours.log().splitlines(keepends=True)
    for end in range(len(lines) + 1):
        refusal = ours.refusal("--logs", input="".join(lines[:end]))
        assert "--without-streams" in refusal and WITH_STREAMS in refusal
        assert not any(ours.node.data_dir.iterdir())
    assert "excludes" in ours.refusal("--without-streams", WITH_STREAMS)
    without_the_end = "".join(line for line in lines if "erased stream" not in line)
    ours.restore("--logs", "--without-streams", input=without_the_end)
    assert not ours.has_the_stream()


def test_a_group_that_was_opened_after_its_backup_stays_open(ours):
    def order(**body):
        def saved():
            try:
                response = ours.node.post("/admin/closure", body)
            except ConnectionError:
                return None
            return response.status == 200 and response.json()["state"]

        return wait_until(saved, "the order")

    order(group=0, version=1, state="closed")
    ours.node.kill()
    closed = shutil.copytree(ours.node.data_dir, ours.cluster.folder / "closed")
    ours.node.restart()
    order(group=0, version=2, state="open")
    wait_until(lambda: "ledger row=" in ours.log().partition("be open")[2], "the log")
    ours.lose_disk()
    for author, state in (("c9", "closed"), ("c0", "open")):
        logs = ours.log().replace(" c0 info: ", f" {author} info: ")
        ours.restore("--logs", WITH_STREAMS, backup=closed, input=logs)
        ours.node.restart()
        assert order() == state
        ours.node.kill()


def test_backups_and_logs_outlast_changes_of_the_secret(ours):
    ours.change_secret("a" * 32)
    ours.erase_all()
    ours.change_secret("b" * 32)
    wait_until(lambda: ours.restore("--check", check=False).returncode == 0, "the note")
    ours.lose_disk()
    option = ours.refusal("--check").split()[-2:]
    ours.restore("--logs", WITH_STREAMS, *option, input=ours.log())
    assert not ours.has_the_stream()


def test_lines_under_a_later_secret_are_not_left_out_unasked(ours):
    secret = ours.cluster.dir / "secret"
    first = secret.read_text()
    ours.change_secret("b" * 32)
    ours.erase_all()
    ours.lose_disk()
    secret.write_text(first)
    refusal = ours.refusal("--logs", WITH_STREAMS, input=ours.log())
    hint = re.search(r"later secret.* (--former-mark) (\w{8})", refusal)
    ours.restore("--logs", WITH_STREAMS, *hint.groups(), input=ours.log())
    for worker in ours.cluster.workers:
        worker.restart()
    assert not ours.has_the_stream()


def test_a_backup_whose_mark_is_damaged_is_restored_only_on_the_operators_word(ours):
    note = ours.backup / "cluster-marks"
    note.write_text("9" + note.read_text()[1:])
    ours.lose_disk()
    hint = re.search(r"is damaged.* (--former-mark) (\w{8})", ours.refusal(WITH_STREAMS))
    ours.restore(WITH_STREAMS, *hint.groups())
    assert ours.has_the_stream()


def test_a_read_error_is_not_the_end_of_the_logs(ours):
    ours.lose_disk()
    ours_end, theirs = socket.socketpair()
    with ours_end, theirs:
        ours_end.sendall(ours.log().encode())
        os.set_blocking(theirs.fileno(), False)
        assert "could not be read" in ours.refusal("--logs", stdin=theirs)


def test_a_restore_that_cannot_sync_fails(ours, tmp_path):
    ours.node.restart_with_library("int syncfs(int file) { return -1; }", tmp_path / "fault.so")
    ours.node.kill()
    faulty = os.environ | dict(word.split("=", 1) for word in ours.node.argv[1:3])
    assert "cannot sync" in ours.refusal(WITH_STREAMS, env=faulty)
