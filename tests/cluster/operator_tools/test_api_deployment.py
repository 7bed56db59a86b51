"""The metrics and the alert rules that ship in deploy/."""

import json
import re
import subprocess
import urllib.request

from harness import REPOSITORY, completion

ALERTS = REPOSITORY / "deploy/alerts.yml"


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


def test_the_alerts_fire_when_they_should_and_each_has_a_runbook():
    subprocess.run(["promtool", "test", "rules", REPOSITORY / "tests/cluster/alerts_test.yml"], check=True)
    runbook = (REPOSITORY / "docs/operating/monitoring.md").read_text()
    for alert in re.findall(r"alert: (\w+)", ALERTS.read_text()):
        assert f"`{alert}`" in runbook
