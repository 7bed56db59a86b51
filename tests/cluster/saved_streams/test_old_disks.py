"""Disks that are put back, given up or taken over by other coordinators, and clocks that are wrong."""

import os
import re
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from harness import PAGES, completion, moehub, wait_until

from saved_streams.test_damage import assert_serves, finish_streams, health
from saved_streams.test_power_loss import Disk, spare_disk  # noqa: F401 (a fixture)

ENDLESS = completion(1, max_tokens=30000)


def restart(*nodes):
    for node in nodes:
        node.restart()
    for node in nodes:
        wait_until(node.healthy, f"{node} to serve")


def reboot(node):
    node.reboot()
    wait_until(node.healthy, f"{node} to serve")


def kill(*nodes):
    for node in nodes:
        node.kill()


def declare_lost(cluster, *arguments):
    return moehub("declare-lost", "--dir", cluster.dir, *arguments, check=False)


@pytest.fixture
def distrust_restarts():
    return False


@pytest.fixture
def group(start_cluster, distrust_restarts):
    cluster = start_cluster(workers=3, rtt_ms=2, set=["distrust_restarts=1"] * distrust_restarts)
    cluster.wait_calm()
    return cluster


def test_giving_up_delivered_tokens_takes_a_word_of_its_own(group):
    behind, wiped, lost = group.coordinators
    behind.kill()
    (stream_id,) = finish_streams(wiped, 1)
    kill(wiped, lost)
    wiped.wipe()
    restart(behind, wiped)

    refused = declare_lost(group, lost.name)
    assert refused.returncode != 0
    assert "--accept-loss" in refused.stderr
    assert behind.resume(stream_id).status == 503
    assert declare_lost(group, lost.name, "--accept-loss").returncode == 0
    wait_until(lambda: behind.resume(stream_id).status == 404, "the stream to be given up")


def test_a_declaration_that_arrives_late_does_nothing(group):
    first, restarted, absent = group.coordinators
    path = f"/admin/nodes/{absent.name}"
    ticket = first.post(f"{path}/ticket").json()["message"]
    absent.kill()
    reboot(restarted)
    wait_until(lambda: int(first.post(f"{path}/ticket").json()["message"]) > int(ticket) + 5e6, "its end")
    for action in ("lost", "accept-loss"):
        late = first.post(f"{path}/{action}?ticket={ticket}")
        assert (late.status, "ticket" in late.text()) == (409, True)
    assert first.post(f"{path}/accept-loss").status == 409
    assert not restarted.status()["caught_up"]
    assert first.post(f"{path}/lost").status == 200
    wait_until(lambda: restarted.status()["caught_up"], "it to stop waiting")


def hide_a_cancel(group, copy, put_back, *to_declare):
    """Only the first coordinator, which is then down, knows of it. Returns the stream and its length."""
    witness, rolled_back, unaware = group.coordinators
    stream = witness.stream(ENDLESS).read(40)
    stream.close()
    kill(unaware, rolled_back)
    copy()
    restart(rolled_back)
    assert declare_lost(group, unaware.name, *to_declare).returncode == 0
    wait_until(lambda: rolled_back.status()["caught_up"], "it to stop waiting")
    length = witness.cancel(stream.stream_id).json()["length"]
    kill(witness, rolled_back)
    put_back()
    restart(rolled_back, unaware)
    return stream.stream_id, length


@pytest.mark.parametrize("in_place", [False, True])
def test_a_folder_that_is_put_back_undoes_no_cancel(group, tmp_path, in_place):
    witness, rolled_back, unaware = group.coordinators
    folder, old = rolled_back.data_dir, tmp_path / "old"

    def put_back():
        for path in folder.rglob("*"):
            if path.is_file() and not (in_place and (old / path.relative_to(folder)).exists()):
                path.unlink()
        shutil.copytree(old, folder, dirs_exist_ok=True)

    stream_id, length = hide_a_cancel(group, lambda: shutil.copytree(folder, old), put_back)
    assert unaware.resume(stream_id).status == 503
    restart(witness)
    group.wait_calm()
    assert len(unaware.resume(stream_id).read().tokens) == length


def test_files_that_are_copied_back_are_noticed_though_no_commit_since_was_guarded(group, tmp_path):
    witness, rolled_back, unaware = group.coordinators
    stream = witness.stream(ENDLESS).read(40)
    rolled_back.freeze()
    shutil.copytree(rolled_back.data_dir, tmp_path / "old")
    rolled_back.wake()
    unaware.freeze()
    finish_streams(rolled_back, 1, first_seed=2)
    kill(rolled_back, witness, unaware)
    shutil.copytree(tmp_path / "old", rolled_back.data_dir, dirs_exist_ok=True)
    restart(rolled_back, unaware)
    assert unaware.resume(stream.stream_id).status == 503
    restart(witness)
    group.wait_calm()
    assert unaware.resume(stream.stream_id).read(40).tokens == stream.tokens


@pytest.fixture
def forgets():
    """Who loses what it knew of the disk: its host by a reboot, and the workers with their folders.

    With "page" the host keeps the page of the snapshot's time, as if the folder had since run elsewhere.
    """
    return {"host", "workers"}


@pytest.fixture
def behind_a_snapshot(group, distrust_restarts, forgets, tmp_path, spare_disk):  # noqa: F811
    """A cancel that a copy of a whole file system hides, which no program on it can tell."""
    node, image, old = group.coordinators[1], tmp_path / "disk.img", tmp_path / "old.img"
    disk, pages = Disk(image, node.data_dir), {}

    def copy(source, target):
        disk.unmount()
        subprocess.run(["cp", "--sparse=always", source, target], check=True)
        disk.mount()

    def take():
        copy(image, old)
        pages.update({page: page.read_bytes() for page in PAGES.glob(f"{node.name}-*")})

    def put_back():
        copy(old, image)
        if "page" in forgets:
            for page, contents in pages.items():
                page.write_bytes(contents)
        if "host" in forgets:
            node.forget_page()
        for worker in group.workers:
            worker.kill()
            if "workers" in forgets:
                worker.wipe()
            worker.restart()

    node.kill()
    disk.replace()
    try:
        restart(node)
        group.wait_calm()
        yield hide_a_cancel(group, take, put_back, *["--accept-loss"] * distrust_restarts)
    finally:
        group.stop()
        disk.unmount()


@pytest.mark.parametrize(
    ("distrust_restarts", "forgets"),
    [
        (True, {"host", "workers"}),
        (True, {"page", "workers"}),
        (False, {"host"}),
        (False, {"page"}),
        (False, {"workers"}),
    ],
)
def test_a_snapshot_that_is_put_back_undoes_no_cancel(group, behind_a_snapshot):
    stream_id, length = behind_a_snapshot
    resumed = group.coordinators[2].resume(stream_id)
    assert resumed.status == 503 or len(resumed.read(length + 1).tokens) == length


@pytest.mark.parametrize("forgets", [{"host", "workers"}, {"page", "workers"}])
def test_a_snapshot_that_nobody_remembers_ends_no_stream(group, behind_a_snapshot):
    stream_id, _ = behind_a_snapshot
    unaware = group.coordinators[2]
    assert unaware.cancel(stream_id).status == 503
    assert unaware.resume(32 * "0").status == 503


def test_a_snapshot_with_its_page_cuts_no_token(group, tmp_path, spare_disk):  # noqa: F811
    put_back_a_snapshot_with_its_page(group, tmp_path)


# Not strict, since a slow host outlasts the witness's lease.
@pytest.mark.xfail(reason="journal/bugs/snapshot-is-proved-after-a-run-of-0-14-0.md")
@pytest.mark.rebuilds
@pytest.mark.usefixtures("spare_disk")
def test_nor_does_one_whose_folder_has_served_under_the_last_release(start_cluster, tmp_path, last_program):
    group = start_cluster(workers=2, layout="spans", set=["spans=1", "workers.max_expert_share=1/1"])
    put_back_a_snapshot_with_its_page(group, tmp_path, last_program)


def put_back_a_snapshot_with_its_page(group, tmp_path, program_meanwhile=None):
    aware, node, unaware = group.coordinators
    missed, *others = group.workers
    image, old = tmp_path / "disk.img", tmp_path / "old.img"
    disk = Disk(image, node.data_dir)

    def copy(source, target):
        disk.unmount()
        subprocess.run(["cp", "--sparse=always", source, target], check=True)
        disk.mount()

    node.kill()
    disk.replace()
    try:
        restart(node)
        group.wait_calm()
        if program_meanwhile:
            kill(*others)
            time.sleep(2)  # for the disk to name only the remaining witness
        stream = aware.stream(ENDLESS).read(40)
        stream.close()
        kill(unaware, node)
        copy(image, old)
        pages = {page: page.read_bytes() for page in PAGES.glob(f"{node.name}-*")}
        missed.freeze()
        usual = node.argv
        if program_meanwhile:
            node.argv = [str(program_meanwhile), *usual[1:]]
            for worker in others:
                worker.restart()
        restart(node)
        node.argv = usual
        wait_until(aware.healthy)
        later = aware.stream(completion(2)).read()
        kill(aware, node, *others)
        copy(old, image)
        for page, contents in pages.items():
            page.write_bytes(contents)
        missed.wake()
        for worker in others:
            worker.wipe()
            worker.restart()
        restart(node, unaware)
        assert unaware.cancel(stream.stream_id).status == 503
        assert unaware.resume(later.stream_id).status == 503
    finally:
        group.stop()
        disk.unmount()


def test_a_snapshot_that_nobody_remembers_is_served_and_cuts_no_delivered_token(group, behind_a_snapshot):
    """Those in reach hold the same bytes as after a power cut before the cancel."""
    stream_id, length = behind_a_snapshot
    _, rolled_back, unaware = group.coordinators
    delivered = unaware.resume(stream_id).read(length + 20).tokens
    assert len(delivered) == length + 20
    kill(rolled_back, unaware)
    restart(*group.coordinators)
    group.wait_calm()
    for node in group.coordinators:
        wait_until(
            lambda node=node: node.resume(stream_id).read(len(delivered)).tokens == delivered,
            f"{node} to have every token",
            timeout=20,
        )


def test_a_lone_coordinator_notices_a_log_that_a_power_cut_shortened(start_cluster, tmp_path, spare_disk):  # noqa: F811
    cluster = start_cluster(coordinators=1, workers=3)
    (node,) = cluster.coordinators
    disk = Disk(tmp_path / "disk.img", node.data_dir)
    node.kill()
    disk.replace()
    try:
        restart(node)
        subprocess.run(["sync", "--file-system", node.data_dir], check=True)
        finish_streams(node, 10)
        node.freeze()
        disk.lose_power()
        node.kill()
        disk.unmount()
        disk.mount()
        (log,) = node.data_dir.rglob("0*.log")
        os.truncate(log, log.stat().st_size // 2)
        node.restart()
        wait_until(lambda: log.name in health(node) or node.healthy(), "its verdict")
        assert not node.healthy()
    finally:
        cluster.stop()
        disk.unmount()


def test_streams_outlast_a_change_of_the_coordinators_names(group):
    streams = finish_streams(group.coordinators[0], 3)
    kill(*group.nodes)
    config = group.dir / "cluster.toml"
    config.write_text(config.read_text().replace('name = "c2"', 'name = "c9"'))
    renamed = group.node("c2")
    renamed.argv = ["c9" if word == "c2" else word for word in renamed.argv]
    for node in group.nodes:
        node.restart()
    wait_until(lambda: "other coordinators" in health(renamed) or renamed.healthy(), "its verdict")
    wait_until(renamed.healthy, "it to serve", timeout=30)
    group.wait_calm()
    for node in group.coordinators:
        assert_serves(node, streams)


def restart_with_a_fast_clock(node):
    restart_with_clock(node, "+3h")


def with_faked_clock(argv, *settings):
    # The `faketime` command fails if a killed process with its id has left a semaphore behind.
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    fake = [f"LD_PRELOAD={library}", *settings, "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    # A sanitizer's runtime would otherwise insist on coming first.
    fake.append(f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0")
    return ["env", *fake, *argv]


def restart_with_clock(node, offset):
    usual, node.argv = node.argv, with_faked_clock(node.argv, f"FAKETIME={offset}")
    node.restart()
    node.argv = usual


def test_two_clocks_that_are_wrong_in_turn_expire_nothing(group, tmp_path):
    right, second, first = group.coordinators

    def run_with_a_wrong_clock(node):
        restart_with_a_fast_clock(node)
        wait_until(lambda: "clock is far" in health(node), f"{node} to stop serving", timeout=30)

    run_with_a_wrong_clock(first)
    first.kill()
    streams = finish_streams(right, 2)
    run_with_a_wrong_clock(second)
    wait_until(right.healthy, "the right one to serve")
    streams |= finish_streams(right, 2, first_seed=2)
    restart(second, first)
    group.wait_calm()
    for node in group.coordinators:
        assert_serves(node, streams)


def test_a_new_data_folder_is_synced_into_its_parents(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=3)
    (node,) = cluster.coordinators
    trace, folder = tmp_path / "trace", tmp_path / "new" / "c0"
    node.kill()
    config = cluster.dir / "cluster.toml"
    config.write_text(re.sub(r'data_dir = ".*c0"', f'data_dir = "{folder}"', config.read_text()))
    # With -D the node itself is the child. A leak check cannot run under a tracer.
    options = f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:detect_leaks=0"
    node.argv = ["strace", "-DfyE", options, "-e", "trace=mkdir,fsync", "-o", trace, *node.argv]
    restart(node)
    calls = trace.read_text()
    for made in (folder.parent, folder, folder / "records"):
        assert re.search(rf'mkdir\("{made}", .*\n.*fsync\(\d+<{made.parent}>', calls), made


def made_tokens(*nodes):
    return sum(node.status()["counters"]["tokens"] for node in nodes)


@pytest.fixture
def after_a_reboot(group):
    """A background stream that is older than one coordinator's reboot, while another stays away."""
    first, restarted, absent = group.coordinators
    stream = first.stream(ENDLESS | {"background": True}).read(1)
    stream.close()
    absent.kill()
    reboot(restarted)
    return stream.stream_id


def test_a_cancel_that_must_wait_for_a_peer_stops_the_computing_and_is_kept(group, after_a_reboot):
    first, restarted, absent = group.coordinators
    error = first.cancel(after_a_reboot).json()["error"]
    assert (error["code"], "moehub declare-lost" in error["message"]) == ("outcome_unknown", True)

    def is_idle():
        before = made_tokens(first, restarted)
        time.sleep(1)
        return made_tokens(first, restarted) == before

    wait_until(is_idle, "the computing to stop", timeout=20)
    restart(first, absent)
    assert absent.resume(after_a_reboot).read().error["code"] == "cancelled"


def test_a_gateways_new_streams_need_no_absent_coordinator(start_cluster):
    cluster = start_cluster("--gateway", workers=3, rtt_ms=2)
    cluster.wait_calm()
    _, restarted, absent = cluster.coordinators
    absent.kill()
    for wiped in (False, True):
        restarted.kill()
        if wiped:
            restarted.wipe()
        restart(restarted)
        cluster.wait_healthy()
        stream = cluster.gateway.stream(ENDLESS).read(3)
        assert cluster.gateway.cancel(stream.stream_id).status == 200
