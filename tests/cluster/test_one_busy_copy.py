"""Workers that share a machine's cores, with one copy of each span at work."""

import os
import tomllib
from pathlib import Path

import pytest
from harness import SANITIZED, Cluster, completion, moehub, wait_until

CORES = sorted(os.sched_getaffinity(0))


def pinned_cores(node):
    affinities = [os.sched_getaffinity(int(task.name)) for task in Path(f"/proc/{node.pid}/task").iterdir()]
    return sorted(min(cores) for cores in affinities if len(cores) == 1)


def saved_settings(cluster):
    file = tomllib.loads((cluster.dir / "cluster.toml").read_text())
    threads = {node.get("threads", 1) for node in file["node"] if node["role"] == "worker"}
    return file["settings"].get("one_busy_copy", 0), threads


def test_a_stream_outlives_each_worker_in_turn(start_cluster):
    cluster = start_cluster("--set", "one_busy_copy=1", "--set", "workers.threads=2", layout="spans")
    for seed, worker in enumerate(cluster.workers):
        body = completion(seed, max_tokens=300)
        response = cluster.coordinators[0].stream(body)
        response.read(5)
        worker.kill()
        assert cluster.finish(response) == cluster.expected(body)
        worker.restart()
        cluster.wait_calm()


@pytest.mark.skipif(len(CORES) < 5, reason="needs five cores")
def test_the_copies_of_a_span_compute_on_the_same_cores(start_cluster):
    cluster = start_cluster("--set", "one_busy_copy=1", "--set", "workers.threads=2", layout="spans")
    cluster.wait_calm()
    given = [int(core) for core in cluster.workers[0].argv[-1].removeprefix("--span-cores=").split(",")]
    expected = [sorted(given[:2]), sorted(given[2:])] * 2
    wait_until(lambda: sorted(map(pinned_cores, cluster.workers)) == sorted(expected), "pinned threads")


@pytest.mark.parametrize(
    ("setting", "cores", "cause"),
    [(0, "{0},{0}", "one_busy_copy"), (1, "{0}", "need 2"), (1, "{0},1000", "may not run")],
)
def test_span_cores_that_do_not_fit_are_refused(start_cluster, setting, cores, cause):
    cluster = start_cluster("--set", f"one_busy_copy={setting}", "--set", "workers.threads=1", layout="spans")
    worker = cluster.workers[0]
    worker.kill()
    refused = moehub(*worker.argv[1:6], f"--span-cores={cores.format(CORES[0])}", check=False)
    assert refused.returncode == 1 and cause in refused.stderr


@pytest.mark.skipif(len(CORES) < 19 or SANITIZED, reason="needs 19 cores and 2 GB of weights")
def test_up_gathers_the_cores_for_a_heavy_model_unless_told_otherwise(start_cluster):
    gathered, even = (1, {len(CORES) * 4 // 25}), (0, {len(CORES) // 15})
    cluster = start_cluster(preset="medium", workers=15, layout="auto")
    assert saved_settings(cluster) == gathered
    body = completion(1)
    assert cluster.finish(cluster.coordinators[0].stream(body)) == cluster.expected(body)
    cluster.stop()
    cluster.start()
    assert saved_settings(cluster) == gathered
    cluster.stop()
    with Cluster(cluster.folder, "--set", "one_busy_copy=0", preset="medium", workers=15) as again:
        assert saved_settings(again) == even
    told = start_cluster("--set", "one_busy_copy=0", preset="medium", workers=15)
    assert saved_settings(told) == even
