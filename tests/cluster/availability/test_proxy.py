"""deploy/haproxy.cfg in a real HAProxy."""

import contextlib
import copy
import ctypes
import http.client
import http.server
import json
import os
import re
import socket
import ssl
import struct
import subprocess
import threading
from pathlib import Path

import pytest
from harness import REPOSITORY, completion, moehub, wait_until

SO_ATTACH_FILTER = 26
# Far below the 65 minutes that a silent answer may take, and above any delay on a busy machine.
SECONDS = 30


@contextlib.contextmanager
def haproxy(folder, addresses, edit=lambda text: text):
    """Yields the proxy's port."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        text = edit((REPOSITORY / "deploy/haproxy.cfg").read_text())
        text = text.replace("bind :8000", f"bind fd@{listener.fileno()}")
        for number, address in enumerate(addresses, 1):
            text = text.replace(f"10.0.0.{number}:8000", address)
        assert "10.0.0." not in text
        if os.geteuid() != 0:
            text = re.sub("(user|group) haproxy", "", text)
        config = folder / "haproxy.cfg"
        config.write_text(text.replace("maxconn 8000", "maxconn 100"))
        port = listener.getsockname()[1]
        process = subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", config], pass_fds=[listener.fileno()])
    try:
        yield port
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def proxy_for(cluster, nodes=None):
    """Yields a stand-in for a coordinator, whose URL is the proxy's."""
    addresses = [node.url.removeprefix("http://") for node in nodes or cluster.coordinators]
    with haproxy(cluster.folder, addresses) as port:
        proxy = copy.copy(cluster.coordinators[0])
        proxy.url = f"http://127.0.0.1:{port}"
        yield proxy


class FakeCoordinator(http.server.BaseHTTPRequestHandler):
    """After answering a POST, its connection drops every packet, as a dead machine does."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_POST(self):
        self.do_GET()
        accept_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
        program = struct.pack("HP", 1, ctypes.addressof(accept_nothing))
        self.connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, program)
        self.server.dead.set()

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def fake_coordinator(tls=None):
    """Yields the server and its address, once for each server line."""
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), FakeCoordinator) as server:
        server.dead = threading.Event()
        server.handle_error = lambda *_: None  # health checks end with a reset
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server, [f"127.0.0.1:{server.server_port}"] * 3
        finally:
            server.shutdown()


def assert_fails_soon(connection):
    connection.sock.settimeout(SECONDS)
    with contextlib.suppress(ConnectionError):
        assert connection.getresponse().status in (502, 503)


def readers_at(node):
    return sum(
        map(float, re.findall(r"^vllm:num_requests_\w+{.*} (.+)", node.get("/metrics").text(), re.MULTILINE))
    )


def seconds_to_next_probe(port):
    """Of each open connection to that port on which the kernel has a keep-alive timer."""
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    timers = [row[5] for row in rows if row[2].endswith(f":{port:04X}") and row[3] == "01"]
    return [int(timer[3:], 16) / os.sysconf("SC_CLK_TCK") for timer in timers if timer.startswith("02:")]


def test_the_proxy_probes_a_coordinator_that_has_fallen_silent(start_cluster):
    """A machine that dies closes no connection, and only a probe finds that out."""
    cluster = start_cluster(rtt_ms=20)
    ports = [int(node.url.rpartition(":")[2]) for node in cluster.coordinators]
    with proxy_for(cluster) as proxy:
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
    with proxy_for(cluster) as proxy:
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


def test_a_frozen_coordinators_clients_get_an_error(start_cluster):
    cluster = start_cluster(rtt_ms=20)
    node = cluster.coordinators[0]
    with proxy_for(cluster, [node] * 3) as proxy:
        stream = proxy.stream(completion(1, max_tokens=30000)).read(5)
        unstreamed = proxy.send_only(completion(2, max_tokens=30000, stream=False))
        wait_until(lambda: readers_at(node) == 2, "both requests")
        node.freeze()
        stream.socket.settimeout(SECONDS)
        assert stream.read().broken
        assert_fails_soon(unstreamed)


def test_a_coordinator_that_only_waits_keeps_its_clients(start_cluster):
    cluster = start_cluster(rtt_ms=4)
    node, *others = cluster.coordinators
    body = completion(1, max_tokens=400)
    with proxy_for(cluster, [node] * 3) as proxy:
        stream = proxy.stream(body).read(5)
        for other in others:
            other.freeze()
        wait_until(lambda: "no coordinator" in proxy.get("/health").text(), "the proxy to send nothing new")
        assert node.get("/health?unready=404").status == 404
        for other in others:
            other.wake()
        assert stream.read().tokens == cluster.expected(body)
        wait_until(proxy.healthy, "the proxy to use it again")


def test_an_abandoned_request_loses_its_reader(start_cluster):
    cluster = start_cluster(rtt_ms=20)
    node = cluster.coordinators[0]
    with proxy_for(cluster, [node] * 3) as proxy:
        connection = proxy.send_only(completion(1, max_tokens=30000, stream=False))
        wait_until(lambda: readers_at(node) == 1, "the request")
        connection.close()
        wait_until(lambda: readers_at(node) == 0, "the reader to leave", SECONDS)


def test_a_reused_connection_to_a_dead_machine_fails(tmp_path):
    def one_server(text):
        return re.sub(r" +server c[12] .*\n", "", text)

    with fake_coordinator() as (server, addresses), haproxy(tmp_path, addresses, one_server) as port:
        connection = http.client.HTTPConnection("127.0.0.1", port)
        connection.request("POST", "/v1/completions")
        assert connection.getresponse().read() == b""
        server.dead.wait()
        connection.request("POST", "/v1/completions")
        assert_fails_soon(connection)


@pytest.mark.parametrize("name", ["coordinator.moehub.internal", "another.internal"])
def test_the_tls_advice_verifies_the_coordinators_name(tmp_path, name):
    moehub("synth", "--preset", "tiny", "--no-weights", "--out", tmp_path / "model")
    (tmp_path / "hosts").write_text("127.0.0.1\n127.0.0.2\n127.0.0.3\n")
    moehub("init", "--hosts", "hosts", "--model", "model", "--memory", "1GiB", "--out", ".", cwd=tmp_path)
    (tmp_path / "both.pem").write_text(
        (tmp_path / "cert.pem").read_text() + (tmp_path / "key.pem").read_text()
    )
    serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(tmp_path / "both.pem")

    def follow_advice(text):
        text = text.replace("#default-server", "default-server").replace("coordinator.moehub.internal", name)
        text = text.replace("/etc/haproxy/moehub-ca.pem", str(tmp_path / "authority.pem"))
        return text.replace("bind :8000", f"bind :8000 ssl crt {tmp_path / 'both.pem'}")

    with fake_coordinator(serving) as (_, addresses), haproxy(tmp_path, addresses, follow_advice) as port:
        trust = ssl.create_default_context(cafile=tmp_path / "authority.pem")
        trust.verify_flags |= ssl.VERIFY_X509_STRICT
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=trust)
        connection.request("GET", "/v1/models")
        if name == "another.internal":
            assert_fails_soon(connection)
        else:
            assert connection.getresponse().status == 200


class FailingCoordinator(FakeCoordinator):
    def do_POST(self):
        self.close_connection = True


def test_the_proxys_own_errors_have_the_documented_fields(tmp_path):
    def error_of(port, request):
        with socket.create_connection(("127.0.0.1", port)) as client:
            client.sendall(request)
            response = http.client.HTTPResponse(client)
            response.begin()
            return response.status, set(json.loads(response.read())["error"])

    def keeping_sessions(text):
        """Or a failed check may cut off the second request while that is being tried."""
        return text.replace("on-marked-down shutdown-sessions", "")

    fields = {"message", "type", "code", "param", "resumable"}
    post = b"POST /v1/completions HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n"
    with fake_coordinator() as (server, addresses), haproxy(tmp_path, addresses, keeping_sessions) as port:
        server.RequestHandlerClass = FailingCoordinator
        assert error_of(port, post) == (502, fields)
        server.shutdown()
        server.server_close()
        assert error_of(port, post) == (503, fields)


def test_saved_streams_are_read_and_erased_while_no_coordinator_takes_new_ones(start_cluster):
    cluster = start_cluster(workers=2)
    stream = cluster.coordinators[0].stream(completion(1, max_tokens=5)).read()
    with proxy_for(cluster) as proxy:
        for worker in cluster.workers:
            worker.kill()
        wait_until(lambda: "no coordinator" in proxy.get("/health").text(), "the proxy to send nothing new")
        assert proxy.resume(stream.stream_id).read().tokens == stream.tokens
        assert proxy.cancel(stream.stream_id).status == 200
        assert proxy.request("DELETE", f"/v1/streams/{stream.stream_id}").status == 200
