"""What clients can use up, and what a default set-up could leak."""

import contextlib
import http.client
import os
import resource
import selectors
import signal
import socket
import ssl
import subprocess
import tomllib
import urllib.parse
from pathlib import Path

import pytest
from harness import MOEHUB, PATIENCE, SANITIZED, completion, free_port, moehub, wait_until


def connect(node):
    return socket.create_connection(("127.0.0.1", urllib.parse.urlsplit(node.url).port), PATIENCE)


@pytest.fixture
def many_sockets():
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
    with contextlib.ExitStack() as stack:
        yield lambda node, count: [stack.enter_context(connect(node)) for _ in range(count)]


def test_clients_cannot_take_the_stores_descriptors(start_cluster, many_sockets):
    cluster = start_cluster(coordinators=1, rtt_ms=2)
    node = cluster.coordinators[0]
    plain_argv = node.argv
    node.argv = ["prlimit", "--nofile=1024", *plain_argv]
    node.restart()
    cluster.wait_healthy()
    body = completion(1, max_tokens=600)
    stream = node.stream(body).read(1)
    idle = many_sockets(node, 1200)
    refused = node.get("/health")
    assert (refused.status, refused.json()["error"]["code"]) == (503, "too_many_connections")
    opened = [os.path.realpath(link) for link in Path(f"/proc/{node.pid}/fd").iterdir()]
    assert sum(not path.startswith(str(node.data_dir)) for path in opened) <= 1024 - 160, "the store's share"
    assert stream.read().tokens == cluster.expected(body)
    for connection in idle:
        connection.close()
    cluster.wait_healthy()
    assert "limit of 1024 open files" in cluster.logs(lines=100)

    node.kill()
    for command in (
        plain_argv,
        [MOEHUB, "preflight", "--config", cluster.dir / "cluster.toml", "--name", "c0", "--wait", "0"],
    ):
        done = subprocess.run(
            ["prlimit", "--nofile=200", *command],
            capture_output=True,
            text=True,
            timeout=PATIENCE,
            check=False,
        )
        assert done.returncode != 0 and "limit of 200 open files" in done.stdout + done.stderr


@pytest.mark.skipif(SANITIZED, reason="a sanitizer keeps freed memory")
@pytest.mark.alone
def test_unfinished_bodies_share_one_bound(start_cluster, many_sockets):
    node = start_cluster(coordinators=1).coordinators[0]
    before = node.private_bytes()
    most_of_a_request = b"POST /v1/completions HTTP/1.1\r\nContent-Length: 2000000\r\n\r\n" + b" " * 1_900_000
    senders = many_sockets(node, 300)
    for sender in senders:
        sender.sendall(most_of_a_request)
    # Which of them are refused depends on how the lanes interleave.
    with selectors.DefaultSelector() as answered:
        for sender in senders:
            answered.register(sender, selectors.EVENT_READ)
        wait_until(lambda: len(answered.select(0)) >= 230, "all that do not fit to be refused")
        assert sum(key.fileobj.recv(12) == b"HTTP/1.1 429" for key, _ in answered.select(0)) >= 230
    assert node.private_bytes() - before < 200 << 20
    assert node.stream(completion(1)).read().done


@pytest.fixture
def initialised(tmp_path):
    """`moehub init` for one coordinator and two workers. Returns the cluster file."""
    moehub("synth", "--preset", "tiny", "--no-weights", "--out", tmp_path / "model")
    (tmp_path / "hosts").write_text("127.0.0.1\n127.0.0.2\n127.0.0.3\n")
    moehub(
        *(
            "init",
            "--hosts",
            "hosts",
            "--model",
            "model",
            "--memory",
            "1GiB",
            "--out",
            "etc",
            "--coordinators",
            1,
        ),
        *(
            "--data-dir",
            tmp_path / "data",
            "--set",
            f"c0.api={free_port()}",
            "--set",
            f"c0.link={free_port()}",
        ),
        cwd=tmp_path,
    )
    return tmp_path / "etc/cluster.toml"


@contextlib.contextmanager
def running_coordinator(config, *prefix):
    """Yields the process and its API's address, once it listens."""
    address = ("127.0.0.1", int(tomllib.loads(config.read_text())["node"][0]["api"].rpartition(":")[2]))

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(address) == 0

    with subprocess.Popen(
        [*prefix, MOEHUB, "node", "--config", config, "--name", "c0"], cwd=config.parent
    ) as process:
        try:
            wait_until(listens, "the API")
            yield process, address
        finally:
            process.kill()


def test_a_worker_gets_no_secret_of_the_api(initialised):
    def files(*arguments):
        return {
            Path(line).name
            for line in moehub("files", "--config", initialised, *arguments).stdout.splitlines()
        }

    assert files("127.0.0.2") == {"cluster.toml", "secret", "authority.pem"}
    assert files("127.0.0.1") == files("127.0.0.2") | {"keys.toml", "cert.pem", "key.pem"}
    assert files("gate", "--gateway") == files("127.0.0.1") - {"secret"} | {"gateway-secret"}
    printed = moehub("gateway", "--config", initialised, "--print-secret").stdout
    assert initialised.with_name("gateway-secret").read_text() == printed
    assert "no node" in moehub("files", "--config", initialised, "stranger", check=False).stderr


def test_a_new_cluster_speaks_only_tls_with_forward_secrecy(initialised):
    moehub("certify", "--config", initialised, "--also", "llm.example")

    def open_tls(address, ciphers):
        trust = ssl.create_default_context(cafile=initialised.with_name("authority.pem"))
        trust.maximum_version = ssl.TLSVersion.TLSv1_2
        trust.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
        trust.set_ciphers(ciphers)
        plain = socket.create_connection(address, PATIENCE)
        return trust.wrap_socket(plain, server_hostname="llm.example", suppress_ragged_eofs=False)

    with running_coordinator(initialised) as (_, address):
        with open_tls(address, "DEFAULT") as secure:
            secure.sendall(b"GET /health HTTP/1.1\r\nConnection: close\r\n\r\n")
            assert secure.makefile("rb").read().startswith(b"HTTP/1.1 503")  # raises without close_notify
        with open_tls(address, "DEFAULT") as secure:
            secure.unwrap().close()  # likewise
        with pytest.raises((ConnectionError, http.client.HTTPException)):
            plain = http.client.HTTPConnection(*address)
            plain.request("GET", "/health")
            plain.getresponse()

    make_rsa_certificate(initialised.parent, "key.pem")
    with (
        running_coordinator(initialised) as (_, address),
        pytest.raises(ssl.SSLError, match="HANDSHAKE_FAILURE"),
    ):
        open_tls(address, "AES128-SHA:AES128-GCM-SHA256")


def make_rsa_certificate(folder, key_name):
    make = f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -out cert.pem -keyout {key_name}"
    subprocess.run(make.split(), cwd=folder, check=True, capture_output=True)


def test_a_key_of_another_algorithm_is_refused(initialised):
    make_rsa_certificate(initialised.parent, "unused.pem")
    for command in (["node"], ["preflight", "--wait", 0]):
        done = moehub(*command, "--config", initialised, "--name", "c0", check=False, timeout=PATIENCE)
        assert done.returncode != 0 and "does not match the certificate" in done.stdout + done.stderr


@pytest.mark.skipif(SANITIZED, reason="a sanitizer handles the signal")
def test_a_crash_dumps_no_core(initialised):
    hard = resource.getrlimit(resource.RLIMIT_CORE)[1]
    with running_coordinator(initialised, "prlimit", f"--core={hard}") as (process, _):
        process.send_signal(signal.SIGABRT)
        assert os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT).si_code == os.CLD_KILLED


def test_only_listed_origins_may_call_from_a_browser(start_cluster):
    page = {"Origin": "https://app.example"}
    asking = {
        "Access-Control-Request-Method": "POST",
        "Access-Control-Request-Headers": "authorization,x-stainless-os",
    }
    for flags in (["--keys"], []):
        node = start_cluster(*flags, coordinators=1, set="allowed_origins=https://app.example").coordinators[
            0
        ]
        preflight = node.request("OPTIONS", "/v1/completions", headers=page | asking, key=None)
        assert preflight.status == 204
        assert preflight.headers["Access-Control-Allow-Headers"] == "authorization,x-stainless-os"
        replies = [
            node.stream(completion(1), headers=page),
            node.post("/v1/completions", b" " * (3 << 20), headers=page),
        ]
        assert [reply.status for reply in replies] == [200, 413]
        for reply in [preflight, *replies]:
            assert reply.headers["Access-Control-Allow-Origin"] == page["Origin"]
            assert "X-Stream-Id, Retry-After" in reply.headers["Access-Control-Expose-Headers"]
        stranger = {"Origin": "https://app.example.net"}
        assert node.request("OPTIONS", "/v1/completions", headers=stranger | asking, key=None).status == 403
        assert "Access-Control-Allow-Origin" not in node.get("/v1/models", headers=stranger).headers
