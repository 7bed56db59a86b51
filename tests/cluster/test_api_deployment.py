"""The proxy configuration, the metrics and the alert rules that ship in deploy/."""

import contextlib
import copy
import json
import os
import re
import shutil
import socket
import subprocess
import urllib.request
from pathlib import Path

import pytest
from harness import REPOSITORY, completion, wait_until

ALERTS = REPOSITORY / "deploy/alerts.yml"


@contextlib.contextmanager
def haproxy(cluster):
    """Yields a stand-in for a coordinator, whose URL is the proxy's."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        text = (
            (REPOSITORY / "deploy/haproxy.cfg")
            .read_text()
            .replace("bind :8000", f"bind fd@{listener.fileno()}")
        )
        for number, node in enumerate(cluster.coordinators, 1):
            text = text.replace(f"10.0.0.{number}:8000", node.url.removeprefix("http://"))
        assert "10.0.0." not in text
        config = cluster.folder / "haproxy.cfg"
        if os.geteuid() != 0:
            text = re.sub("(user|group) haproxy", "", text)
        config.write_text(text.replace("maxconn 8000", "maxconn 100"))
        proxy = copy.copy(cluster.coordinators[0])
        proxy.url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        process = subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", config], pass_fds=[listener.fileno()])
    try:
        yield proxy
    finally:
        process.terminate()
        process.wait()


def seconds_to_next_probe(port):
    """Of each open connection to that port on which the kernel has a keep-alive timer."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    timers = [row[5] for row in rows if row[2].endswith(f":{port:04X}") and row[3] == "01"]
    return [int(timer[3:], 16) / os.sysconf("SC_CLK_TCK") for timer in timers if timer.startswith("02:")]


def test_the_proxy_probes_a_coordinator_that_has_fallen_silent(start_cluster):
    """A machine that dies closes no connection, and only a probe finds that out."""
    cluster = start_cluster(rtt_ms=20)
    ports = [int(node.url.rpartition(":")[2]) for node in cluster.coordinators]
    with haproxy(cluster) as proxy:
        wait_until(proxy.healthy, "the proxy")
        stream = proxy.stream(completion(1, max_tokens=1000)).read(5)
        wait_until(
            lambda: any(wait <= 1 for port in ports for wait in seconds_to_next_probe(port)),
            "a probe's timer",
        )
        assert not stream.broken


def test_one_address_outlives_a_coordinator(start_cluster):
    cluster = start_cluster(rtt_ms=2)
    bodies = [completion(seed, max_tokens=1000) for seed in range(6)]
    with haproxy(cluster) as proxy:
        wait_until(proxy.healthy, "the proxy")
        streams = [proxy.stream(body).read(5) for body in bodies]
        cluster.coordinators[0].kill()
        assert any([stream.read().broken for stream in streams])  # noqa: C419 (reads them all)
        for stream, expected in zip(streams, cluster.reference(bodies), strict=True):
            rest = proxy.resume(stream.stream_id, len(stream.tokens)).read()
            assert stream.tokens + rest.tokens == expected["token_ids"]

        cluster.coordinators[1].kill()
        wait_until(
            lambda: "no coordinator" in proxy.get("/health").text(), "the proxy to give up on the last one"
        )
        assert proxy.stream(bodies[0]).headers["Retry-After"] == "1"
        assert not proxy.status()["health"]["serving"]


def test_every_node_has_metrics_and_the_alerts_use_real_ones(cluster):
    node = cluster.coordinators[0]
    assert node.stream(completion(1, prompt_tokens=20, max_tokens=40)).read().done
    metrics = node.get("/metrics").text()
    for name, value in {
        "prompt_tokens_total": 20,
        "generation_tokens_total": 40,
        "time_to_first_token_seconds_count": 1,
        "inter_token_latency_seconds_count": 39,
        "num_requests_running": 0,
        "num_requests_waiting": 0,
    }.items():
        assert f'vllm:{name}{{model_name="{cluster.model_id}"}} {value}\n' in metrics
    for name in re.findall(r"\b(?:moehub_|vllm:)\w+", ALERTS.read_text()):
        assert re.search(rf"^{name}[{{ ]", metrics, re.MULTILINE), name

    workers = [
        entry
        for entry in json.loads((cluster.dir / "nodes.json").read_text())["nodes"]
        if entry["role"] == "worker"
    ]
    for worker in workers:
        with urllib.request.urlopen(worker["metrics_url"] + "/metrics") as response:
            assert b"moehub_serving 1" in response.read()


@pytest.mark.skipif(not shutil.which("promtool"), reason="promtool comes with packages-dev.txt")
def test_the_alerts_fire_when_they_should_and_each_has_a_runbook():
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "tests/cluster/alerts_test.yml"], check=True)
    runbook = (REPOSITORY / "docs/monitoring.md").read_text()
    for alert in re.findall(r"alert: (\w+)", ALERTS.read_text()):
        assert f"`{alert}`" in runbook
