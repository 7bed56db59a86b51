"""An operator sees that flipped bits have stopped a node, and a machine with too many stays out."""

import re
import subprocess
import time

import pytest
from harness import PATIENCE, REPOSITORY, moehub, wait_until


def row_of(observer, node):
    return next(row for row in observer.status()["nodes"] if row["name"] == node.name)


@pytest.mark.parametrize("name", ["w1", "c1"])
def test_the_count_shows_and_the_third_in_a_day_keeps_the_node_down(cluster, name):
    observer, node, now = cluster.coordinators[0], cluster.node(name), int(time.time())
    log = node.data_dir / "flipped-bits"
    log.write_text(f"{now - 90_000} a table\n{now - 20} a table\n{now - 10} a table\n")
    node.restart()
    wait_until(lambda: row_of(observer, node)["flipped_bits"] == 3)
    assert f"{name} has stopped for 3 flipped bits" in wait_until(
        lambda: (text := moehub("status", "--dir", cluster.dir).stdout).count("has stopped") and text
    )

    node.kill()
    log.write_text(log.read_text() + f"{now} a table\n")
    refused = subprocess.run(node.argv, capture_output=True, text=True, timeout=PATIENCE)
    assert (
        f"RestartPreventExitStatus={refused.returncode}\n"
        in (REPOSITORY / "deploy/moehub@.service").read_text()
    )
    assert f"delete {log}" in refused.stderr
    wait_until(lambda: row_of(observer, node)["state"] == "down")
    metric = rf'^moehub_node_flipped_bit_timestamp_seconds{{.*node="{name}".*}} (.*)$'
    assert float(re.search(metric, observer.get("/metrics").text(), re.MULTILINE)[1]) == now - 10
    config = cluster.dir / "cluster.toml"
    checks = moehub("preflight", "--config", config, "--name", name, "--wait", 0, check=False).stdout
    assert re.search("^FAILED +flipped bits", checks, re.MULTILINE)
    assert re.search("^(ok|warning) +ecc", checks, re.MULTILINE)

    log.unlink()
    node.restart()
    cluster.wait_calm()
    assert row_of(observer, node)["flipped_bits"] == 0
