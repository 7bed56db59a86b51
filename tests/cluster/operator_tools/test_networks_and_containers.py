"""Host names with two kinds of address, NAT, and containers' limits."""

import contextlib
import re
import socket
import socketserver
import threading
import tomllib

import pytest
from containers import in_container, needs_mounts, run_in_container
from harness import completion, free_port, moehub, wait_until


def memory_limit(mib, file="memory.max"):
    """Nothing enforces it."""
    return f"mount -t tmpfs none /sys/fs/cgroup && echo {mib << 20} > /sys/fs/cgroup/{file}"


def stop_and_edit(cluster, edit):
    for node in cluster.nodes:
        node.kill()
    config = cluster.dir / "cluster.toml"
    config.write_text(edit(config.read_text()))
    return config


def table_of(config, name):
    return next(table for table in tomllib.loads(config.read_text())["node"] if table["name"] == name)


def assert_answers(cluster):
    cluster.wait_calm()
    assert cluster.coordinators[0].stream(completion(1)).read().tokens == cluster.expected(completion(1))


def has_ipv6():
    try:
        with socket.create_server(("::1", 0), family=socket.AF_INET6):
            return True
    except OSError:
        return False


@needs_mounts
@pytest.mark.skipif(not has_ipv6(), reason="no IPv6")
@pytest.mark.parametrize("addresses", [["::1", "127.0.0.1"], ["::1"]], ids=["both", "only_ipv6_is_bound"])
def test_a_name_with_ipv4_and_ipv6_works_for_nodes_commands_and_clients(cluster, tmp_path, addresses):
    config = stop_and_edit(cluster, lambda text: text.replace("127.0.0.1:", "localhost:"))
    (tmp_path / "nodes").write_text("".join(f"{address} localhost\n" for address in addresses))
    (tmp_path / "operators").write_text("::1 localhost\n127.0.0.1 localhost\n")
    for node in cluster.nodes:
        node.argv = in_container(f"mount --bind {tmp_path}/nodes /etc/hosts", *node.argv)
        node.url = node.url and node.url.replace("127.0.0.1", "[::1]")
        node.restart()
    assert_answers(cluster)
    done = run_in_container(f"mount --bind {tmp_path}/operators /etc/hosts", "status", "--config", config)
    assert "sees it: serving" in done.stdout, done.stderr
    if "127.0.0.1" in addresses:
        for node in cluster.coordinators:
            node.url = node.url.replace("[::1]", "127.0.0.1")
        assert_answers(cluster)


class Forwarder(socketserver.ThreadingTCPServer):
    """What `docker run -p` does."""

    daemon_threads = allow_reuse_address = True
    block_on_close = False

    def __init__(self, outside, inside):
        super().__init__(outside, None)
        self._inside = inside
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request, _):
        def carry(source, sink):
            with contextlib.suppress(OSError):
                while data := source.recv(65536):
                    sink.sendall(data)
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

        with contextlib.suppress(OSError), socket.create_connection(self._inside) as inner:
            for end in (request, inner):
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=(inner, request), daemon=True).start()
            carry(request, inner)


def test_a_node_listens_on_another_address_than_it_is_called_at(cluster):
    port = free_port()
    config = stop_and_edit(
        cluster, lambda text: text.replace('name = "w0"', f'name = "w0"\nlisten = "127.0.0.9:{port}"')
    )
    called_at = int(table_of(config, "w0")["link"].rpartition(":")[2])
    with Forwarder(("127.0.0.1", called_at), ("127.0.0.9", port)) as forwarder:
        said = moehub("preflight", "--config", config, "--name", "w0", "--wait", 0).stdout
        assert f"127.0.0.9:{port} is free" in said
        for node in cluster.nodes:
            node.restart()
        assert_answers(cluster)
        forwarder.shutdown()


def test_listen_opens_no_api_without_keys(cluster):
    config = stop_and_edit(
        cluster, lambda text: text.replace('name = "c0"', 'name = "c0"\nlisten = "0.0.0.0"')
    )
    done = moehub("nodes", "--config", config, check=False)
    assert done.returncode == 1 and "keys_file must be set" in done.stderr


@needs_mounts
@pytest.mark.parametrize("file", ["memory.max", "memory.high"])
def test_up_refuses_what_its_container_cannot_hold(tmp_path, file):
    done = run_in_container(
        memory_limit(900, file), "up", "--dir", tmp_path, "--preset", "medium", "--port", 0
    )
    assert done.returncode == 1 and re.search(r"need [\d.]+ GB of memory, but there is 943.7 MB", done.stderr)


@needs_mounts
def test_a_worker_keeps_within_its_containers_memory_or_refuses(start_cluster):
    cluster = start_cluster(preset="fernhollow", set="planned_streams=4")
    worker = cluster.node("w0")
    worker.kill()
    done = run_in_container(memory_limit(4), *worker.argv[1:])
    assert done.returncode == 1 and re.search(r"needs at least [\d.]+ MB .* limit of 4.2 MB", done.stderr)
    worker.argv = in_container(memory_limit(128), *worker.argv)
    worker.restart()

    def room():
        rows = cluster.coordinators[0].status()["nodes"]
        return next((row["cache_capacity_bytes"] for row in rows if row["name"] == "w0" and row["parts"]), 0)

    assert wait_until(room, "w0 to serve") < 128 << 20
    assert_answers(cluster)


@needs_mounts
def test_no_weights_are_written_to_a_disk_that_cannot_hold_them(tmp_path):
    script = f'mount -t tmpfs -o size=8m none {tmp_path} && ! "$@" && ls {tmp_path} && set true'
    done = run_in_container(script, "synth", "--preset", "fernhollow", "--out", tmp_path)
    assert re.search(r"too small: it has [\d.]+ MB free, and the weights need [\d.]+ MB", done.stderr)
    assert "config.json" in done.stdout and "safetensors" not in done.stdout
