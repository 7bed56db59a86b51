"""The attention caches that workers keep on their disks."""

import contextlib
import re
import stat
import struct
import urllib.request

import pytest
from harness import MOEHUB, PATIENCE, assert_no_crash_in_logs, completion, moehub, wait_until

PAST_TWO_CHECKPOINTS = 1100


def checkpoints(workers):
    return [path for worker in workers for path in (worker.data_dir / "checkpoints").glob("*")]


def bytes_kept(worker):
    total = 0
    for path in checkpoints([worker]):
        with contextlib.suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def metrics_of(worker):
    with urllib.request.urlopen(f"{worker.metrics_url}/metrics") as response:
        return response.read().decode()


def times_taken(workers, path):
    """How often they have taken a rare path since they started."""
    return sum(
        int(count) for it in workers for count in re.findall(rf'name="{path}"}} (\d+)', metrics_of(it))
    )


def labels(workers, kind=""):
    """Each block's number on disk, and its stream. docs/internals/caches.md has the format."""
    found = []
    for path in checkpoints(workers):
        with contextlib.suppress(FileNotFoundError):
            data = path.read_bytes() if path.name.endswith(f"{kind}.labels") else b""
            found += struct.iter_unpack("<48xI8xQQ", data[: len(data) // 76 * 76])
    return [(number, f"{high:016x}{low:016x}") for number, high, low in found if high or low]


def claimants(workers):
    return {stream for _, stream in labels(workers)}


def can_start_after(worker, blocks):
    full, window = ({number for number, _ in labels([worker], kind)} for kind in ("full", "window"))
    return full >= set(range(blocks)) and blocks - 1 in window


def cached_tokens(node, body):
    return node.post("/v1/completions", body).json()["usage"]["prompt_tokens_details"]["cached_tokens"]


def test_they_are_private_and_go_with_their_stream(start_cluster):
    cluster = start_cluster(rtt_ms=2)
    node = cluster.coordinators[0]
    lengths = {"finished": 600, "cancelled": 30_000, "erased": 30_000, "running": 30_000}
    streams = {}
    for seed, (fate, length) in enumerate(lengths.items()):
        stream = streams[fate] = node.stream(
            completion(seed, PAST_TWO_CHECKPOINTS, length, cache_salt=fate)
        ).read(1)
        wait_until(lambda stream=stream: stream.stream_id in claimants(cluster.workers), fate)
    for path in checkpoints(cluster.workers):
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        assert stat.S_IMODE(path.parent.stat().st_mode) == 0o700

    assert streams["finished"].read().finish_reason == "length"
    assert node.cancel(streams["cancelled"].stream_id).status == 200
    for fates in (["erased"], ["finished", "cancelled", "running"]):
        for fate in fates:
            assert node.request("DELETE", f"/v1/streams/{streams.pop(fate).stream_id}").status == 200
        wait_until(
            lambda: claimants(cluster.workers) == {it.stream_id for it in streams.values()}, str(fates)
        )
    wait_until(lambda: not checkpoints(cluster.workers), "the files to go")


def test_they_go_when_their_stream_expires(start_cluster):
    cluster = start_cluster(set="retention_s=2")
    assert cached_tokens(cluster.coordinators[0], completion(1, PAST_TWO_CHECKPOINTS, 2)) == 0
    wait_until(lambda: checkpoints(cluster.workers), "files")
    wait_until(lambda: not checkpoints(cluster.workers), "the files to go")


def test_a_finished_turns_prefix_outlasts_every_worker(start_cluster):
    cluster = start_cluster(workers=2, set="spans=1")
    body = completion(1, PAST_TWO_CHECKPOINTS, 2)
    assert cached_tokens(cluster.coordinators[0], body) == 0
    wait_until(lambda: any(can_start_after(worker, 8) for worker in cluster.workers), "its blocks on a disk")
    for worker in cluster.workers:
        worker.kill()
    for worker in cluster.workers:
        worker.restart()
    cluster.wait_calm()
    wait_until(
        lambda: times_taken(cluster.workers, "engine.disk_vouched_for"), "a coordinator to vouch for them"
    )
    stream = cluster.coordinators[1].stream(body | {"stream_options": {"include_usage": True}})
    assert cluster.finish(stream) == cluster.expected(body)
    assert stream.chunks[-1]["usage"]["prompt_tokens_details"]["cached_tokens"] == 1024
    assert times_taken(cluster.workers, "engine.checkpoint_restored") > 0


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


def has_read_its_labels(starting_worker):
    with contextlib.suppress(OSError):
        return re.search(r"^moehub_checkpoint_bytes\S* [1-9]", metrics_of(starting_worker), re.MULTILINE)
    return False


def restart_with_its_labels_read(cluster, worker):
    """No hub asks it for rows until then, since it would soon do without a slow disk."""
    for coordinator in cluster.coordinators:
        coordinator.freeze()
    worker.restart()
    wait_until(lambda: has_read_its_labels(worker), "it to know what its disk holds")
    for coordinator in cluster.coordinators:
        coordinator.wake()


def tokens_computed(cluster):
    return cluster.coordinators[0].status()["counters"]["tokens"]


def assert_a_stream_goes_on_from_a_disk(cluster, while_down, outcome):
    """Only a worker with the rows returns from the kill, since a hub would not wait for it beside another."""
    stream = cluster.coordinators[0].stream(completion(1, PAST_TWO_CHECKPOINTS, 30_000)).read(1)
    keeper = wait_until(
        lambda: next((it for it in cluster.workers if can_start_after(it, 8)), None), "its blocks on a disk"
    )
    for worker in cluster.workers:
        worker.kill()
    while_down(keeper)
    restart_with_its_labels_read(cluster, keeper)
    wait_until(lambda: times_taken([keeper], f"engine.checkpoint_{outcome}"), f"rows to be found {outcome}")
    length = tokens_computed(cluster) + 400
    assert stream.read(length).tokens == cluster.expected(completion(1, PAST_TWO_CHECKPOINTS, length))


@pytest.mark.parametrize("outcome", ["restored", "damaged"])
def test_restarted_workers_use_them_only_if_they_are_whole(start_cluster, outcome):
    def damage(worker):
        for path in checkpoints([worker]) if outcome == "damaged" else []:
            if path.suffix == ".rows":
                path.write_bytes(path.read_bytes()[::-1])

    assert_a_stream_goes_on_from_a_disk(start_cluster(workers=2, rtt_ms=2, set="spans=1"), damage, outcome)


@pytest.mark.rebuilds
@pytest.mark.parametrize("direction", ["up", "back"])
def test_the_last_release_and_this_one_use_each_others(start_cluster, last_program, direction):
    writer, reader = (last_program, MOEHUB) if direction == "up" else (MOEHUB, last_program)
    cluster = start_cluster(program=last_program, workers=2, rtt_ms=2, set="spans=1")

    def install(program, worker):
        worker.argv = [str(program), *worker.argv[1:]]

    for worker in cluster.workers:
        worker.kill()
    for worker in cluster.workers:
        install(writer, worker)
        worker.restart()
    cluster.wait_calm()
    assert_a_stream_goes_on_from_a_disk(cluster, lambda keeper: install(reader, keeper), "restored")


@pytest.mark.rebuilds
def test_no_block_that_the_last_release_cached_is_used_again(start_cluster, last_program):
    """It may have taken them over from a release that never looked for flipped bits."""
    cluster = start_cluster(program=last_program, workers=2, set="spans=1")
    body = completion(1, PAST_TWO_CHECKPOINTS, 2) | {"stream": False}

    def cached_tokens():
        usage = cluster.coordinators[0].post("/v1/completions", body).json()["usage"]
        return usage["prompt_tokens_details"]["cached_tokens"]

    wait_until(cached_tokens, "the last release to keep the prompt")
    for node in cluster.coordinators:
        node.argv[0] = MOEHUB
        node.restart()
        cluster.wait_calm()
    assert cached_tokens() == 0
    wait_until(cached_tokens, "this release to keep it")


@pytest.mark.parametrize("copies", [2, 3])
def test_chaos_among_caches(tmp_path, copies):
    faults = "kill-two-holders,kill-all-workers,damage-checkpoints,roll-back-checkpoints"
    size = ["--faults", 4, "--users", 12, "--workers", 4, "--prompt-tokens", PAST_TWO_CHECKPOINTS]
    size += ["--distinct", 24, "--layout", "spans", "--set", f"cache_copies={copies}"]
    done = moehub("chaos", "--dir", tmp_path, "--only", faults, *size, timeout=10 * PATIENCE)
    assert re.search(r" [1-9]\d* checkpoints harmed", done.stdout)
    assert "0 failed streams, 0 violations" in done.stdout
    assert_no_crash_in_logs(tmp_path)
