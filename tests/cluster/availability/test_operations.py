"""Changes to a running cluster, made with the operator's commands while clients stream."""

import bisect
import contextlib
import itertools
import json
import re
import signal
import socket
import subprocess
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MOEHUB, PATIENCE, REPOSITORY, completion, free_port, moehub, wait_until


class Clients:
    """Users who ask back to back. Leaving checks every answer against the reference."""

    def __init__(self, cluster, may_resume, users=6):
        self._cluster = cluster
        self._may_resume = may_resume
        self._bodies = [completion(seed, max_tokens=300) for seed in range(2 * users)]
        self._expected = [answer["token_ids"] for answer in cluster.reference(self._bodies)]
        self._stop = threading.Event()
        self._answers = [0] * users
        self._pool = ThreadPoolExecutor(users)
        self._users = [self._pool.submit(self._ask, user) for user in range(users)]

    def _ask(self, user):
        for turn in itertools.count(user):
            if self._stop.is_set():
                return
            body, expected = self._bodies[turn % len(self._bodies)], self._expected[turn % len(self._bodies)]
            response = self._open(body, turn)
            if self._may_resume:
                assert self._cluster.finish(response) == expected
            else:
                assert response.read().done, response.error
                assert response.tokens == expected
            self._answers[user] += 1

    def _open(self, body, turn):
        coordinators = self._cluster.coordinators
        if not self._may_resume:
            return coordinators[turn % len(coordinators)].stream(body)
        choices = itertools.islice(itertools.cycle(coordinators), turn % len(coordinators), None)

        def accepted():
            with contextlib.suppress(ConnectionError):
                response = next(choices).stream(body)
                assert response.status in (200, 503), response.text()
                return response if response.status == 200 else None

        return wait_until(accepted, "a coordinator to accept")

    def progress(self):
        """Waits until every user has had another whole answer."""
        before = list(self._answers)

        def all_answered():
            for user in self._users:
                assert not user.done(), user.result()
            return all(now > then for now, then in zip(self._answers, before, strict=True))

        wait_until(all_answered, "every user to get an answer")

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        try:
            if not failure:
                self.progress()
        finally:
            self._stop.set()
            self._pool.shutdown()
        for user in self._users:
            user.result()


def operate(cluster, *arguments, **options):
    return moehub(*arguments, "--dir", cluster.dir, **options)


def status(cluster):
    return json.loads(operate(cluster, "status", "--json").stdout)


def entry(cluster, name):
    return next((node for node in status(cluster)["nodes"] if node["name"] == name), {})


def await_state(cluster, name, state):
    wait_until(lambda: entry(cluster, name).get("state") == state, f"{name} to be {state}")


def add_worker(cluster, name):
    share = tomllib.loads((cluster.dir / "cluster.toml").read_text())["node"][-1]["max_expert_share"]
    cluster.add_node(name, "worker", max_expert_share=share)


@pytest.mark.parametrize("layout", ["spans", "per-layer"])
def test_a_worker_is_added_and_another_drained_without_an_error(start_cluster, layout):
    cluster = start_cluster(layout=layout)
    with Clients(cluster, may_resume=False) as clients:
        clients.progress()
        add_worker(cluster, "newcomer")
        await_state(cluster, "newcomer", "up")
        assert entry(cluster, "newcomer")["parts"]
        assert "w0 is safe to stop" in operate(cluster, "drain", "w0").stdout
        assert entry(cluster, "w0")["streams"] == 0
        cluster.node("w0").kill()
        clients.progress()
        assert status(cluster)["coverage"]["complete"]


def test_a_newcomer_serves_only_verified_weights(start_cluster):
    cluster = start_cluster()
    files = list(Path(cluster.model).rglob("*expert*.safetensors"))

    def flip_a_byte_of_each():
        for file in files:
            data = file.read_bytes()
            file.write_bytes(data[:-1] + bytes([data[-1] ^ 1]))

    with Clients(cluster, may_resume=False) as clients:
        flip_a_byte_of_each()
        add_worker(cluster, "newcomer")
        await_state(cluster, "newcomer", "failed")
        clients.progress()
        assert (entry(cluster, "newcomer")["parts"], entry(cluster, "newcomer")["streams"]) == ([], 0)
        flip_a_byte_of_each()
        wait_until(lambda: entry(cluster, "newcomer")["streams"] > 0, "the newcomer to serve")


def test_a_drain_refuses_the_last_copy_and_the_majority(cluster):
    first, second = status(cluster)["parts"][0]["holders"]
    operate(cluster, "drain", first)
    refused = operate(cluster, "drain", second, check=False)
    assert refused.returncode == 1 and f"{second} holds the last copy of layers 0-" in refused.stderr
    assert second not in status(cluster)["safe_to_stop"]
    operate(cluster, "undrain", first)
    operate(cluster, "drain", second)

    operate(cluster, "drain", "c0")
    assert not cluster.node("c0").healthy()
    assert "needed for a majority" in operate(cluster, "drain", "c1", check=False).stderr
    operate(cluster, "undrain", "c0")
    cluster.wait_healthy()
    assert "node called w99" in operate(cluster, "drain", "w99", check=False).stderr


def test_workers_are_rolled_by_sigterm_without_an_error(cluster):
    with Clients(cluster, may_resume=False) as clients:
        for worker in cluster.workers:
            clients.progress()
            worker.kill(signal.SIGTERM)
            await_state(cluster, worker.name, "down")
            worker.restart()
            await_state(cluster, worker.name, "up")


@pytest.mark.parametrize("layout", ["spans", "per-layer"])
def test_coordinators_are_rolled_without_losing_a_stream(start_cluster, layout):
    cluster = start_cluster(layout=layout)
    with Clients(cluster, may_resume=True) as clients:
        for coordinator in cluster.coordinators:
            clients.progress()
            operate(cluster, "drain", coordinator.name)
            coordinator.kill(signal.SIGTERM)
            coordinator.restart()
            cluster.wait_healthy()
            wait_until(lambda: not status(cluster)["at_risk"], "the group to be whole")


def test_a_coordinator_is_replaced_by_one_with_an_empty_disk(cluster):
    body = completion(99)
    earlier = cluster.node("c0").stream(body).read()
    with Clients(cluster, may_resume=True) as clients:
        clients.progress()
        cluster.node("c0").kill()
        cluster.node("c0").wipe()
        cluster.node("c0").restart()
        cluster.wait_healthy()
        wait_until(lambda: cluster.node("c0").status()["caught_up"], "c0 to catch up")
        cluster.node("c1").kill()
    assert cluster.node("c0").resume(earlier.stream_id).read().tokens == cluster.expected(body)


def test_only_an_absent_coordinator_can_be_declared_lost(cluster):
    assert "cannot be declared lost" in operate(cluster, "declare-lost", "c2", check=False).stderr
    cluster.node("c2").kill()
    cluster.node("c1").kill()
    cluster.node("c1").wipe()
    cluster.node("c1").restart()
    await_state(cluster, "c2", "down")
    wait_until(cluster.node("c1").healthy, "c1 to serve new streams")
    assert not cluster.node("c1").status()["caught_up"]
    assert "c2 is declared lost" in operate(cluster, "declare-lost", "c2", "--accept-loss").stdout
    wait_until(lambda: cluster.node("c1").status()["caught_up"], "c1 to stop waiting for c2")


def test_lost_copies_are_restored_where_there_is_room(start_cluster):
    cluster = start_cluster(
        workers=6, layout="spans", set=["workers.max_expert_share=1/2", "restore_after_s=1"]
    )
    with Clients(cluster, may_resume=False) as clients:
        clients.progress()
        victims = status(cluster)["parts"][0]["holders"][:2]
        for name in victims:
            cluster.node(name).kill()
            await_state(cluster, name, "down")
        wait_until(
            lambda: [part["copies"] for part in status(cluster)["parts"]] == [2, 2], "two copies of each"
        )
    assert f"{victims[0]} is down" in operate(cluster, "status").stdout


def test_a_spare_replaces_a_dead_worker_in_any_group(start_cluster):
    cluster = start_cluster(workers=8, groups=2, coordinators=1, spares=1, set="restore_after_s=1")
    cluster.node("w7").kill()

    def second_group():
        return json.loads(operate(cluster, "status", "--json", "--group", 1).stdout)

    wait_until(
        lambda: any(node["spare"] and node["parts"] for node in second_group()["nodes"]), "the spare to load"
    )
    wait_until(lambda: second_group()["coverage"]["min_copies"] == 2, "two copies of each part")
    assert "GROUP" in operate(cluster, "status").stdout
    assert "w4 is safe to stop" in operate(cluster, "drain", "w4").stdout


def test_plan_prints_a_placement_or_the_shortfall():
    plan = json.loads(moehub("plan", "--rtt-ms", 0.3, "--json").stdout)
    assert (plan["layout"], plan["spans"], plan["round_trips_per_token"]) == ("spans", 5, 3)
    assert max(worker["expert_share"] for worker in plan["workers"]) <= 10 / 48
    assert "per-layer" in moehub("plan").stdout
    refused = moehub("plan", "--preset", "full", "--workers", 7, "--worker-memory", "32GiB", check=False)
    assert refused.returncode == 1 and "is short of" in refused.stderr


@pytest.mark.xfail(reason="journal/bugs/refusal-overstates-the-missing-memory.md", strict=True)
def test_a_shortfall_is_no_more_than_what_would_fit():
    def plan(mebibytes):
        cut = ["--layout", "spans", "--set", "spans=1", "--workers", 2, "--worker-memory", f"{mebibytes}MiB"]
        return moehub("plan", "--preset", "medium", *cut, check=False)

    least = bisect.bisect_left(range(1 << 16), True, lo=1, key=lambda size: plan(size).returncode == 0)
    assert int(re.search(r"short of (\d+) bytes", plan(least - 1).stderr)[1]) <= 2 << 20


@pytest.fixture
def deployment(tmp_path):
    """`moehub init` for three hosts that are all this machine. Returns its folder and the admin's key."""
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    (tmp_path / "hosts").write_bytes(b"\xef\xbb\xbf127.0.0.2\r\n# a comment\r\n127.0.0.3\r\n 127.0.0.4 \r\n")
    arguments = ["init", "--hosts", tmp_path / "hosts", "--model", tmp_path / "model", "--memory", "1GiB"]
    arguments += ["--out", tmp_path / "etc", "--data-dir", tmp_path / "data"]
    for name, host in {"c0": 2, "c1": 3, "c2": 4, "w0": 3, "w1": 4}.items():
        for key in ("link", "api"):
            arguments += ["--set", f"{name}.{key}=127.0.0.{host}:{free_port()}"]
    key = moehub(*arguments).stdout.split()[-1]
    assert "exists already" in moehub(*arguments, check=False).stderr
    return tmp_path / "etc", key


def test_init_writes_a_cluster_that_passes_preflight_and_serves(deployment):
    folder, key = deployment
    config = folder / "cluster.toml"
    names = [node["name"] for node in tomllib.loads(config.read_text())["node"]]
    assert names == ["c0", "c1", "c2", "w0", "w1"]
    for secret in ("secret", "key.pem", "authority/key.pem"):
        assert (folder / secret).stat().st_mode & 0o077 == 0
    preflight = ["preflight", "--config", config, "--wait", round(PATIENCE), "--name"]
    with ThreadPoolExecutor(len(names)) as pool:
        reports = list(pool.map(lambda name: moehub(*preflight, name).stdout, names))
    assert "link to w1" in reports[0] and "FAILED" not in "".join(reports)
    assert all(f" {topic} " in reports[-1] for topic in ("link to w0", "speed", "network", "layout"))
    before = tomllib.loads(config.read_text())
    moehub("plan", "--config", config, "--write", "--set", "network_spread_us=900")
    before["settings"]["network_spread_us"] = 900
    assert tomllib.loads(config.read_text()) == before

    nodes = [
        subprocess.Popen([MOEHUB, "node", "--config", config, "--name", name]) for name in reversed(names)
    ]
    try:
        command = ["status", "--config", config, "--api-key", key]
        wait_until(lambda: "sees it: serving" in moehub(*command, check=False).stdout, "the cluster to serve")
        assert "401" in moehub("status", "--config", config, "--api-key", "wrong", check=False).stderr
    finally:
        for node in nodes:
            node.send_signal(signal.SIGINT)
            node.wait(PATIENCE)


def test_preflight_names_what_is_wrong(deployment):
    folder, _ = deployment
    config = folder / "cluster.toml"
    (folder / "secret").chmod(0o644)
    config.write_text(config.read_text().replace('"896MiB"', '"900TiB"'))
    host, port = tomllib.loads(config.read_text())["node"][0]["api"].split(":")
    with socket.create_server((host, int(port))):
        done = moehub("preflight", "--config", config, "--name", "c0", "--wait", 1, check=False)
    failed = [
        line[len("FAILED") :].strip().split("  ")[0]
        for line in done.stdout.splitlines()
        if line.startswith("FAILED")
    ]
    assert done.returncode == 1
    assert failed[:3] == ["memory", "secret", "api port"], done.stdout
    assert "no answer from" in done.stdout


def test_every_key_of_the_cluster_file_is_documented():
    refusals = [moehub("plan", "--set", key, check=False).stderr for key in ("what=1", "w0.what=1")]
    keys = [key for refusal in refusals for key in refusal.strip().partition(" are ")[2].split(", ")]
    page = (REPOSITORY / "docs/reference/configuration.md").read_text()
    assert {"layout", "retention_s", "memory"} <= set(keys)
    assert [key for key in keys if f"`{key}`" not in page] == []
