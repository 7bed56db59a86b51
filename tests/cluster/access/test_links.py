"""Who may open a link to a node, and what the others leave in its log."""

import hmac
import http.client
import random
import re
import socket
import struct
import subprocess
import tomllib

import pytest
from harness import MOEHUB, PATIENCE, completion, free_port, moehub, wait_until


@pytest.fixture(autouse=True)
def the_cluster_still_answers(shared_cluster):
    yield
    body = completion(1)
    assert shared_cluster.finish(shared_cluster.coordinators[0].stream(body)) == shared_cluster.expected(body)


def link_address(cluster, name):
    nodes = tomllib.loads((cluster.dir / "cluster.toml").read_text())["node"]
    host, port = next(node["link"] for node in nodes if node["name"] == name).split(":")
    return host, int(port)


def logged(path, pattern):
    return wait_until(lambda: re.search(pattern, path.read_text()), f"{pattern} in {path}")


def join_stranger(cluster, folder, name, **changes):
    """Runs one more worker, from a copy of the cluster file with other top-level values. Returns its log."""
    text = (cluster.dir / "cluster.toml").read_text()
    for key, value in changes.items():
        text, count = re.subn(rf"^{key} = .*", f'{key} = "{value}"', text, flags=re.MULTILINE)
        assert count == 1
    port = free_port()
    file = folder / "cluster.toml"
    file.write_text(text + f'\n[[node]]\nname = "{name}"\nrole = "worker"\nlink = "127.0.0.1:{port}"\n')
    cluster.spawn([MOEHUB, "node", "--config", file, "--name", name], name)
    return cluster.folder / f"{name}.log"


def test_another_secret_is_refused_by_both_sides(shared_cluster, tmp_path):
    (tmp_path / "secret").write_text("not the secret of this cluster")
    log = join_stranger(shared_cluster, tmp_path, "outsider", secret_file=tmp_path / "secret")
    logged(log, "refused the link to c0 .*different cluster secret")
    logged(shared_cluster.dir / "logs/c0.log", "refused the link from .*different cluster secret")
    assert (shared_cluster.dir / "secret").read_text().strip() not in shared_cluster.logs(1000)


def test_a_secret_saved_by_a_windows_editor_is_the_same_secret(shared_cluster, tmp_path):
    secret = (shared_cluster.dir / "secret").read_bytes().strip()
    (tmp_path / "secret").write_bytes(b"\xef\xbb\xbf" + secret + b"\r\n")
    # Settings are compared only after the secret has been accepted.
    log = join_stranger(shared_cluster, tmp_path, "windows", secret_file=tmp_path / "secret", layout="mixed")
    logged(log, r'"c0" has layout "(spans|per-layer) .* this node has "mixed')


def test_another_model_of_the_same_shape_is_refused_with_both_fingerprints(shared_cluster, tmp_path):
    made = moehub("synth", "--preset", "tiny", "--seed", 5, "--out", tmp_path / "model")
    theirs = re.search("fingerprint ([0-9a-f]{16})", made.stdout)[1]
    ours = logged(shared_cluster.dir / "logs/c0.log", r"model tiny \(([0-9a-f]{16})\)")[1]
    log = join_stranger(shared_cluster, tmp_path, "reseeded", model=tmp_path / "model")
    logged(log, f"fingerprint .{ours}.*{theirs}")
    logged(shared_cluster.dir / "logs/c0.log", f"reseeded.* fingerprint .{theirs}.*{ours}")


def test_another_protocol_version_is_refused_with_both_versions(shared_cluster):
    """Speaks as docs/internals/wire.md says, with a TLS client that is not ours."""
    secret = (shared_cluster.dir / "secret").read_bytes().strip()
    key = hmac.digest(secret, b"moehub link key 1", "sha256").hex()
    address = "{}:{}".format(*link_address(shared_cluster, "w0"))
    argv = ["openssl", "s_client", "-quiet", "-connect", address, "-psk", key, "-psk_identity", "moehub"]
    hello = struct.pack("<IHI", 4, 1, 999)
    reply = subprocess.run(argv, input=hello, capture_output=True, timeout=PATIENCE, check=False).stdout
    _, kind, version = struct.unpack_from("<IHI", reply)
    assert kind == 1
    logged(shared_cluster.dir / "logs/w0.log", f"protocol version 999 and this node version {version}")


def test_http_on_a_link_port_is_refused_and_logged(shared_cluster):
    connection = http.client.HTTPConnection(*link_address(shared_cluster, "w1"), timeout=PATIENCE)
    with pytest.raises((ConnectionError, http.client.HTTPException)):
        connection.request("GET", "/")
        connection.getresponse()
    logged(shared_cluster.dir / "logs/w1.log", "refused the link .*sent an HTTP request")


def test_noise_and_silence_are_hung_up_on_without_flooding_the_log(shared_cluster):
    address = link_address(shared_cluster, "w2")
    with socket.create_connection(address, PATIENCE) as silent:
        for seed in range(300):
            with socket.create_connection(address, PATIENCE) as noisy:
                noisy.sendall(random.Random(seed).randbytes(200))
        assert silent.recv(1) == b""
    assert 1 <= (shared_cluster.dir / "logs/w2.log").read_text().count("refused the link") < 20
