"""Disks that return wrong bytes or are full, and text that must leave them."""

import os
import resource

import pytest
from harness import completion, moehub, wait_until
from stored_text import files_with


def finish_streams(node, count, first_seed=0):
    """Their tokens, by stream id."""
    streams = [node.stream(completion(seed)).read() for seed in range(first_seed, first_seed + count)]
    assert all(stream.done for stream in streams)
    return {stream.stream_id: stream.tokens for stream in streams}


def flip_bit(node, pattern, share=0.2):
    path = max(node.data_dir.rglob(pattern), key=lambda file: file.stat().st_size)
    with path.open("r+b") as file:
        offset = int(path.stat().st_size * share)
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    return path


def health(node):
    try:
        return node.get("/health").text()
    except ConnectionError:
        return ""


def row(observer, node):
    return next(entry for entry in observer.status()["nodes"] if entry["name"] == node.name)


def assert_serves(node, streams):
    for stream_id, tokens in streams.items():
        assert node.resume(stream_id).read().tokens == tokens


def limit_file_size(node, size):
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def restart_to_make_a_table(cluster, node):
    node.restart()
    cluster.wait_calm()
    node.kill()


@pytest.mark.parametrize("harm", ["flip", "cut"])
def test_a_lone_coordinator_refuses_rather_than_forgets(start_cluster, harm):
    cluster = start_cluster(coordinators=1, workers=3)
    node = cluster.coordinators[0]
    streams = finish_streams(node, 20)
    node.restart()
    cluster.wait_healthy()
    finish_streams(node, 5, first_seed=20)
    node.kill()
    (log,) = node.data_dir.rglob("0*.log")
    if harm == "flip":
        flip_bit(node, log.name)
    else:
        os.truncate(log, log.stat().st_size // 2)
    node.restart()

    wait_until(lambda: log.name in health(node), "/health to name the file")
    assert not node.healthy()
    assert log.name in cluster.logs()
    assert {node.resume(stream_id).status for stream_id in streams} == {503}
    wait_until(lambda: row(node, node)["state"] == "failed", "the status to say so")
    assert not node.status()["caught_up"]
    sample = 'moehub_node_disk_damaged{group="0",node="c0",role="coordinator"} 1'
    wait_until(lambda: sample in node.get("/metrics").text(), "the metric")

    moehub("declare-lost", "--dir", cluster.dir, node.name)
    cluster.wait_healthy()
    assert_serves(node, streams)


def test_a_store_that_reopens_without_its_log_is_refilled(start_cluster):
    cluster = start_cluster(workers=3)
    victim, observer, _ = cluster.coordinators
    cluster.wait_calm()
    streams = finish_streams(victim, 20)
    log = flip_bit(victim, "0*.log")
    limit_file_size(victim, 0)
    streams |= finish_streams(observer, 1, first_seed=20)
    wait_until(lambda: not victim.healthy(), "the write to fail")
    limit_file_size(victim, resource.RLIM_INFINITY)

    wait_until(lambda: not log.exists() or row(observer, victim).get("disk_damaged_at"), "a new log")
    cluster.wait_calm()
    assert_serves(victim, streams)


def test_a_damaged_table_is_repaired_and_holds_up_no_replacement(start_cluster):
    cluster = start_cluster(workers=3)
    replaced, damaged, whole = cluster.coordinators
    cluster.wait_calm()
    streams = finish_streams(whole, 40)
    restart_to_make_a_table(cluster, damaged)
    flip_bit(damaged, "*.sst", share=0.9)
    damaged.restart()
    cluster.wait_calm()
    assert row(whole, damaged)["disk_damaged_at"] > 0

    replaced.kill()
    replaced.wipe()
    replaced.restart()
    cluster.wait_calm()
    whole.kill()
    for node in (replaced, damaged):
        assert_serves(node, streams)


def test_damage_that_nobody_reads_is_found_and_shown_until_it_is_repaired(start_cluster):
    cluster = start_cluster(workers=3)
    observer, damaged, absent = cluster.coordinators
    cluster.wait_calm()
    streams = finish_streams(observer, 20)
    damaged.restart()
    cluster.wait_calm()
    absent.kill()
    table = flip_bit(damaged, "*.sst", share=0.9)

    wait_until(lambda: row(observer, damaged)["disk_damaged"], "the scan")
    assert row(observer, damaged)["state"] == "failed"
    assert table.name in moehub("status", "--dir", cluster.dir).stdout
    wait_until(lambda: not damaged.status()["caught_up"], "it to know")
    assert observer.name not in observer.status()["safe_to_stop"]

    absent.restart()
    cluster.wait_calm()
    assert not row(observer, damaged)["disk_damaged"]
    assert_serves(damaged, streams)


def test_a_start_on_a_full_disk_waits_and_says_why(start_cluster):
    cluster = start_cluster(coordinators=1, workers=3)
    node = cluster.coordinators[0]
    streams = finish_streams(node, 3)
    # The thread sanitizer writes a temporary file before main(), if it can open one.
    node.argv = ["env", "TMPDIR=/nonexistent", "prlimit", "--fsize=0:unlimited", *node.argv]
    node.restart()
    wait_until(lambda: "File too large" in health(node) or not node.alive(), "/health to give the cause")
    limit_file_size(node, resource.RLIM_INFINITY)
    cluster.wait_healthy()
    assert_serves(node, streams)


def test_an_expired_stream_leaves_every_file(start_cluster):
    cluster = start_cluster(workers=3, set=["retention_s=3"])
    body = completion(1, prompt_tokens=200, max_tokens=200)
    answer = cluster.coordinators[0].stream(body).read().tokens
    assert files_with(cluster, body["prompt"])
    assert files_with(cluster, answer)
    cluster.coordinators[1].restart()
    wait_until(lambda: not files_with(cluster, body["prompt"] + answer), "the purge")
    assert not files_with(cluster, body["prompt"] + answer)
