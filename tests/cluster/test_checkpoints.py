"""The attention caches that workers keep on their disks."""

import contextlib
import re
import stat
import urllib.request

import pytest
from harness import PATIENCE, assert_no_crash_in_logs, completion, moehub, wait_until

PAST_TWO_CHECKPOINTS = 1100


def checkpoints(workers, stream_id=""):
    return [path for worker in workers for path in (worker.data_dir / "checkpoints").glob(f"{stream_id}*")]


def bytes_kept(worker):
    total = 0
    for path in checkpoints([worker]):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


def times_taken(cluster, path):
    """How often the workers have taken a rare path since they started."""
    total = 0
    for worker in cluster.workers:
        with urllib.request.urlopen(f"{worker.metrics_url}/metrics") as response:
            total += sum(map(int, re.findall(rf'name="{path}"}} (\d+)', response.read().decode())))
    return total


def test_they_are_private_and_go_with_their_stream(start_cluster):
    cluster = start_cluster(rtt_ms=2)
    node = cluster.coordinators[0]
    lengths = {"finished": 600, "cancelled": 30_000, "erased": 30_000, "running": 30_000}
    streams = {}
    for seed, (fate, length) in enumerate(lengths.items()):
        stream = streams[fate] = node.stream(completion(seed, PAST_TWO_CHECKPOINTS, length)).read(1)
        for path in wait_until(lambda stream=stream: checkpoints(cluster.workers, stream.stream_id), fate):
            assert stat.S_IMODE(path.stat().st_mode) == 0o600
            assert stat.S_IMODE(path.parent.stat().st_mode) == 0o700

    assert streams["finished"].read().finish_reason == "length"
    assert node.cancel(streams["cancelled"].stream_id).status == 200
    assert node.request("DELETE", f"/v1/streams/{streams['erased'].stream_id}").status == 200
    for fate in ("finished", "cancelled", "erased"):
        wait_until(lambda fate=fate: not checkpoints(cluster.workers, streams[fate].stream_id), fate)
    assert checkpoints(cluster.workers, streams["running"].stream_id)


def test_they_keep_to_their_room_across_a_restart(start_cluster):
    cluster = start_cluster(workers=2, rtt_ms=2, set=["spans=1", "checkpoint_disk_mib=1"])
    node = cluster.coordinators[0]
    for seeds in (range(16), range(16, 32)):
        streams = [node.stream(completion(seed, 4000, 20_000, background=True)) for seed in seeds]
        for stream in streams:
            assert stream.read(1).tokens
        wait_until(lambda: max(map(bytes_kept, cluster.workers)) > 900 << 10, "the room to fill")
        for worker in cluster.workers:
            worker.kill()
            assert bytes_kept(worker) <= 1 << 20
        for worker in cluster.workers:
            worker.restart()
        cluster.wait_calm()


@pytest.mark.parametrize("outcome", ["restored", "damaged"])
def test_restarted_workers_use_them_only_if_they_are_whole(start_cluster, outcome):
    cluster = start_cluster(workers=2, rtt_ms=2, set="spans=1")
    body = completion(1, PAST_TWO_CHECKPOINTS, 400)
    stream = cluster.coordinators[0].stream(body).read(1)
    wait_until(lambda: len(checkpoints(cluster.workers)) >= 2, "two checkpoints")
    for worker in cluster.workers:
        worker.kill()
    for path in checkpoints(cluster.workers) if outcome == "damaged" else []:
        path.write_bytes(path.read_bytes()[::-1])
    for worker in cluster.workers:
        worker.restart()
    assert cluster.finish(stream) == cluster.expected(body)
    assert times_taken(cluster, f"engine.checkpoint_{outcome}") > 0


@pytest.mark.parametrize("copies", [2, 3])
def test_chaos_among_caches(tmp_path, copies):
    faults = "kill-two-holders,kill-all-workers,damage-checkpoints,roll-back-checkpoints"
    size = ["--faults", 4, "--users", 12, "--workers", 4, "--prompt-tokens", PAST_TWO_CHECKPOINTS]
    size += ["--distinct", 24, "--layout", "spans", "--set", f"cache_copies={copies}"]
    done = moehub("chaos", "--dir", tmp_path, "--only", faults, *size, timeout=10 * PATIENCE)
    assert re.search(r" [1-9]\d* checkpoints harmed", done.stdout)
    assert "0 failed streams, 0 violations" in done.stdout
    assert_no_crash_in_logs(tmp_path)
