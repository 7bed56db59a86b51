"""docs/operating/backup.md, run as written."""

import os
import resource
import shutil
import subprocess

import pytest
from harness import completion, moehub, wait_until
from procedures import commands_of, follow

BACK_UP, RESTORE = commands_of("backup.md")
NO_LOGS = "journalctl() { return 1; }\n"
WITH_STREAMS = "--accept-undone-erasures"
LONG = completion(2, max_tokens=600)


class Operator:
    def __init__(self, cluster, folder, node):
        self.cluster, self.folder, self.node = cluster, folder, cluster.node(node)
        self.archive = folder / f"{node}.tar.gz"
        cluster.wait_calm()

    def follow(self, commands, succeeds):
        variables = {"NODE": self.node.name, "HOST": "here", "DATA": str(self.cluster.dir)}
        variables["COORDINATORS"] = " ".join(f"{node.name}@here" for node in self.cluster.coordinators)
        variables["MOEHUB_CONFIG"] = str(self.cluster.dir / "cluster.toml")
        follow(self.cluster, commands, self.folder, succeeds, **variables)
        self.cluster.wait_calm()

    def back_up(self, fault="", succeeds=True):
        lines = BACK_UP.splitlines(keepends=True)
        if len(self.cluster.coordinators) == 1:
            lines = [line for line in lines if "moehub drain" not in line]
        self.follow(fault + "\n" + "".join(lines), succeeds)

    def restore(self, succeeds=True, logs=False, option=WITH_STREAMS):
        self.follow(f"RESTORE_OPTIONS={option}\n{'' if logs else NO_LOGS}{RESTORE}", succeeds)

    def lose_disks(self, *names):
        """Stops every coordinator first, so that none is refilled."""
        for node in self.cluster.serving():
            node.kill()
        for name in names:
            shutil.rmtree(self.cluster.node(name).data_dir)


@pytest.fixture
def group(start_cluster, tmp_path):
    return Operator(start_cluster(rtt_ms=2, set="reader_grace_s=0"), tmp_path, "c1")


@pytest.fixture
def lone(start_cluster, tmp_path):
    return Operator(start_cluster(coordinators=1, workers=2), tmp_path, "c0")


def erase(node, stream):
    assert node.request("DELETE", f"/v1/streams/{stream.stream_id}").status == 200


def test_one_backup_restores_a_whole_group(group):
    cluster, first = group.cluster, group.cluster.coordinators[0]
    finished = first.stream(completion(1)).read()
    group.node.stream(completion(4)).read()
    unfinished = first.stream(LONG).read(3)
    unfinished.close()

    group.back_up()
    assert group.archive.stat().st_mode & 0o077 == 0
    later = first.stream(completion(3)).read()

    group.lose_disks("c0", "c1", "c2")
    group.restore()
    assert group.node.get("/usage").json()["keys"]["(no key)"]["requests"] == 3
    for node in cluster.coordinators:
        assert node.resume(finished.stream_id).read().chunks == finished.chunks
        assert node.resume(later.stream_id).status == 404
    assert cluster.finish(first.resume(unfinished.stream_id)) == cluster.expected(LONG)
    assert not any(row["disk_damaged_at"] for row in first.status()["nodes"])


def test_a_backup_has_the_streams_that_its_coordinator_had_missed(group):
    first = group.cluster.coordinators[0]
    resource.prlimit(group.node.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    streams = [first.stream(completion(seed, max_tokens=3)).read() for seed in range(20)]
    group.back_up()
    group.lose_disks("c0", "c1", "c2")
    group.restore()
    for stream in streams:
        assert first.resume(stream.stream_id).read().chunks == stream.chunks


def test_a_backup_is_of_the_folder_that_the_cluster_file_names(lone):
    lone.node.kill()
    config, old = lone.cluster.dir / "cluster.toml", lone.node.data_dir
    lone.node.data_dir = old.with_name("new")
    config.write_text(config.read_text().replace(str(old), str(lone.node.data_dir)))
    lone.node.restart()
    lone.cluster.wait_calm()
    stream = lone.node.stream(completion(1)).read()
    lone.back_up()
    lone.lose_disks("c0")
    assert (old / "records").exists()
    lone.restore()
    assert lone.node.resume(stream.stream_id).read().chunks == stream.chunks


def test_a_rebooted_coordinator_has_not_caught_up_while_a_peer_is_away(group):
    group.cluster.node("c2").kill()
    group.node.reboot()
    group.cluster.wait_healthy()
    done = moehub("wait", "c1", "--dir", group.cluster.dir, "--wait", 1, check=False)
    assert done.returncode == 1 and "has not caught up" in done.stderr


def test_a_backup_that_fails_at_any_step_leaves_the_last_one(lone):
    stream = lone.node.stream(completion(1)).read()
    lone.back_up()
    good = lone.archive.read_bytes()
    packing = 'tar() { case "$*" in *" -c"*) %s;; *) command tar "$@";; esac; }'
    for fault in (
        "ssh() { return 255; }",
        packing % 'command tar "$@" | head -c 1000; return 255',
        packing % 'command tar "$@" | head -c 1000',
        packing % 'command tar --exclude "*.sst" "$@"',
        packing % 'command tar --exclude records "$@"',
        packing % "kill -TERM $BASHPID",
        "sync() { return 1; }",
    ):
        lone.back_up(fault, succeeds=False)
        assert lone.node.alive() and lone.archive.read_bytes() == good, fault
        assert list(lone.folder.iterdir()) == [lone.archive], fault
    lone.back_up()
    assert (lone.folder / "c0.previous.tar.gz").read_bytes() == good
    lone.lose_disks("c0")
    lone.restore()
    assert lone.node.resume(stream.stream_id).read().chunks == stream.chunks


def test_a_restore_refuses_a_wrong_archive_before_it_stops_anything(group):
    group.back_up()
    group.node = group.cluster.node("c2")
    anothers = group.archive.rename(group.folder / "c2.tar.gz")
    pids = [node.pid for node in group.cluster.serving()]
    group.restore(succeeds=False)
    subprocess.run(["tar", "-czf", anothers, "-T", "/dev/null"], check=True)
    group.restore(succeeds=False)
    assert [node.pid for node in group.cluster.serving()] == pids


@pytest.mark.parametrize("lost", [(), ("c0", "c1"), ("c0", "c2")], ids=["none", "its-own", "the-others"])
def test_a_restore_keeps_what_any_disk_that_is_left_knows(group, lost):
    first = group.cluster.coordinators[0]
    erased = first.stream(completion(1)).read()
    cancelled = first.stream(LONG | {"max_tokens": 2000}).read(3)
    cancelled.close()
    group.back_up()
    erase(first, erased)
    assert first.cancel(cancelled.stream_id).status == 200
    tokens = first.resume(cancelled.stream_id).read().tokens
    later = first.stream(completion(3)).read()
    # A restart leaves on each disk all that the others have.
    for node in group.cluster.coordinators:
        node.restart()
        group.cluster.wait_calm()

    group.lose_disks(*lost)
    group.restore()
    for node in group.cluster.coordinators:
        assert node.resume(erased.stream_id).status == 404
        again = node.resume(cancelled.stream_id).read()
        assert (again.tokens, again.error["code"]) == (tokens, "cancelled")
        assert node.resume(later.stream_id).read().chunks == later.chunks


def test_a_restore_keeps_the_erasures_on_a_damaged_lone_disk(lone):
    kept, erased = (lone.node.stream(completion(seed)).read() for seed in (1, 2))
    lone.back_up()
    erase(lone.node, erased)
    lone.node.kill()
    for table in lone.node.data_dir.rglob("*.sst"):
        os.truncate(table, 10)

    lone.restore()
    assert lone.node.resume(kept.stream_id).read().chunks == kept.chunks
    assert lone.node.resume(erased.stream_id).status == 404
    assert list(lone.node.data_dir.glob("damaged-*/*.sst"))


def test_a_restore_sets_aside_one_copy_of_only_the_stores_own_files(lone):
    kept = lone.node.stream(completion(1)).read()
    lone.back_up()
    lone.node.kill()
    records = lone.node.data_dir / "records"
    (records / "CURRENT").write_text("nonsense")
    (records / "notes").symlink_to("nowhere")
    (lone.node.data_dir / "damaged-unfinished").mkdir()  # as an interrupted restore leaves it

    lone.restore()
    assert lone.node.resume(kept.stream_id).read().chunks == kept.chunks
    [aside] = lone.node.data_dir.glob("damaged-*")
    assert (aside / "CURRENT").read_text() == "nonsense"
    assert (records / "notes").is_symlink()


def test_a_restore_keeps_the_erasures_that_only_the_logs_know(group):
    first, _, last = group.cluster.coordinators
    kept, erased = (first.stream(completion(seed)).read() for seed in (1, 2))
    group.back_up()
    erase(last, erased)
    wait_until(lambda: "erased stream=" in group.cluster.logs(), "the log")
    group.lose_disks("c0", "c1", "c2")
    group.restore(logs=True)
    assert first.resume(kept.stream_id).read().chunks == kept.chunks
    assert first.resume(erased.stream_id).status == 404

    moehub("erase", "(keyless)", "--dir", group.cluster.dir)
    wait_until(lambda: "erased stream=all" in group.cluster.logs(), "the log")
    group.lose_disks("c0", "c1", "c2")
    group.restore(logs=True)
    assert first.resume(kept.stream_id).status == 404


def test_a_restore_shows_no_stream_of_the_backup_unasked(group):
    first = group.cluster.coordinators[0]
    erased, kept = (first.stream(completion(seed)).read() for seed in (1, 2))
    unfinished = first.stream(LONG).read(30)
    unfinished.close()
    group.back_up()
    erase(first, erased)
    group.lose_disks("c0", "c1", "c2")
    for node in group.cluster.coordinators:
        node.restart()
    group.cluster.wait_calm()
    later = first.stream(completion(3)).read()

    pids = [node.pid for node in group.cluster.serving()]
    group.restore(succeeds=False, logs=True, option="")
    assert [node.pid for node in group.cluster.serving()] == pids

    group.restore(option="--without-streams")
    for node in group.cluster.coordinators:
        assert {node.resume(one.stream_id).status for one in (erased, kept, unfinished)} == {404}
        assert node.resume(later.stream_id).read().chunks == later.chunks
    usage = first.get("/usage").json()["keys"]["(no key)"]
    assert usage["requests"] == 4
    assert usage["completion_tokens"] >= sum(len(one.tokens) for one in (erased, kept, unfinished, later))

    group.restore(logs=True)
    assert first.resume(kept.stream_id).read().chunks == kept.chunks
    assert first.resume(erased.stream_id).status == 404
    assert first.get("/usage").json()["keys"]["(no key)"]["requests"] == 4


def test_a_backup_whose_streams_have_expired_needs_no_option(start_cluster, tmp_path):
    lone = Operator(start_cluster(coordinators=1, workers=2, set="retention_s=5"), tmp_path, "c0")
    stream = lone.node.stream(completion(1)).read()
    lone.back_up()
    wait_until(lambda: lone.node.resume(stream.stream_id).status == 404, "the expiry")
    lone.lose_disks("c0")
    lone.restore(option="")
    assert lone.node.resume(stream.stream_id).status == 404
    assert lone.node.get("/usage").json()["keys"]["(no key)"]["completion_tokens"] == len(stream.tokens)


def test_a_restore_keeps_a_delete_of_an_expired_stream(start_cluster, tmp_path):
    group = Operator(start_cluster(rtt_ms=2, set=["reader_grace_s=0", "retention_s=5"]), tmp_path, "c1")
    first = group.cluster.coordinators[0]
    stream = first.stream(LONG).read(3)
    stream.close()
    group.back_up()
    first.resume(stream.stream_id).read()
    wait_until(lambda: first.resume(stream.stream_id).status == 404, "the expiry")
    assert first.request("DELETE", f"/v1/streams/{stream.stream_id}").status == 404
    wait_until(lambda: "erased stream=" in group.cluster.logs(1000), "the log")
    group.lose_disks("c0", "c1", "c2")
    group.restore(logs=True)
    assert first.resume(stream.stream_id).status == 404


def cancel_after_a_backup(group, survivor):
    """Returns the stream's id and tokens."""
    first, _, last = group.cluster.coordinators
    stream = first.stream(LONG | {"max_tokens": 3000}).read(3)
    stream.close()
    group.back_up()
    if survivor:
        last.kill()
    first.resume(stream.stream_id).read(100).close()
    assert first.cancel(stream.stream_id).status == 200
    return stream.stream_id, first.resume(stream.stream_id).read().tokens


@pytest.mark.parametrize("survivor", [False, True])
def test_a_cancel_that_only_a_log_has_stands(group, survivor):
    stream_id, delivered = cancel_after_a_backup(group, survivor)
    group.lose_disks("c0", "c1", *([] if survivor else ["c2"]))
    group.restore(logs=True)
    again = group.cluster.coordinators[2].resume(stream_id).read()
    assert again.error["code"] == "cancelled" and again.tokens == delivered


@pytest.mark.parametrize("survivor", [False, True])
def test_a_cancel_that_an_earlier_restore_undid_cuts_no_token(group, survivor):
    stream_id, delivered = cancel_after_a_backup(group, survivor)
    for logs in (False, True):
        group.lose_disks("c0", "c1", *([] if survivor else ["c2"]))
        group.restore(logs=logs)
        again = group.cluster.coordinators[2].resume(stream_id).read(len(delivered) + 50)
        again.close()
        assert len(again.tokens) > len(delivered) and again.tokens[: len(delivered)] == delivered
        delivered = again.tokens


def test_linked_folders_are_backed_up_and_restored(lone, tmp_path_factory):
    stream = lone.node.stream(completion(1)).read()
    lone.node.kill()
    large = tmp_path_factory.mktemp("large")
    for folder in (lone.node.data_dir / "records", lone.node.data_dir):
        folder.symlink_to(folder.rename(large / folder.name))
    lone.node.restart()
    lone.cluster.wait_calm()
    lone.back_up()
    lone.node.kill()
    shutil.rmtree(large / "records")
    (large / "records").mkdir()
    lone.restore()
    assert lone.node.resume(stream.stream_id).read().chunks == stream.chunks
    assert list((large / "records").iterdir())


def test_another_groups_backup_is_refused(start_cluster):
    cluster = start_cluster(groups=2, coordinators=1)
    other = cluster.node("c1")
    wait_until(lambda: other.stream(completion(1)).read().stream_id.startswith("0001"), "a stream of its own")
    other.kill()
    options = ("--check", "--config", cluster.dir / "cluster.toml", "--from", other.data_dir)
    assert (
        "streams of group 1"
        in moehub("restore", "--accept-undone-erasures", *options, "--name", "c0", check=False).stderr
    )
    moehub("restore", "--accept-undone-erasures", *options, "--name", "c1")
