"""Killing, freezing and wiping real processes may cost time, but never a right answer."""

import os
import signal
import time

import pytest
from harness import PATIENCE, assert_no_crash_in_logs, completion, moehub, wait_until

LAYOUTS = ["spans", "per-layer"]
# A slow link keeps answers running while a test acts on them.
SLOW_LINK = {"spans": 10, "per-layer": 2, "mixed": 2}


@pytest.fixture(params=LAYOUTS)
def start_slow_cluster(request, start_cluster):
    return lambda **options: start_cluster(layout=request.param, rtt_ms=SLOW_LINK[request.param], **options)


def open_streams(cluster, bodies, tokens_read=3):
    coordinators = cluster.serving()
    streams = [coordinators[i % len(coordinators)].stream(body) for i, body in enumerate(bodies)]
    return [stream.read(tokens_read) for stream in streams]


def assert_all_finish(cluster, streams, bodies):
    expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
    assert [cluster.finish(stream) for stream in streams] == expected


def holders_of_an_expert(cluster):
    part = next(part for part in cluster.coordinators[0].status()["parts"] if part["experts"])
    return [cluster.node(name) for name in part["holders"]]


def health_complaint(node):
    response = node.get("/health")
    text = response.text()
    return response.status == 503 and text


def test_a_killed_worker_changes_nothing_and_is_named(start_slow_cluster):
    cluster = start_slow_cluster()
    bodies = [completion(seed, max_tokens=150) for seed in range(12)]
    streams = open_streams(cluster, bodies)
    victim = holders_of_an_expert(cluster)[0]
    victim.kill()
    for stream, answer in zip(streams, cluster.reference(bodies), strict=True):
        assert stream.read().done
        assert stream.tokens == answer["token_ids"]
    wait_until(lambda: cluster.coordinators[0].states()[victim.name] == "down", "status to name the worker")


def test_a_replica_takes_over_long_prompts_from_a_frozen_worker(start_slow_cluster):
    cluster = start_slow_cluster()
    bodies = [completion(seed, prompt_tokens=3000, max_tokens=10) for seed in range(6)]
    victim = holders_of_an_expert(cluster)[0]
    streams = open_streams(cluster, bodies, tokens_read=0)
    victim.freeze()
    assert_all_finish(cluster, streams, bodies)


def test_without_an_expert_streams_get_an_error_and_can_be_cancelled(start_slow_cluster):
    cluster = start_slow_cluster(set=["stall_timeout_s=3", "restore_after_s=3600"])
    bodies = [completion(seed, max_tokens=400) for seed in range(3)]
    holders = holders_of_an_expert(cluster)
    *streams, cancelled = open_streams(cluster, bodies)
    for holder in holders:
        holder.freeze()

    assert cluster.coordinators[0].cancel(cancelled.stream_id).status == 200
    assert (cancelled.read().error["code"], cancelled.error["resumable"]) == ("cancelled", False)
    for stream in streams:
        assert stream.read().error["resumable"]

    for holder in holders:
        holder.wake()
    assert_all_finish(cluster, streams, bodies[:2])
    replay = cluster.coordinators[1].resume(cancelled.stream_id).read()
    assert (replay.tokens, replay.error) == (cancelled.tokens, cancelled.error)


@pytest.mark.parametrize("killed_at", [0, 1, 40, 79])
def test_a_stream_outlives_its_coordinator_and_then_another(start_slow_cluster, killed_at):
    cluster = start_slow_cluster()
    first, second, third = cluster.coordinators
    body = completion(killed_at, max_tokens=80)
    original = first.stream(body).read(killed_at)
    first.kill()
    resumed = second.resume(original.stream_id, killed_at)
    second.kill()
    first.restart()
    wait_until(third.healthy, "a majority")
    rest = wait_until(lambda: (r := third.resume(original.stream_id, killed_at)).status == 200 and r.read())
    resumed.close()

    assert rest.indexes == list(range(killed_at, 80))
    assert original.tokens + rest.tokens == cluster.expected(body)
    wait_until(first.healthy, "the first coordinator")
    assert first.resume(original.stream_id).read().chunks == original.chunks + rest.chunks


def test_every_process_killed_at_once_and_again_in_recovery(start_slow_cluster):
    cluster = start_slow_cluster()
    bodies = [completion(seed, max_tokens=100) for seed in range(9)]
    streams = open_streams(cluster, bodies, tokens_read=10)
    for _ in range(2):
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.restart()
        time.sleep(0.2)
    assert_all_finish(cluster, streams, bodies)


def test_health_tells_of_a_lost_expert_and_clears_by_itself(start_slow_cluster):
    cluster = start_slow_cluster(set="restore_after_s=3600")
    holders = holders_of_an_expert(cluster)
    for holder in holders:
        holder.kill()
    for coordinator in cluster.coordinators:
        assert "layer" in wait_until(lambda node=coordinator: health_complaint(node), "a 503")
    holders[0].restart()
    cluster.wait_healthy()


def test_without_a_majority_nothing_is_acknowledged(cluster):
    survivor, *others = cluster.coordinators
    for other in others:
        other.kill()
    assert "majority" in wait_until(lambda: health_complaint(survivor), "a 503")
    refused = survivor.stream(completion(1))
    assert refused.status == 503
    assert refused.headers["Retry-After"]

    others[0].restart()
    cluster.wait_healthy()
    assert survivor.stream(completion(1)).read().tokens == cluster.expected(completion(1))


def test_a_background_stream_is_adopted_when_its_coordinator_dies(start_cluster):
    cluster = start_cluster(layout="spans", rtt_ms=10)
    first, second, _ = cluster.coordinators
    body = completion(1, max_tokens=300, background=True)
    stream = first.stream(body).read(1)
    first.kill()
    before = second.status()["counters"]["tokens"]
    wait_until(lambda: second.status()["counters"]["tokens"] > before + 100, "tokens without a reader")
    assert cluster.finish(stream) == cluster.expected(body)


@pytest.mark.alone
def test_a_wiped_coordinator_catches_up_on_10000_streams_and_then_idles(cluster):
    first, second, third = cluster.coordinators
    oldest = first.stream(completion(1)).read()
    cluster.bench("--requests", 10_000, "--users", 64, "--max-tokens", 2, "--prompt-tokens", 2, "--ramp", 0)
    running = second.stream(completion(2, max_tokens=500)).read(1)
    first.kill()
    first.wipe()
    first.restart()
    assert cluster.finish(running) == cluster.expected(completion(2, max_tokens=500))
    cluster.wait_calm()
    assert sum(file.stat().st_size for file in first.data_dir.rglob("*") if file.is_file()) < 50 << 20

    # Only the copy on the once wiped disk is left.
    second.kill()
    third.kill()
    second.wipe()
    third.wipe()
    second.restart()
    third.restart()
    cluster.wait_calm()
    assert third.resume(oldest.stream_id).read().chunks == oldest.chunks

    def idle():
        before = sum(node.cpu_seconds() for node in cluster.nodes)
        time.sleep(1)
        return sum(node.cpu_seconds() for node in cluster.nodes) - before < 0.05 * len(cluster.nodes)

    wait_until(idle, "the cluster to idle")


def test_work_leaves_a_slow_worker_and_comes_back(start_cluster):
    cluster = start_cluster(layout="spans", rtt_ms=2)
    observer = cluster.coordinators[0]
    victim = holders_of_an_expert(cluster)[0]
    load = cluster.spawn_bench("--users", 24, "--max-tokens", 200, "--requests", 10**9)

    def seen():
        return next(node for node in observer.status()["nodes"] if node["name"] == victim.name)

    def slowed_until_named():
        for _ in range(10):
            os.kill(victim.pid, signal.SIGSTOP)
            time.sleep(0.02)
            victim.wake()
            time.sleep(0.002)
        return [entry["node"] for entry in observer.status()["slow"]][:1] == [victim.name]

    wait_until(lambda: observer.status()["counters"]["tokens"] > 1000, "the load to run")
    wait_until(lambda: seen()["streams"] > 0, "the worker to have streams")
    wait_until(slowed_until_named, "status to name it as the slowest")
    wait_until(
        lambda: not (node := seen())["slow"] and node["load"] > 0 and node["streams"] > 0, "its return"
    )
    load.terminate()
    assert load.wait(PATIENCE) == 0


@pytest.mark.parametrize("layout", [*LAYOUTS, "mixed"])
def test_a_short_chaos_run(tmp_path, layout):
    """Each kind of fault once. A failure prints its seed."""
    folder = tmp_path / "chaos"
    size = ["--faults", 24, "--users", 24, "--workers", 4, "--prompt-tokens", 30, "--max-tokens", 200]
    done = moehub(
        "chaos", "--dir", folder, "--layout", layout, "--distinct", 100, *size, timeout=10 * PATIENCE
    )
    assert "0 failed streams, 0 violations" in done.stdout
    assert_no_crash_in_logs(folder)
