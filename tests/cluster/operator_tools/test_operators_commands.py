"""The status and the operator's commands agree with what would really happen."""

import json
import os
import re
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest
from harness import PATIENCE, completion, moehub, wait_until
from procedures import ROLL, follow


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


def test_an_erasure_goes_past_a_coordinator_that_cannot_confirm_it(shared_cluster):
    node = shared_cluster.coordinators[0]
    shared_cluster.wait_calm()

    class TooSlow(BaseHTTPRequestHandler):
        def answer(self, status, body):
            self.send_response(status)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def do_GET(self):
            self.answer(200, node.get(self.path).text().encode())

        def do_POST(self):
            self.answer(503, b'{"error": {"code": "outcome_unknown", "message": "send it again"}}')

    with HTTPServer(("127.0.0.1", 0), TooSlow) as slow, ThreadPoolExecutor() as pool:
        pool.submit(slow.serve_forever)
        try:
            urls = ("--url", f"http://127.0.0.1:{slow.server_port}", "--url", node.url)
            done = moehub("erase", "(keyless)", *urls, check=False)
        finally:
            slow.shutdown()
    assert done.returncode == 0, done.stderr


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

    follow(cluster, ROLL, tmp_path, MOEHUB_CONFIG=str(config))
    assert [node for node in cluster.nodes if node.pid in before] == []
    wait_until(lambda: "awaits" not in command(cluster, "status").stdout, "the status to agree")


def test_the_rolling_loop_turns_tls_on(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    cluster.wait_calm()
    (tmp_path / "hosts").write_text("127.0.0.1\n127.0.0.2\n127.0.0.3\n")
    options = ("--hosts", tmp_path / "hosts", "--model", cluster.model, "--memory", "4GiB")
    moehub("init", *options, "--out", tmp_path)
    config = cluster.dir / "cluster.toml"
    files = {"tls_certificate": "cert.pem", "tls_key": "key.pem", "tls_ca": "authority.pem"}
    moehub("plan", "--config", config, "--write", *(f"--set={key}={tmp_path / files[key]}" for key in files))
    follow(cluster, re.sub(r".*moehub drain.*\n", "", ROLL), tmp_path, MOEHUB_CONFIG=str(config))
    assert "sees it: serving" in command(cluster, "status").stdout
    url = cluster.coordinators[0].url.replace("http:", "https:")
    assert "sees it: serving" in moehub("status", "--config", config, "--url", url).stdout


@pytest.mark.parametrize("host", ["127.0.0.14:21411", "ops@127.0.0.14", "127.0.0.300"])
def test_a_new_workers_host_is_checked_as_init_checks_one(shared_cluster, host):
    config = shared_cluster.dir / "cluster.toml"
    before = config.read_text()
    assert "is not a host name" in moehub("worker", "add", host, "--config", config, check=False).stderr
    assert config.read_text() == before


@pytest.mark.xfail(reason="journal/bugs/parked-stream-is-listed-without-its-tokens.md", strict=True)
def test_a_parked_streams_tokens_are_listed_after_a_restart(start_cluster):
    cluster = start_cluster(rtt_ms=2, set="reader_grace_s=0")
    cluster.coordinators[0].stream(completion(1, max_tokens=20_000)).read(20).close()
    wait_until(lambda: "parked" in command(cluster, "streams").stdout, "it to be parked")
    for node in cluster.coordinators:
        node.restart()
        cluster.wait_calm()
    assert not re.search(r"\b0 of 20000", command(cluster, "streams").stdout)


def test_a_drain_that_waited_at_a_frozen_worker_is_not_carried_out(start_cluster):
    cluster = start_cluster(set="silence_timeout_s=10")
    cluster.wait_calm()
    worker = cluster.node("w0")
    worker.freeze()
    assert "did not confirm" in command(cluster, "drain", "w0", check=False).stderr
    worker.wake()
    # Its answer to a later order shows that it has read the first.
    command(cluster, "undrain", "w0")
    command(cluster, "drain", "w0")
    log = cluster.dir / "logs/w0.log"
    wait_until(lambda: "draining" in log.read_text(), "the log")
    assert "back in service" not in log.read_text()


def test_a_coordinator_is_needed_while_another_is_low_on_disk(cluster):
    first, _, last = cluster.coordinators
    reserve = (shutil.disk_usage(last.data_dir).free >> 20) + 100_000
    restart_with_own_file(
        last, lambda text: text.replace("[settings]", f"[settings]\nmin_free_disk_mib = {reserve}")
    )
    wait_until(lambda: "c2 takes no new streams" in str(first.status()["at_risk"]), "the status")
    assert "c0" not in first.status()["safe_to_stop"]
    assert "needed for a majority" in command(cluster, "drain", "c0", check=False).stderr


def row_beside_two_low_disks(cluster):
    """What the status says of the one coordinator that has room."""
    first, *others = cluster.coordinators
    reserve = (shutil.disk_usage(first.data_dir).free >> 20) + 100_000
    for node in others:
        restart_with_own_file(
            node, lambda text: text.replace("[settings]", f"[settings]\nmin_free_disk_mib = {reserve}")
        )

    def row():
        return next((it for it in first.status()["at_risk"] if it.startswith("c0 takes no new")), None)

    return wait_until(row, "c0 to take no new streams")


def test_a_coordinator_with_room_points_to_its_peers_disks(cluster):
    assert "peers" in row_beside_two_low_disks(cluster)


@pytest.mark.xfail(reason="status-does-not-say-whose-disk-is-low", raises=AssertionError, strict=True)
def test_a_coordinator_with_room_does_not_suspect_its_own_disk(cluster):
    assert "here" not in row_beside_two_low_disks(cluster)


def miss_a_revocation(cluster):
    """Returns the revoked key, which the last coordinator's own copy of the keys file still has."""
    keys = cluster.dir / "keys.toml"
    key = moehub("key", "add", "--file", keys, "ana").stdout.strip()
    (cluster.dir / "copy").mkdir()
    own = shutil.copy(keys, cluster.dir / "copy")
    restart_with_own_file(cluster.coordinators[-1], lambda text: text.replace(str(keys), own))
    cluster.wait_calm()
    wait_until(lambda: not cluster.coordinators[0].status()["pending_changes"], "the copies to agree")
    moehub("key", "revoke", "--file", keys, "ana")
    wait_until(lambda: "the keys file of c2 differs" in command(cluster, "status").stdout, "the keys")
    return key


def test_the_status_names_files_that_differ(start_cluster):
    cluster = start_cluster("--keys")
    miss_a_revocation(cluster)
    assert "so a new key may work only at some nodes" in command(cluster, "status").stdout
    cluster.add_node("w9", "worker")
    wait_until(lambda: "the cluster file of c2 differs" in command(cluster, "status").stdout, "the nodes")


def test_usage_counts_no_coordinator_twice(cluster):
    """Two are listed at one address, as if they had the same loopback port on two hosts."""
    first, second, _ = cluster.coordinators
    own, other = (node.url.removeprefix("http://") for node in (first, second))
    elsewhere = re.compile(rf'link = "127.0.0.1(:\d+"\napi = "){other}')
    restart_with_own_file(first, lambda text: elsewhere.sub(rf'link = "localhost\g<1>{own}', text))
    wait_until(lambda: answers(first), "its API")
    assert second.stream(completion(1)).read().done
    assert json.loads(moehub("usage", "--url", first.url, "--json").stdout)["total"]["requests"] == 1


def test_erase_takes_a_name_as_it_is_typed(start_cluster):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    stream = cluster.coordinators[0].stream(completion(1)).read()
    assert "has no streams to erase" in command(cluster, "erase", "local-%61dmin").stdout
    assert cluster.coordinators[0].resume(stream.stream_id).read().done


def test_a_stopping_coordinator_learns_of_a_new_worker(start_cluster):
    cluster = start_cluster(rtt_ms=50)
    first = cluster.coordinators[0]
    answer = first.stream(completion(1, max_tokens=3000)).read(1)
    os.kill(first.pid, signal.SIGTERM)
    wait_until(lambda: first.states()["c0"] == "draining", "the drain")
    cluster.add_node("w9", "worker")
    wait_until(lambda: first.states().get("w9") == "up", "the new worker")
    first.kill()
    answer.close()
