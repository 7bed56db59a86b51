"""A restore is given another cluster's backup or log lines, or only a part of its own logs."""

import os
import re
import shutil
import socket

import pytest
from harness import completion, moehub, wait_until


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
    for option in ("--check", "--accept-undone-erasures"):
        assert "another secret" in ours.refusal(option, backup=theirs)
    assert "left out" in ours.restore("--logs", input=other.log() + ours.log()).stdout
    assert ours.has_the_stream()


@pytest.mark.xfail(reason="nothing in such a line names its cluster", raises=AssertionError, strict=True)
def test_another_clusters_log_lines_of_0_12_erase_nothing(ours, start_cluster):
    other = Lone(start_cluster(coordinators=1, workers=2))
    other.erase_all()
    lines = re.findall(r"(?m)^(.*erased stream=all.*) cluster=", other.log())
    ours.lose_disk()
    ours.restore("--logs", input="".join(f"{line}\n" for line in lines) + ours.log())
    assert ours.has_the_stream()


def test_a_backup_that_names_no_cluster_is_taken_only_on_the_operators_word(ours):
    (ours.backup / "cluster-marks").unlink()
    ours.lose_disk()
    assert "--accept-unmarked-backup" in ours.restore("--check").stdout
    for option in ("--logs", "--accept-undone-erasures"):
        assert "--accept-unmarked-backup" in ours.refusal(option, input=ours.log())
        assert not any(ours.node.data_dir.iterdir())
    ours.restore("--logs", "--accept-unmarked-backup", input=ours.log())
    assert ours.has_the_stream()


@pytest.mark.xfail(reason="they look like whole logs of an earlier crash", raises=AssertionError, strict=True)
def test_logs_that_have_lost_their_ends_undo_no_erasure(ours):
    without_the_end = ours.log()
    ours.erase_all()
    ours.lose_disk()
    ours.restore("--logs", input=without_the_end[: without_the_end.rindex("\n") + 1], check=False)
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
        ours.restore("--logs", "--accept-undone-erasures", backup=closed, input=logs)
        ours.node.restart()
        assert order() == state
        ours.node.kill()


def test_backups_and_logs_outlast_changes_of_the_secret(ours):
    def change_secret(letter):
        (ours.cluster.dir / "secret").write_text(letter * 32)
        for node in ours.cluster.nodes:
            node.restart()
        ours.cluster.wait_calm()

    change_secret("a")
    ours.erase_all()
    change_secret("b")
    wait_until(lambda: ours.restore("--check", check=False).returncode == 0, "the note")
    ours.lose_disk()
    option = ours.refusal("--check").split()[-2:]
    ours.restore("--logs", *option, input=ours.log())
    assert not ours.has_the_stream()


def test_logs_that_are_empty_rotated_or_have_a_gap_are_refused(ours):
    ours.erase_all()
    assert (
        ours.node.request("DELETE", f"/v1/streams/{ours.node.stream(completion(2)).read().stream_id}").status
        == 200
    )
    wait_until(lambda: "found=yes" in ours.log().split("stream=all")[-1], "the log")
    before_the_restart = ours.log()
    ours.start()
    ours.lose_disk()
    with_a_gap = "".join(line for line in ours.log().splitlines(keepends=True) if "stream=all" not in line)
    for part in ("", ours.log().removeprefix(before_the_restart), with_a_gap):
        assert "--accept-undone-erasures" in ours.refusal("--logs", input=part)
        assert not any(ours.node.data_dir.iterdir())
    ours.restore("--logs", input=ours.log())
    assert not ours.has_the_stream()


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
    assert "cannot sync" in ours.refusal("--logs", input=ours.log(), env=faulty)
