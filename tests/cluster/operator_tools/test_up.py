"""`moehub up` and the life of a node's process."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import stat
import time
from collections import Counter
from pathlib import Path

import pytest
from harness import MOEHUB, SANITIZED, completion, free_port, moehub, wait_until


def log_of(cluster, name):
    return (cluster.dir / "logs" / f"{name}.log").read_text()


def status_of(cluster, name):
    return next((node for node in cluster.coordinators[0].status()["nodes"] if node["name"] == name), {})


def assert_answers(cluster, seed=1):
    body = completion(seed)
    for node in cluster.serving():
        assert cluster.finish(node.stream(body)) == cluster.expected(body)


@pytest.mark.parametrize("layout", ["spans", "per-layer", "mixed"])
def test_every_layout_answers_with_injected_delay(start_cluster, layout):
    cluster = start_cluster(layout=layout, rtt_ms=2)
    assert_answers(cluster)
    assert cluster.coordinators[0].status()["round_trip_us"] >= 2000


def test_nodes_json_describes_the_processes(shared_cluster):
    assert [node.name for node in shared_cluster.nodes] == ["c0", "c1", "c2", "w0", "w1", "w2", "w3"]
    assert shared_cluster.model_id == "tiny"
    for node in shared_cluster.nodes:
        assert Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[:-1] == node.argv
        assert stat.S_IMODE(node.data_dir.stat().st_mode) == 0o700
    for name in ("secret", "nodes.json"):
        assert stat.S_IMODE((shared_cluster.dir / name).stat().st_mode) == 0o600


@pytest.mark.parametrize("name", ["c0", "w0"])
@pytest.mark.parametrize("cores", ["1000", "1000,{0}", "{0},{0},1000", "{0},{0},99999", "-1", "0-3", "x"])
def test_a_bad_list_of_cores_is_refused(shared_cluster, name, cores):
    cores = cores.format(min(os.sched_getaffinity(0)))
    file = shared_cluster.dir / "cluster.toml"
    refused = moehub("node", "--config", file, "--name", name, f"--cores={cores}", check=False)
    assert refused.returncode != 0 and "cores" in refused.stderr


@pytest.mark.parametrize("as_version_0_6_did", [False, True])
def test_a_worker_keeps_its_first_core_for_its_lane(start_cluster, as_version_0_6_did):
    first, *others = sorted(os.sched_getaffinity(0))[:3]
    if not others:
        pytest.skip("needs two cores")
    cluster = start_cluster()
    worker = cluster.workers[0]
    worker.kill()
    rest = ",".join(map(str, others))
    worker.argv[6:] = (
        ["--cores", str(first), "--span-cores", rest]
        if as_version_0_6_did
        else ["--cores", f"{first},{rest}"]
    )
    worker.restart()
    wait_until(lambda: status_of(cluster, worker.name).get("state") == "up", "the worker to return")
    assert_answers(cluster)
    lanes = [t for t in Path(f"/proc/{worker.pid}/task").iterdir() if (t / "comm").read_text() == "control\n"]
    wait_until(
        lambda: [os.sched_getaffinity(int(lane.name)) for lane in lanes] == [{first}], "the lane to move"
    )
    assert os.sched_getaffinity(worker.pid) == set(others)


def test_a_running_cluster_or_node_cannot_be_started_twice(shared_cluster):
    for argv in (["up", "--dir", shared_cluster.dir], shared_cluster.coordinators[0].argv[1:]):
        refused = moehub(*argv, check=False)
        assert refused.returncode == 1 and "in use by another process" in refused.stderr
    assert (shared_cluster.dir / "nodes.json").exists()
    assert_answers(shared_cluster)


def wake_ups_by_thread(node):
    counts = Counter()
    for thread in Path(f"/proc/{node.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            status = (thread / "status").read_text()
            counts[thread.name] = int(re.search(r"\bvoluntary_ctxt_switches:\s*(\d+)", status)[1])
    return counts


def cpu_seconds_per_wake_up(seconds):
    """What this host charges, over the next `seconds`, for waking and passing one byte."""
    rounds = 100 * seconds
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as sender,
        server.accept()[0] as receiver,
    ):
        sender.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        before = time.thread_time()
        for _ in range(rounds):
            time.sleep(seconds / rounds)
            sender.sendall(b".")
            receiver.recv(1)
        return (time.thread_time() - before) / rounds


@pytest.mark.skipif(SANITIZED, reason="a sanitizer multiplies CPU time")
@pytest.mark.alone
def test_an_idle_cluster_uses_almost_no_cpu(shared_cluster):
    """No node takes 3% of a core. Most of that is the host's price for waking, so the rest is timed too."""
    most_wake_ups_per_s = {"coordinator": 110, "worker": 40}
    larger_cost = 1.5  # of a node's wake-up, which also encrypts and finds more of its caches cold
    assert_answers(shared_cluster)
    began = time.monotonic()
    after_answers = {node: node.cpu_seconds() for node in shared_cluster.nodes}
    time.sleep(3)
    for node, cpu_seconds in after_answers.items():
        share = (node.cpu_seconds() - cpu_seconds) / (time.monotonic() - began)
        print(f"{node} settles with {share:.2%}")
        assert share < 0.03, node

    began = time.monotonic()
    before = {node: (wake_ups_by_thread(node), node.cpu_seconds()) for node in shared_cluster.nodes}
    charge = cpu_seconds_per_wake_up(seconds=10)
    busy = []
    for node, (counts, cpu_seconds) in before.items():
        wake_ups = (wake_ups_by_thread(node) - counts).total()
        total = node.cpu_seconds() - cpu_seconds
        work = total - wake_ups * charge * larger_cost
        seconds = time.monotonic() - began
        print(f"{node}: {wake_ups / seconds:.0f} wake-ups/s of {charge * 1e6:.0f} us, {work / seconds:+.2%}")
        wakes_too_often = wake_ups > most_wake_ups_per_s[node.role] * seconds
        if wakes_too_often or total > 0.03 * seconds or work > 0.01 * seconds:
            busy.append(node)
    assert not busy


def test_an_existing_folder_comes_back_with_its_streams_and_key(start_cluster):
    cluster = start_cluster("--keys")
    first = cluster.coordinators[0].stream(completion(2)).read()
    before = cluster.api_key, [node.url for node in cluster.coordinators]
    cluster.stop()
    assert not (cluster.dir / "nodes.json").exists()
    assert "--preset tiny" in moehub("up", "--dir", cluster.dir, "--preset", "medium", check=False).stderr
    cluster.start()
    assert (cluster.api_key, [node.url for node in cluster.coordinators]) == before
    assert cluster.coordinators[1].resume(first.stream_id).read().tokens == first.tokens
    assert cluster.coordinators[1].resume(first.stream_id, key=None).status == 401


def test_an_existing_folder_can_change_its_layout(start_cluster):
    cluster = start_cluster(layout="spans")
    cluster.stop()
    cluster._argv[cluster._argv.index("spans")] = "per-layer"
    cluster.start()
    assert cluster.coordinators[0].status()["layout"]["kind"] == "per-layer"
    assert_answers(cluster)


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_the_nodes_end_with_up(cluster, how):
    cluster.workers[0].freeze()
    for node in cluster.nodes:
        node.expected_alive = False
    cluster._up.send_signal(how)
    wait_until(lambda: not any(node.alive() for node in cluster.nodes), "every node to end")
    assert cluster._up.wait() == (-how if how == signal.SIGKILL else 0)


def test_sigterm_drains_a_node_and_its_argv_brings_it_back(cluster):
    for node in (cluster.workers[0], cluster.coordinators[2]):
        node.kill(signal.SIGTERM)
        assert "draining" in log_of(cluster, node.name)
        assert_answers(cluster)
        node.wipe()
        node.restart()
        wait_until(lambda node=node: status_of(cluster, node.name)["state"] == "up", f"{node} to be back")
    cluster.wait_healthy()
    assert_answers(cluster)


def test_a_worker_added_to_the_file_joins_and_a_broken_file_is_ignored(cluster):
    file = cluster.dir / "cluster.toml"
    text = file.read_text()
    file.write_text(text + "[[node")
    wait_until(lambda: "ignored the changed cluster file" in log_of(cluster, "c0"), "the complaint")
    port = free_port()
    file.write_text(text + f'\n[[node]]\nname = "extra"\nrole = "worker"\nlink = "127.0.0.1:{port}"\n')
    cluster.spawn([MOEHUB, "node", "--config", file, "--name", "extra"], "extra")
    wait_until(lambda: status_of(cluster, "extra").get("parts"), "the newcomer to hold a part")
    assert_answers(cluster)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer multiplies memory")
@pytest.mark.alone
def test_each_worker_loads_only_its_share(start_cluster):
    cluster = start_cluster(preset="medium", workers=15)
    expert_bytes = 48 * 128 * 3 * 256 * 128
    for worker in cluster.workers:
        assert "loaded part" in log_of(cluster, worker.name)
        assert worker.private_bytes() < 1.25 * expert_bytes * 10 / 48
    for coordinator in cluster.coordinators:
        assert coordinator.private_bytes() < expert_bytes / 8


@pytest.mark.parametrize("workers", [4, 15])
def test_workers_load_their_own_parts_without_waiting_for_each_other(start_cluster, workers):
    cluster = start_cluster(workers=workers, set="restore_after_s=3600")
    cluster.wait_calm()

    def loads_in(log):
        return [tuple(map(int, load)) for load in re.findall(r"loaded part (\d+) \((\d+) of (\d+)\)", log)]

    held = {worker.name: status_of(cluster, worker.name)["parts"] for worker in cluster.workers}
    for name, parts in held.items():
        assert 0 < len(parts) < len(cluster.coordinators[0].status()["parts"])
        assert sorted(part for part, *_ in loads_in(log_of(cluster, name))) == parts

    restarted, *others = cluster.workers
    for other in others:
        other.freeze()
    restarted.restart()
    count = len(held[restarted.name])
    log = cluster.folder / f"{restarted.name}-restarted.log"
    wait_until(lambda: len(loads_in(log.read_text())) >= count, "it to load alone")
    loads = loads_in(log.read_text())
    assert sorted(part for part, *_ in loads) == held[restarted.name]
    assert [progress for _, *progress in loads] == [[done + 1, count] for done in range(count)]


def cut_short(file):
    os.truncate(file, file.stat().st_size - 100)


def flip_a_byte(file):
    data = bytearray(file.read_bytes())
    data[-1] ^= 1
    file.write_bytes(data)


@pytest.mark.parametrize("damage", [cut_short, flip_a_byte])
def test_a_damaged_weight_file_is_named_and_keeps_the_worker_out(start_cluster, tmp_path, damage):
    cluster = start_cluster(workers=2, layout="spans")
    file = max(Path(cluster.model).rglob("*expert*.safetensors"))
    shutil.copy(file, tmp_path / "intact")
    damage(file)
    cluster.workers[0].restart()
    wait_until(lambda: status_of(cluster, "w0")["state"] == "failed", "the load to fail")
    assert file.name in status_of(cluster, "w0")["detail"]
    assert not status_of(cluster, "w0")["parts"]
    response = cluster.coordinators[0].stream(completion(3)).read()

    refused = moehub(
        "up", "--dir", tmp_path / "up", "--model", cluster.model, "--workers", 2, "--port", 0, check=False
    )
    assert refused.returncode == 1 and file.name in refused.stderr

    shutil.copy(tmp_path / "intact", file)
    assert response.tokens == cluster.expected(completion(3))
    wait_until(lambda: status_of(cluster, "w0")["parts"], "the repaired file to load")


@pytest.mark.parametrize("damage", [cut_short, Path.unlink])
def test_a_model_that_lacks_a_file_of_one_span_is_refused(tmp_path, damage):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    damage(file := tmp_path / "model/layer-003-experts-000.safetensors")
    options = ("--model", tmp_path / "model", "--workers", 3, "--layout", "spans", "--port", 0)
    refused = moehub("up", "--dir", tmp_path / "up", *options, check=False)
    assert refused.returncode == 1 and str(file) in refused.stderr


def test_groups_share_the_workers(start_cluster):
    cluster = start_cluster(groups=2, workers=5, coordinators=1, spares=1)
    nodes = json.loads((cluster.dir / "nodes.json").read_text())["nodes"]
    assert [node["group"] for node in nodes] == [0, 1, 0, 0, 0, 1, 1, None]
    assert_answers(cluster)


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        (["--set", "retension_s=5"], "retension_s"),
        (["--rtt-ms", "-1"], "rtt_ms"),
        (["--layout", "diagonal"], "diagonal"),
        (["--worker-memory", "10KB"], "short of"),
        (["--groups", "3", "--workers", "2"], "--workers is the total"),
    ],
)
def test_a_mistake_is_named_and_leaves_no_cluster_behind(tmp_path, options, complaint):
    refused = moehub("up", "--dir", tmp_path, "--preset", "tiny", "--port", 0, *options, check=False)
    assert refused.returncode == 1 and complaint in refused.stderr
    assert not (tmp_path / "cluster.toml").exists()


def test_a_preset_plans_for_fewer_streams_where_the_default_does_not_fit(start_cluster):
    cluster = start_cluster(workers=2, worker_memory="70MiB", set=["spans=1"])
    assert "planned_streams = 200" in (cluster.dir / "cluster.toml").read_text()
    assert_answers(cluster)


def test_a_taken_port_is_named(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        refused = moehub("up", "--dir", tmp_path, "--preset", "tiny", "--port", port, check=False)
    assert f"port {port} is in use" in refused.stderr
