"""Plain clients keep their answers: behind a gateway whatever fails, and directly through a drain."""

import concurrent.futures
import configparser
import contextlib
import json
import re
import shutil
import signal
import socket
import ssl
import subprocess
import urllib.request

import openai
import pytest
from harness import MOEHUB, PATIENCE, REPOSITORY, Node, completion, free_port, moehub, wait_until

# With this round trip an answer takes seconds, so a fault falls within it.
SLOW = {"rtt_ms": 4}
LENGTH = 300


def sdk(cluster, node):
    return openai.OpenAI(
        base_url=node.url + "/v1", api_key=cluster.api_key or "none", max_retries=0, timeout=PATIENCE
    )


def ask(client, api, stream):
    """The answer's text, through the stock SDK."""
    settings = {"model": "tiny", "stream": stream, "extra_body": {"ignore_eos": True, "seed": 5}}
    if api == "responses":
        reply = client.responses.create(input="Hello", max_output_tokens=LENGTH, **settings)
        if not stream:
            return reply.output_text
        return "".join(event.delta for event in reply if event.type == "response.output_text.delta")
    if api == "completions":
        reply = client.completions.create(prompt="Hello", max_tokens=LENGTH, **settings)
        return "".join(chunk.choices[0].text for chunk in (reply if stream else [reply]))
    messages = [{"role": "user", "content": "Hello"}]
    reply = client.chat.completions.create(messages=messages, max_tokens=LENGTH, **settings)
    if not stream:
        return reply.choices[0].message.content
    return "".join(chunk.choices[0].delta.content or "" for chunk in reply)


APIS = ("completions", "chat", "responses")
KINDS = [(api, stream) for api in APIS for stream in (True, False)]


def streams_on(node):
    return next(entry["streams"] for entry in node.status()["nodes"] if entry["name"] == node.name)


@contextlib.contextmanager
def every_kind_of_answer(cluster, entrance):
    """They are open when the block begins, and must then end as undisturbed ones do."""
    with sdk(cluster, entrance) as client, concurrent.futures.ThreadPoolExecutor(len(KINDS)) as pool:
        # The SDK imports each API at its first use, and on a busy machine that can outlast another's answer.
        assert client.completions and client.chat.completions and client.responses
        answers = [pool.submit(ask, client, *kind) for kind in KINDS]
        wait_until(lambda: sum(map(streams_on, cluster.serving())) >= len(KINDS), "the answers to begin")
        yield
        texts = [answer.result() for answer in answers]
        with sdk(cluster, wait_until(lambda: next(filter(Node.healthy, cluster.serving()), None))) as direct:
            undisturbed = dict(zip(APIS, pool.map(lambda api: ask(direct, api, False), APIS), strict=True))
    assert all(texts)
    assert texts == [undisturbed[api] for api, _ in KINDS]


def own_gateway(cluster, config, *options, port=None):
    port = port or free_port()
    argv = [MOEHUB, "gateway", "--config", str(config), "--listen", str(port), *map(str, options)]
    entry = {"name": f"gateway-{port}", "role": "gateway", "pid": 0, "argv": argv, "data_dir": cluster.dir}
    node = Node(cluster, entry | {"url": f"http://127.0.0.1:{port}"})
    node.expected_alive = False
    node.restart()
    cluster.nodes.append(node)
    return node


@pytest.mark.parametrize("fault", ["kill", "freeze", "kill all"])
def test_the_sdk_keeps_every_kind_of_answer(start_cluster, fault):
    cluster = start_cluster("--gateway", "--keys", **SLOW)
    with every_kind_of_answer(cluster, cluster.gateway):
        victim = max(cluster.coordinators, key=streams_on)
        if fault == "kill all":
            for action in (Node.kill, Node.restart):
                for node in cluster.coordinators:
                    action(node)
        else:
            getattr(victim, fault)()


BODIES = {
    "completions": {"prompt": "é", "max_tokens": LENGTH},
    "chat/completions": {"messages": [{"role": "user", "content": "é"}], "max_tokens": LENGTH},
    "responses": {"input": "é", "max_output_tokens": LENGTH},
}


@pytest.mark.parametrize("path", BODIES)
def test_a_moved_stream_is_the_same_byte_for_byte(start_cluster, path):
    cluster = start_cluster("--gateway", **SLOW)
    response = cluster.gateway.post(f"/v1/{path}", BODIES[path] | {"stream": True, "ignore_eos": True})
    assert response.status == 200, response.text()
    wait_until(lambda: next(filter(streams_on, cluster.coordinators), None), "a driver").kill()
    received = response.text().replace(": waiting\n\n", "")
    assert received == cluster.serving()[0].resume(response.stream_id).text()
    assert received.count("data: ") > LENGTH


@pytest.mark.parametrize("how", ["drain", "sigterm"])
def test_a_coordinator_lets_its_answers_finish(start_cluster, how):
    cluster = start_cluster(**SLOW)
    first = cluster.node("c0")
    with every_kind_of_answer(cluster, first):
        if how == "drain":
            assert "safe to stop" in moehub("drain", "--dir", cluster.dir, "c0").stdout
        first.kill(signal.SIGKILL if how == "drain" else signal.SIGTERM)


def test_a_drain_waits_for_answers_from_another_group(start_cluster):
    cluster = start_cluster(groups=2, workers=6, **SLOW)
    bodies = [completion(seed, max_tokens=LENGTH) for seed in range(12)]
    first = cluster.node("c0")
    responses = [first.stream(body, headers={"Idempotency-Key": f"k{body['seed']}"}) for body in bodies]
    away = [response for response in responses if not response.stream_id.startswith("0000")]
    for response in set(responses) - set(away):
        assert first.cancel(response.stream_id).status == 200
    first.kill(signal.SIGTERM)
    assert {len(response.read().tokens) for response in away} == {LENGTH}


def test_a_drain_waits_for_a_client_that_is_behind(cluster):
    first = cluster.node("c0")
    body = completion(
        1, max_tokens=3000, stream_options={"include_usage": True, "continuous_usage_stats": True}
    )
    response = first.stream(body)
    assert cluster.node("c1").resume(response.stream_id).read().done
    waited = moehub("drain", "--dir", cluster.dir, "c0", "--wait", 2, check=False)
    assert "still draining" in waited.stderr
    assert len(response.read().tokens) == 3000
    assert "safe to stop" in moehub("drain", "--dir", cluster.dir, "c0").stdout


def test_the_command_and_the_units_outwait_any_drain(tmp_path):
    waits = int(re.search(r"--wait \D*(\d+)", moehub("drain", "--help").stdout)[1])
    refusal = moehub(
        "up", "--dir", tmp_path, "--preset", "tiny", "--set", f"drain_time_s={waits}", check=False
    )
    assert "drain_time_s: must be" in refusal.stderr
    for name in ("moehub@.service", "moehub-gateway.service"):
        unit = configparser.ConfigParser(interpolation=None, strict=False)
        unit.read(REPOSITORY / "deploy" / name)
        assert int(unit["Service"]["TimeoutStopSec"]) == waits


def test_a_gateway_is_replaced_on_its_port_without_losing_an_answer(start_cluster):
    cluster = start_cluster(**SLOW)
    config, port = cluster.dir / "cluster.toml", free_port()
    old = own_gateway(cluster, config, port=port)
    wait_until(old.healthy)
    with every_kind_of_answer(cluster, old), concurrent.futures.ThreadPoolExecutor() as pool:
        stopped = pool.submit(old.kill, signal.SIGTERM)
        wait_until(lambda: not old.healthy(), "the port to be free")
        new = own_gateway(cluster, config, port=port)
        wait_until(new.healthy)
        stopped.result()


def test_a_stream_outlives_its_gateway(start_cluster):
    cluster = start_cluster("--gateway", **SLOW)
    body = completion(2, max_tokens=LENGTH)
    response = cluster.gateway.stream(body).read(5)
    cluster.gateway.restart()
    assert response.read().broken
    wait_until(cluster.gateway.healthy)
    rest = cluster.gateway.resume(response.stream_id, len(response.tokens)).read()
    assert response.tokens + rest.tokens == cluster.expected(body)


def test_keys_ownership_and_operators_routes_are_as_on_a_coordinator(start_cluster):
    cluster = start_cluster("--gateway", "--keys")
    gateway = cluster.gateway
    added = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ana").stdout
    stranger = next(word for word in added.split() if word.startswith("mh-"))
    assert gateway.stream(completion(1), key=None).status == 401
    stream_id = gateway.stream(completion(1)).read().stream_id
    assert cluster.node("c1").resume(stream_id).read().done
    assert gateway.resume(stream_id, key=stranger).status == 404
    assert gateway.post("/admin/nodes/w0/drain", key=stranger).status == 403
    moehub("drain", "--url", gateway.url, "--api-key", cluster.api_key, "c0")
    assert gateway.states()["c0"] == "drained"
    assert "moehub_node_state" in gateway.get("/metrics").text()
    report = cluster.bench("--gateway", "--no-resume", "--users", 4, "--requests", 8, "--max-tokens", 20)
    assert (report["completed"], report["violations"]) == (8, 0)

    for node in cluster.coordinators:
        node.kill()
    wait_until(lambda: not gateway.healthy())
    assert gateway.get("/status").status == 503
    assert gateway.stream(completion(2)).status == 503


def test_a_gateway_needs_neither_the_cluster_secret_nor_weights(cluster, tmp_path):
    config = tmp_path / "cluster.toml"
    config.write_text((cluster.dir / "cluster.toml").read_text().replace(str(cluster.dir), str(tmp_path)))
    shutil.copytree(cluster.model, tmp_path / "model", ignore=shutil.ignore_patterns("*.safetensors"))
    assert "--print-secret" in moehub("gateway", "--config", config, check=False).stderr
    secret = moehub("gateway", "--config", cluster.dir / "cluster.toml", "--print-secret").stdout
    (tmp_path / "gateway-secret").write_text(secret)
    gateway = own_gateway(cluster, config)
    wait_until(gateway.healthy)
    assert gateway.stream(completion(3)).read().tokens == cluster.expected(completion(3))


def test_tls(cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*make.split(), "-out", certificate, "-keyout", key], check=True, capture_output=True)
    config, port = cluster.dir / "cluster.toml", free_port()
    own_gateway(cluster, config, "--tls-certificate", certificate, "--tls-key", key, port=port)

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    wait_until(listens)
    body = json.dumps(completion(4)).encode()
    request = urllib.request.Request(
        f"https://127.0.0.1:{port}/v1/completions", body, {"Content-Type": "application/json"}
    )
    with urllib.request.urlopen(request, context=ssl.create_default_context(cafile=certificate)) as reply:
        assert json.load(reply)["choices"][0]["token_ids"] == cluster.expected(completion(4))
    in_clear = moehub("gateway", "--config", config, "--plain-http", "--listen", "0.0.0.0:1", check=False)
    assert "needs a loopback address" in in_clear.stderr
