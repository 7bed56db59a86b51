"""No request ends a node, and no client can take what the others need."""

import contextlib
import http.client
import json
import re
import socket
import time
import urllib.parse

import pytest
from harness import MOEHUB, SANITIZED, Cluster, Node, completion, free_port, moehub, wait_until

# About 3 MB as one object, and four times that in a response's closing events.
SCORED = {"input": "hi", "max_output_tokens": 2000, "ignore_eos": True, "top_logprobs": 20}
ROOM_MIB = 64


@pytest.fixture(scope="module")
def keyed(tmp_path_factory):
    settings = [f"max_readers_mib={ROOM_MIB}", "keep_alive_s=3600", "request_timeout_s=3600"]
    with Cluster(tmp_path_factory.mktemp("keyed"), "--keys", "--gateway", workers=2, set=settings) as cluster:
        yield cluster


@pytest.fixture(params=["coordinator", "gateway"])
def front(request, keyed):
    return keyed.gateway if request.param == "gateway" else keyed.coordinators[0]


@pytest.fixture
def sockets():
    with contextlib.ExitStack() as stack:
        yield stack


def new_key(cluster, *options):
    """Returns its name and the key."""
    name = f"user{time.monotonic_ns()}"
    return name, moehub("key", "add", "--file", cluster.dir / "keys.toml", name, *options).stdout.strip()


def send(sockets, node, key, method, path, body=None, missing=0):
    """Sends a request but for its last `missing` bytes, on a socket that holds little of the answer."""
    client = sockets.enter_context(socket.socket())
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
    client.settimeout(120)
    client.connect(("127.0.0.1", urllib.parse.urlsplit(node.url).port))
    data = b"" if body is None else json.dumps(body).encode()
    head = (
        f"{method} {path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {key}\r\nContent-Length: {len(data)}"
    )
    with contextlib.suppress(ConnectionError):
        client.sendall(head.encode() + b"\r\n\r\n" + data[: len(data) - missing])
    return client


def status_of(client):
    return int(client.recv(12, socket.MSG_WAITALL | socket.MSG_PEEK)[9:])


def rest_of(client):
    """The body, as far as it comes."""
    response = http.client.HTTPResponse(client)
    response.begin()
    body = bytearray()
    with contextlib.suppress(ConnectionError, http.client.IncompleteRead):
        while more := response.read1():
            body += more
    return body


def count_of(node, name):
    lines = node.get("/metrics").text().splitlines()
    return sum(float(line.split()[-1]) for line in lines if name in line and not line.startswith("#"))


def test_a_request_too_large_to_save_is_refused(start_cluster):
    cluster = start_cluster("--gateway", workers=2, set="max_body_kib=20000")
    earlier = cluster.gateway.post("/v1/responses", {"input": "hi", "max_output_tokens": 3}).stream_id
    padding = "x" * (17 << 20)
    body = {"input": "more", "max_output_tokens": 3}
    for node in (cluster.gateway, cluster.coordinators[0]):
        refusal = node.post("/v1/responses", body | {"previous_response_id": f"{padding}_{earlier}"})
        assert (refusal.status, refusal.json()["error"]["param"]) == (400, "previous_response_id")
        ordinary = body | {"previous_response_id": f"resp_{earlier}", "ignored": padding}
        assert node.post("/v1/responses", ordinary).status == 200
        assert node.post("/tokenize", {"prompt": padding[: (4 << 20) + 1]}).status == 400


def test_a_body_with_no_key_takes_no_room(keyed, front, sockets):
    assert status_of(send(sockets, front, "", "GET", "/health", "x" * 1000, missing=1)) == 200


def test_one_keys_bodies_leave_room_for_anothers(keyed, sockets):
    node = keyed.coordinators[1]
    _, hoarder = new_key(keyed)
    for size, count in [((2 << 20) - 2, 70), (30_000, 700)]:
        for _ in range(count):
            send(sockets, node, hoarder, "POST", "/tokenize", "x" * size, missing=1)
    long_prompt = {"prompt": "hello " * 50_000}

    def has_its_share():
        # A large body that is read late, and refused, gives back what it had.
        for _ in range(10):
            send(sockets, node, hoarder, "POST", "/tokenize", "x" * 30_000, missing=1)
        return node.post("/tokenize", long_prompt, key=hoarder).status == 429

    wait_until(has_its_share)
    assert node.post("/tokenize", long_prompt).status == 200


@pytest.mark.parametrize("asked", ["response", "tokens"])
def test_unread_answers_take_only_their_keys_share(keyed, front, sockets, asked):
    _, key = new_key(keyed)
    request = ("POST", "/tokenize", {"prompt": "~" * 500_000})
    if asked == "response":
        request = ("GET", "/v1/responses/" + front.post("/v1/responses", SCORED, key=key).stream_id)
    whole = front.request(*request, key=key).text().encode()
    clients = [send(sockets, front, key, *request) for _ in range(40)]
    served = [client for client in clients if status_of(client) == 200]
    assert {status_of(client) for client in clients} == {200, 429}
    assert len(served) * len(whole) < ROOM_MIB << 20
    assert front.post("/v1/responses", SCORED).json()["status"] == "incomplete"
    assert rest_of(served[0]) == whole
    sockets.close()
    wait_until(lambda: front.request(*request, key=key).status == 200)


@pytest.mark.parametrize("through_gateway", [False, True])
@pytest.mark.alone
def test_many_choices_take_only_their_keys_share(start_cluster, sockets, through_gateway):
    settings = [f"max_readers_mib={ROOM_MIB}", "queue_timeout_s=3600"]
    cluster = start_cluster("--keys", "--gateway", workers=2, set=settings)
    front = cluster.gateway if through_gateway else cluster.coordinators[0]
    _, key = new_key(cluster)
    body = {"prompt": "~" * 15_000, "n": 100, "max_tokens": 1}
    before = front.private_bytes()
    clients = [send(sockets, front, key, "POST", "/v1/completions", body) for _ in range(100)]
    others = completion(1)
    assert front.stream(others).read().tokens == cluster.expected(others)
    for client in clients:
        client.setblocking(False)

    def refusals():
        for client in clients:
            with contextlib.suppress(BlockingIOError):
                yield b"share of this node's memory" in client.recv(1000, socket.MSG_PEEK)

    # One fits at a time, and takes far longer than refusing the others.
    wait_until(lambda: sum(refusals()) >= 0.8 * len(clients))
    assert SANITIZED or front.private_bytes() - before < 500 << 20
    assert sum(count_of(node, "net.queue_overflow") for node in [*cluster.coordinators, cluster.gateway]) == 0


@pytest.mark.parametrize("path", ["/v1/streams/{}", "/v1/responses/{}"])
@pytest.mark.parametrize("event", ["erasure", "erasure of all", "revocation"])
def test_a_reader_that_is_behind_is_cut_off(keyed, front, sockets, path, event):
    name, key = new_key(keyed)
    stream_id = front.post("/v1/responses", SCORED, key=key).stream_id
    cut_off = count_of(front, "api.reader_cut_off")
    client = send(sockets, front, key, "GET", path.format(stream_id))
    assert status_of(client) == 200
    if event == "erasure":
        assert keyed.coordinators[2].request("DELETE", f"/v1/streams/{stream_id}", key=key).status == 200
    elif event == "erasure of all":
        assert keyed.coordinators[2].post(f"/admin/keys/{name}/erase").status == 200
    else:
        moehub("key", "revoke", "--file", keyed.dir / "keys.toml", name)
    wait_until(lambda: count_of(front, "api.reader_cut_off") > cut_off, timeout=30)
    rest = rest_of(client)
    assert len(rest) < 1 << 20
    if event != "revocation" and "streams" in path:
        assert json.loads(rest.rpartition(b"data: ")[2])["code"] == "stream_not_found"


def test_closed_connections_do_not_count_while_their_background_streams_run(start_cluster):
    cluster = start_cluster("--keys", workers=2, coordinators=1, rtt_ms=20, set="max_connections=8")
    node = cluster.coordinators[0]
    _, key = new_key(cluster, "--max-streams", 100)
    body = {"input": "hi", "max_output_tokens": 30_000, "ignore_eos": True, "background": True}
    for _ in range(20):
        wait_until(lambda: "id" in node.post("/v1/responses", body, key=key).json(), timeout=30)


def test_a_gateway_acts_only_for_keys_that_the_coordinators_know(keyed, tmp_path):
    name, key = new_key(keyed)
    stream_id = keyed.gateway.stream(completion(2), key=key).read().stream_id
    forge = ("key", "add", "--file", tmp_path / "forged.toml", name, "--admin", "--same-user")
    forged = moehub(*forge).stdout.strip()
    config = keyed.dir / "rogue.toml"
    text = (keyed.dir / "cluster.toml").read_text()
    config.write_text(re.sub("keys_file = .*", f'keys_file = "{tmp_path}/forged.toml"', text))
    port = free_port()
    argv = [MOEHUB, "gateway", "--config", str(config), "--listen", str(port)]
    entry = {"name": "rogue", "role": "gateway", "pid": 0, "argv": argv, "data_dir": keyed.dir}
    rogue = Node(keyed, entry | {"url": f"http://127.0.0.1:{port}"})
    rogue.expected_alive = False
    rogue.restart()
    wait_until(rogue.healthy)

    with contextlib.ExitStack() as sockets:
        attempts = [
            ("GET", f"/v1/streams/{stream_id}"),
            ("DELETE", f"/v1/streams/{stream_id}"),
            ("POST", "/v1/completions", completion(3)),
            ("POST", f"/admin/keys/{name}/erase"),
            ("POST", "/admin/nodes/w0/drain"),
        ]
        clients = [send(sockets, rogue, forged, *attempt) for attempt in attempts]
        assert [status_of(client) for client in clients] == [503] * len(attempts)
        assert all(b"keys file differs" in rest_of(client) for client in clients)
    assert keyed.gateway.resume(stream_id, key=key).read().done
    assert keyed.coordinators[0].states()["w0"] == "up"


def test_a_list_longer_than_the_queue_is_served(start_cluster):
    cluster = start_cluster(workers=2, coordinators=1, set=["max_running_streams=2", "max_queued_streams=2"])
    bodies = [completion(seed, max_tokens=5) | {"seed": 7} for seed in range(20)]
    answer = cluster.coordinators[0].post(
        "/v1/completions", bodies[0] | {"prompt": [b["prompt"] for b in bodies]}
    )
    assert answer.status == 200
    assert [choice["token_ids"] for choice in answer.json()["choices"]] == [
        line["token_ids"] for line in cluster.reference(bodies)
    ]


def test_a_streamed_list_longer_than_the_queue_is_served(start_cluster):
    cluster = start_cluster(workers=2, coordinators=1, set=["max_running_streams=2", "max_queued_streams=2"])
    assert cluster.coordinators[0].stream(completion(1, n=20)).read().done


def test_a_keys_limit_holds_across_coordinators(keyed):
    _, key = new_key(keyed, "--requests-per-minute", 1)
    statuses = [node.post("/v1/completions", completion(4), key=key).status for node in keyed.coordinators]
    assert statuses == [200, 429, 429]


def test_usage_survives_a_crash(start_cluster):
    cluster = start_cluster(workers=2, coordinators=1)
    node = cluster.coordinators[0]
    assert node.stream(completion(5)).read().done
    node.restart()
    cluster.wait_healthy()
    assert sum(counts["completion_tokens"] for counts in node.get("/usage").json()["keys"].values()) == 40
