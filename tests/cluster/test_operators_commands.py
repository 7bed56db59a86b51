"""The status and the operator's commands agree with what would really happen."""

import os
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PATIENCE, completion, moehub, wait_until
from procedures import commands_of, follow


def command(cluster, *arguments, **options):
    key = ("--api-key", cluster.api_key) if cluster.api_key else ()
    return moehub(*arguments, "--config", cluster.dir / "cluster.toml", *key, **options)


def restart_with_own_file(node, edit):
    """Gives the node an edited copy of the cluster file, and returns that."""
    place = node.argv.index("--config") + 1
    own = node.data_dir.parent / f"{node}.toml"
    own.write_text(edit(Path(node.argv[place]).read_text()))
    node.argv[place] = str(own)
    node.restart()
    return own


def answers(node):
    try:
        return node.status()
    except ConnectionError:
        return None


def test_commands_go_past_a_coordinator_that_is_cut_off(start_cluster, tmp_path):
    cluster = start_cluster("--keys")
    cluster.wait_calm()
    first, second, _ = cluster.coordinators
    second.stream(completion(1)).read()
    (tmp_path / "secret").write_text("not the secret of this cluster")
    restart_with_own_file(
        first, lambda text: re.sub(r"secret_file = .*", f'secret_file = "{tmp_path}/secret"', text)
    )
    wait_until(lambda: answers(first), "its API")
    assert "(1 in all)" in command(cluster, "erase", "local-admin").stdout
    assert "w0 is safe to stop" in command(cluster, "drain", "w0").stdout


def test_a_worker_that_cannot_load_is_drained(cluster):
    cluster.wait_calm()
    for file in Path(cluster.model).rglob("*expert*.safetensors"):
        os.truncate(file, 100)
    cluster.node("w0").restart()
    wait_until(lambda: cluster.coordinators[0].states()["w0"] == "failed", "the load to fail")
    assert "w0 is safe to stop" in command(cluster, "drain", "w0", "--wait", 30).stdout


def test_a_drain_ends_when_it_is_called_off(start_cluster):
    cluster = start_cluster(rtt_ms=50)
    cluster.wait_calm()
    first, _, last = cluster.coordinators
    answer = last.stream(completion(1, max_tokens=3000)).read(1)
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(command, cluster, "drain", "c2", "--wait", 30, check=False)
        wait_until(lambda: first.states()["c2"] == "draining", "the drain")
        command(cluster, "undrain", "c2")
        assert "c2 has been put back in service" in drain.result().stderr
    answer.close()


def test_a_drain_that_waited_at_a_frozen_coordinator_is_not_carried_out(cluster):
    cluster.wait_calm()
    first, second, _ = cluster.coordinators
    first.freeze()
    with socket.create_connection(first.url.removeprefix("http://").split(":"), PATIENCE) as late:
        late.sendall(b"POST /admin/nodes/w0/drain HTTP/1.1\r\nHost: localhost\r\nContent-Length: 0\r\n\r\n")
        time.sleep(3.5)  # longer than a command may take
        first.wake()
        assert b" 503 " in late.recv(100)
    assert second.states()["w0"] == "up"


def test_the_rolling_loop_restarts_every_group_and_spare(start_cluster, tmp_path):
    cluster = start_cluster(groups=2, workers=4, spares=1, set="workers.max_expert_share=1/1")
    config = cluster.dir / "cluster.toml"
    cluster.wait_calm()
    moehub("plan", "--config", config, "--write", "--set", "stall_timeout_s=40")
    wait_until(lambda: "group 1: stall_timeout_s awaits" in command(cluster, "status").stdout, "the status")
    before = {node.pid for node in cluster.nodes}

    (loop,) = (block for block in commands_of("operations.md") if "moehub drain" in block)
    follow(cluster, loop, tmp_path, MOEHUB_CONFIG=str(config))
    assert [node for node in cluster.nodes if node.pid in before] == []
    wait_until(lambda: "awaits" not in command(cluster, "status").stdout, "the status to agree")
