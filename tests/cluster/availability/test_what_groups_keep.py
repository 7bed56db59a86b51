"""What one group keeps for another outlasts a restore, a removal and the loss of a group."""

import shutil
import signal
import subprocess

import pytest
from harness import MOEHUB, completion, moehub, wait_until
from saved_streams.test_old_disks import with_faked_clock

from availability.test_closing_a_group import requests_counted, run
from availability.test_forgotten_groups import forget_second_group
from availability.test_missed_pushes import Files, respond_in

SHORT_LIVES = ["deadline_s=4", "retention_s=4", "max_clock_skew_s=2", "key_groups=1"]


def back_up(node, folder):
    node.kill(signal.SIGINT)
    backup = shutil.copytree(node.data_dir, folder / f"{node.name}-backup")
    node.restart()
    wait_until(node.healthy)
    return backup


def lose(*nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.wipe()


def restore(cluster, node, backup, option="--accept-undone-erasures", logs=""):
    options = ["--name", node.name, "--from", backup, option, "--accept-undone-revocations", "--logs"]
    moehub("restore", "--config", cluster.dir / "cluster.toml", *options, input=logs)


def logs_of(cluster, *nodes):
    return "".join(log.read_text() for node in nodes for log in cluster.folder.rglob(f"{node.name}*.log"))


def status_of(node, response, **options):
    try:
        return node.get(f"/v1/responses/{response}", **options).status
    except OSError:
        return None


def test_a_restore_leaves_out_another_groups_tenure(start_cluster, tmp_path):
    files, staying, returning, _ = forget_second_group(start_cluster)
    cluster = files.cluster
    returning.wipe()
    files.give(staying, files.whole)
    returning.restart()
    wait_until(lambda: "counts again" in logs_of(cluster, returning), "it to begin anew")
    backup = back_up(staying, tmp_path)
    only_here = respond_in(0, staying)
    staying.kill(signal.SIGINT)
    restore(cluster, staying, backup, "--without-streams", logs_of(cluster, staying, returning))
    staying.restart()
    wait_until(lambda: status_of(staying, only_here) == 200, "the stream that only its disk had")
    assert "counts again" not in logs_of(cluster, staying)


def test_another_groups_loss_leaves_a_logged_cancel_standing(start_cluster, tmp_path):
    cluster = start_cluster(groups=2, coordinators=1, rtt_ms=20)
    own, other = cluster.coordinators

    def begin_in_first_group():
        stream = own.stream(completion(1, max_tokens=3000)).read(1)
        stream.close()
        return stream.stream_id.startswith("0000") and stream.stream_id

    stream_id = wait_until(begin_in_first_group)
    backup = back_up(own, tmp_path)
    assert own.cancel(stream_id).status == 200
    delivered = own.resume(stream_id).read().tokens
    lose(other)
    other.restart()
    wait_until(other.healthy)
    lose(own)
    restore(cluster, own, backup, logs=logs_of(cluster, own, other))
    own.restart()
    wait_until(own.healthy)
    again = own.resume(stream_id).read(len(delivered) + 1)
    again.close()
    assert again.tokens == delivered and again.error["code"] == "cancelled"


class Erased:
    """After a backup of group 0, two of its three responses are erased."""

    def __init__(self, cluster, folder):
        files = Files(cluster)
        self.cluster, self.first, self.second = cluster, files.first_group, files.others
        node = self.first[0]
        self.bob = moehub("key", "add", "--file", cluster.dir / "keys.toml", "bob").stdout.strip()

        def respond_as_bob():
            answer = node.post("/v1/responses", {"input": "his", "max_output_tokens": 4}, key=self.bob)
            return answer.status == 200 and answer.stream_id.startswith("0000") and answer.json()["id"]

        self.bobs = wait_until(respond_as_bob)
        source = respond_in(1, self.second[0])
        self.follow_up = respond_in(0, node, previous_response_id=source)
        self.kept = respond_in(0, node)
        self.backup = back_up(node, folder)
        self.early_backup = back_up(self.second[0], folder)
        cluster.wait_calm()
        run(cluster, "erase", "bob")
        assert node.request("DELETE", f"/v1/responses/{source}?follow_ups=erase").status == 200

    def restore_first_group(self):
        lose(*self.first)
        restore(self.cluster, self.first[0], self.backup)
        for node in self.first:
            node.restart()

    def statuses_at(self, node):
        return [status_of(node, self.bobs, key=self.bob), status_of(node, self.follow_up)]

    def check_they_never_show(self):
        def have_gone(node):
            statuses = self.statuses_at(node)
            assert 200 not in statuses
            return statuses == [404, 404] and status_of(node, self.kept) == 200

        for node in self.first:
            wait_until(lambda node=node: have_gone(node), f"{node} to know what was erased")


def test_a_restore_keeps_the_erasures_that_another_group_has(start_cluster, tmp_path):
    erased = Erased(start_cluster("--keys", groups=2, workers=4), tmp_path)
    erased.second[-1].kill()
    erased.restore_first_group()
    erased.check_they_never_show()


def test_a_restore_under_a_slow_clock_keeps_them_too(start_cluster, tmp_path):
    erased = Erased(start_cluster("--keys", groups=2, workers=4), tmp_path)
    lose(*erased.first)
    options = ["--config", erased.cluster.dir / "cluster.toml", "--name", "c0", "--from", erased.backup]
    argv = [MOEHUB, "restore", *options, "--accept-undone-erasures", "--accept-undone-revocations"]
    subprocess.run(with_faked_clock(argv, "FAKETIME=-1h"), check=True)
    for node in erased.first:
        node.restart()
    erased.check_they_never_show()


def test_restored_streams_wait_for_a_group_that_is_away(start_cluster, tmp_path):
    erased = Erased(start_cluster("--keys", groups=2, workers=4, coordinators=1), tmp_path)
    (restored,), (away,) = erased.first, erased.second
    away.kill()
    erased.restore_first_group()
    wait_until(lambda: "erasures of group 1" in logs_of(erased.cluster, restored), "it to wait")
    assert (
        "every other group"
        in wait_until(lambda: status_of(restored, erased.kept) and restored.get("/health")).text()
    )
    assert erased.statuses_at(restored) == [503, 503]
    away.restart()
    erased.check_they_never_show()


@pytest.mark.parametrize("when", ["at once", "later"])
def test_the_erasures_of_a_later_backup_reach_the_other_group(start_cluster, tmp_path, when):
    erased = Erased(start_cluster("--keys", groups=2, workers=4, coordinators=1), tmp_path)
    (first,), (second,) = erased.first, erased.second
    respond_in(1, second)
    later_backup = back_up(second, tmp_path / "later")
    lose(second)
    if when == "later":
        restore(erased.cluster, second, erased.early_backup)
        second.restart()
    erased.restore_first_group()
    if when == "later":
        wait_until(lambda: status_of(first, erased.kept) == 200, "the restore")
        second.kill()
    restore(erased.cluster, second, later_backup)
    second.restart()
    if when == "later":
        wait_until(lambda: erased.statuses_at(first) == [404, 404], "the erasures to come")
    erased.check_they_never_show()


def remove_first_group(cluster):
    cluster.wait_calm()
    assert cluster.node("c0").stream(completion(1)).read().tokens
    respond_in(0, cluster.node("c0"))
    counted = requests_counted(cluster)
    run(cluster, "group", "switch", "--from", 0, "--to", 1)
    run(cluster, "group", "remove", 0, "--and-saved-streams", "--lose-streams")
    cluster.node("c0").kill()
    return counted


def removed_groups_at(node):
    try:
        answer = node.get("/usage")
        return answer.status == 200 and [group["group"] for group in answer.json()["removed_groups"]]
    except OSError:
        return None


def test_a_group_that_missed_a_hand_over_gets_the_counts_from_another(start_cluster):
    cluster = start_cluster("--keys", groups=3, workers=6, coordinators=1)
    remove_first_group(cluster)
    newcomer = cluster.node("c2")
    lose(newcomer)
    newcomer.restart()
    wait_until(lambda: removed_groups_at(newcomer) == [0], "the counts to spread")
    cluster.node("c1").kill()
    newcomer.restart()
    assert wait_until(lambda: removed_groups_at(newcomer)) == [0]


def test_a_new_group_with_an_old_folder_charges_every_request(start_cluster, tmp_path):
    cluster = start_cluster("--keys", groups=2, workers=4, coordinators=1, set=SHORT_LIVES)
    files = Files(cluster)
    (staying,), (returning,) = files.first_group, files.others
    respond_in(1, returning)
    old_folder = back_up(returning, tmp_path)
    for _ in range(5):
        respond_in(1, returning)
    before = requests_counted(cluster)
    run(cluster, "group", "switch", "--from", 1, "--to", 0)
    listed = files.shared.read_text()
    run(cluster, "group", "remove", 1, "--and-saved-streams", "--lose-streams")
    lose(returning)
    wait_until(lambda: len(staying.status()["groups"]) == 1, "the removal")
    shutil.copytree(old_folder, returning.data_dir, dirs_exist_ok=True)
    files.shared.write_text(listed)
    returning.restart()
    for worker in cluster.workers[2:]:
        worker.restart()
    run(cluster, "group", "switch", "--from", 0, "--to", 1, "--wait", 60)
    assert requests_counted(cluster) == before

    def is_saved_by_group_1():
        answer = returning.stream(completion(len(served))).read()
        served.extend([answer.stream_id] if answer.status == 200 else [])
        return answer.status == 200 and answer.stream_id.startswith("0001")

    served = []
    wait_until(is_saved_by_group_1, "a stream in group 1")
    assert requests_counted(cluster) == before + len(served)
    run(cluster, "group", "switch", "--from", 1, "--to", 0)
    run(cluster, "group", "remove", 1, "--and-saved-streams", "--lose-streams")
    returning.kill()
    assert requests_counted(cluster) == before + len(served)


@pytest.mark.xfail(
    reason="a backup holds only its own group's counts", raises=pytest.fail.Exception, strict=True
)
def test_a_backup_from_before_a_removal_has_the_removed_groups_counts(start_cluster, tmp_path):
    cluster = start_cluster("--keys", groups=2, workers=4, coordinators=1)
    heir = cluster.node("c1")
    cluster.wait_calm()
    respond_in(0, cluster.node("c0"))
    at_the_backup = requests_counted(cluster)
    backup = back_up(heir, tmp_path)
    remove_first_group(cluster)
    lose(heir)
    restore(cluster, heir, backup, "--without-streams")
    heir.restart()
    forget = ["group", "forget", 0, "--accept-undone-erasures", "--config", cluster.dir / "cluster.toml"]
    wait_until(lambda: moehub(*forget, check=False).returncode == 0, "group 0 to be forgotten")
    if requests_counted(cluster) < at_the_backup:
        pytest.fail("usage is less than at the backup")
