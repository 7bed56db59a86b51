"""A frozen coordinator wakes to requests and commands that others have long since carried out."""

import http.client
import json
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from harness import completion, moehub, wait_until


def begin_nine(node, max_tokens, **fields):
    """At once, so that a gateway sends some to each coordinator."""

    def begin(seed):
        stream = node.stream(completion(seed, max_tokens=max_tokens, **fields)).read(1)
        stream.close()
        return stream.stream_id

    with ThreadPoolExecutor(9) as pool:
        return list(pool.map(begin, range(9)))


def wake_and_settle(cluster, node):
    """Afterwards it has read all that waited for it, and the others have heard what it made of that."""
    node.wake()
    cluster.wait_calm()
    assert node.stream(completion(99, max_tokens=4)).read().done
    time.sleep(1)


def test_a_gateways_abandoned_requests_revive_no_expired_stream(start_cluster):
    cluster = start_cluster("--gateway", workers=2, rtt_ms=2, set=["retention_s=4"])
    frozen, other, _ = cluster.coordinators
    cluster.wait_calm()
    wait_until(cluster.gateway.healthy, "the gateway")
    begin_nine(cluster.gateway, 1)
    frozen.freeze()
    ids = begin_nine(cluster.gateway, 30_000)
    for stream_id in ids:
        wait_until(lambda i=stream_id: other.cancel(i).status in (200, 404), "the cancel")
    for stream_id in ids:
        wait_until(lambda i=stream_id: other.resume(i).status == 404, "expiry")

    wake_and_settle(cluster, frozen)
    assert {node.resume(stream_id).status for node in cluster.coordinators for stream_id in ids} == {404}


def test_an_abandoned_order_to_erase_spares_later_streams(start_cluster):
    cluster = start_cluster("--keys", "--gateway", workers=2, rtt_ms=2)
    frozen, other, _ = cluster.coordinators
    key = moehub("key", "add", "--file", cluster.dir / "keys.toml", "alice").stdout.strip()
    for node in (*cluster.coordinators, cluster.gateway):
        wait_until(lambda node=node: node.get("/v1/models", key=key).status == 200, "the new key")
    cluster.wait_calm()
    wait_until(cluster.gateway.healthy, "the gateway")
    begin_nine(cluster.gateway, 1)
    earlier = other.stream(completion(1), key=key).read()

    frozen.freeze()
    address = urllib.parse.urlsplit(frozen.url)
    with socket.create_connection((address.hostname, address.port)) as given_up:
        head = f"Host: {address.netloc}\r\nAuthorization: Bearer {cluster.api_key}\r\nContent-Length: 0"
        given_up.sendall(f"POST /admin/keys/alice/erase HTTP/1.1\r\n{head}\r\n\r\n".encode())
    for _ in range(3):
        wait_until(lambda: cluster.gateway.post("/admin/keys/alice/erase").status == 200, "the erasure")
    later = other.stream(completion(2), key=key).read()

    wake_and_settle(cluster, frozen)
    for node in cluster.coordinators:
        assert node.resume(earlier.stream_id, key=key).status == 404
        assert node.resume(later.stream_id, key=key).read().tokens == later.tokens


def test_a_key_does_not_run_its_expired_stream_again(start_cluster):
    cluster = start_cluster(workers=2, set=["retention_s=1"])
    first, second, _ = cluster.coordinators
    body, headers = completion(1), {"Idempotency-Key": "k"}
    stream = first.stream(body, headers=headers).read()
    wait_until(lambda: second.resume(stream.stream_id).status == 404, "expiry")
    assert second.stream(body, headers=headers).status == 404
    assert second.request("DELETE", f"/v1/streams/{stream.stream_id}").status == 404


def test_an_unknown_id_gives_404_while_a_coordinator_is_away(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.wait_calm()
    cluster.coordinators[0].kill()
    for node in cluster.serving():
        assert node.resume("0" * 31 + "1").status == node.cancel("0" * 31 + "2").status == 404


def send_unread(node, path, body="", headers=""):
    address = urllib.parse.urlsplit(node.url)
    client = socket.create_connection((address.hostname, address.port))
    head = f"Host: {address.netloc}\r\nContent-Type: application/json\r\nContent-Length: {len(body)}"
    client.sendall(f"POST {path} HTTP/1.1\r\n{head}\r\n{headers}\r\n{body}".encode())
    return client


def test_requests_that_waited_in_a_frozen_coordinators_sockets_do_nothing(start_cluster):
    settings = ["deadline_s=1", "retention_s=0.5", "queue_timeout_s=1", "max_clock_skew_s=2"]
    cluster = start_cluster(workers=2, set=settings)
    frozen, other, _ = cluster.coordinators
    cluster.wait_calm()
    body = completion(1, max_tokens=2)
    frozen.freeze()
    with (
        send_unread(frozen, "/v1/completions", json.dumps(body), "Idempotency-Key: k\r\n") as request,
        send_unread(frozen, f"/admin/nodes/{other.name}/lost") as declaration,
    ):
        other.stream(body, headers={"Idempotency-Key": "k"}).read()
        # The key is forgotten after the sum of those settings, and 9 s more.
        time.sleep(14)
        frozen.wake()
        for client in (request, declaration):
            answer = http.client.HTTPResponse(client)
            answer.begin()
            assert answer.status == 503
            assert "was frozen" in answer.read().decode()
