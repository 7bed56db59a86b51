"""Keys, TLS and limits, against real processes."""

import http.client
import json
import ssl
import subprocess
import tomllib
import urllib.error
import urllib.request

import pytest
from harness import Cluster, completion, moehub, wait_until


@pytest.fixture(scope="module")
def keyed(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("keyed"), "--keys") as cluster:
        yield cluster


def key_command(cluster, verb, *arguments):
    file = cluster.dir / tomllib.loads((cluster.dir / "cluster.toml").read_text())["keys_file"]
    return moehub("key", verb, "--file", file, *arguments).stdout.strip()


def test_every_described_route_exists_and_all_but_two_need_a_key(keyed):
    node = keyed.coordinators[0]
    open_paths = []
    for template, operations in node.get("/openapi.json").json()["paths"].items():
        path = template.format(id="0" * 32, model=keyed.model_id, name="nobody", number=99)
        for method in map(str.upper, operations):
            statuses = {node.request(method, path, key=key).status for key in (None, "wrong")}
            assert statuses in ({200}, {401}), path
            open_paths += [path] * (statuses == {200})
            allowed = node.request(method, path)
            assert allowed.status == 200 or allowed.json()["error"]["code"] in (
                "invalid_json",
                "invalid_value",
                "stream_not_found",
                "node_not_found",
            ), path
    assert sorted(open_paths) == ["/", "/health"]


def test_a_stream_belongs_to_its_owner(keyed):
    owner, other = (key_command(keyed, "add", name) for name in ("owner", "other"))
    first, second, _ = keyed.coordinators
    body = completion(1)
    stream = first.stream(body, key=owner, headers={"Idempotency-Key": "k"}).read()
    for key in (other, keyed.api_key):
        assert second.resume(stream.stream_id, key=key).status == 404
        assert second.cancel(stream.stream_id, key=key).status == 404
        assert second.get(f"/v1/responses/resp_{stream.stream_id}", key=key).status == 404
    assert (
        first.stream(body, key=other, headers={"Idempotency-Key": "k"}).read().stream_id != stream.stream_id
    )
    assert second.resume(stream.stream_id, key=owner).read().tokens == keyed.expected(body)
    assert first.post("/admin/nodes/w0/drain", key=owner).status == 403


def test_a_revoked_key_stops_working_and_its_replacement_keeps_the_streams(keyed):
    node = keyed.coordinators[0]
    old = key_command(keyed, "add", "rotated")
    stream = node.stream(completion(2), key=old).read()
    key_command(keyed, "revoke", "rotated")
    assert "rotated" not in key_command(keyed, "list")
    assert node.resume(stream.stream_id, key=old).status == 401
    new = key_command(keyed, "add", "rotated", "--same-user")
    assert node.resume(stream.stream_id, key=new).read().tokens == stream.tokens


def test_a_key_at_its_limit_holds_up_nobody_else(start_cluster):
    keyed = start_cluster("--keys", set="queue_timeout_s=0.5")
    node = keyed.coordinators[0]
    limited = key_command(keyed, "add", "limited", "--max-streams", 1)
    held = node.stream(completion(3, max_tokens=30000), key=limited)
    refused = node.stream(completion(4), key=limited)
    assert (refused.status, refused.headers["Retry-After"]) == (429, "1")
    assert node.stream(completion(4)).read().done
    held.close()
    wait_until(lambda: node.stream(completion(4), key=limited).status == 200, "the slot to be freed")


def test_oversized_and_malformed_bodies_are_refused_and_no_secret_is_logged(keyed):
    node = keyed.coordinators[0]
    secret = "the merger closes on Friday"
    assert node.post("/v1/completions", {"prompt": secret * 100_000}).status == 413
    for body in (b"", b"[]", b"\xff", b'{"a":' * 100_000, json.dumps({"prompt": secret}).encode()[:-1]):
        assert node.post("/v1/completions", body).json()["error"]["code"] == "invalid_json"
    as_notepad_saves = b"\xef\xbb\xbf{\r\n" + f'"prompt": "{secret}", "max_tokens": 2\r\n}}\r\n'.encode()
    assert node.post("/v1/completions", as_notepad_saves).status == 200
    seen = keyed.logs(lines=10**6) + node.get("/metrics").text() + node.get("/status").text()
    assert secret not in seen
    assert keyed.api_key not in seen


def test_a_stalled_reader_loses_nothing_and_delays_nobody(keyed):
    node = keyed.coordinators[0]
    stalled = node.stream(completion(5, max_tokens=4000))
    follower = node.resume(stalled.stream_id).read()
    assert follower.done
    assert stalled.read().chunks == follower.chunks


def test_tls(tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*make.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    trust = ssl.create_default_context(cafile=certificate)

    class TlsCluster(Cluster):
        def wait_healthy(self):
            """The harness speaks only plain HTTP, and `up` has waited already."""

    with TlsCluster(tmp_path, set=[f"tls_certificate={certificate}", f"tls_key={key}"]) as cluster:
        url = cluster.coordinators[0].url + "/v1/completions"
        body = completion(6, max_tokens=1500, stream=True)
        with pytest.raises((ConnectionError, urllib.error.URLError, http.client.HTTPException)):
            urllib.request.urlopen(url.replace("https:", "http:"))
        with urllib.request.urlopen(url, json.dumps(body).encode(), context=trust) as response:
            chunks = [json.loads(line[6:]) for line in response if line.startswith(b"data: {")]
        assert [chunk["choices"][0]["token_ids"][0] for chunk in chunks] == cluster.expected(body)
        assert cluster.bench("--requests", 4, "--max-tokens", 20, "--ca-file", certificate)["completed"] == 4
