"""`cached_tokens` is what workers did not compute, on every read, and `cache_salt` decides who shares."""

import json
import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import completion, wait_until

BLOCK = 128
ROUTES = ["completions", "chat/completions", "responses"]


def body_for(route, max_tokens=2, **fields):
    """A prompt of several blocks that no other call has."""
    text = random.Random(uuid.uuid4().int).randbytes(400).hex()
    messages = [{"role": "user", "content": text}]
    bodies = {
        "completions": {"prompt": text, "max_tokens": max_tokens},
        "chat/completions": {"messages": messages, "max_tokens": max_tokens},
        "responses": {"input": messages, "max_output_tokens": max_tokens},
    }
    return bodies[route] | fields


def counts_in(usage):
    """The prompt's length, and how much of it was cached."""
    name = "input" if "input_tokens" in usage else "prompt"
    return usage[f"{name}_tokens"], usage[f"{name}_tokens_details"]["cached_tokens"]


def counts_of(response):
    """As every `usage` in a whole or streamed answer has them."""
    text = response.text()
    assert response.status == 200, text
    events = [line[6:] for line in text.splitlines() if line.startswith("data: {")] or [text]
    objects = [event.get("response", event) for event in map(json.loads, events)]
    (only,) = {counts_in(each["usage"]) for each in objects if each.get("usage")}
    return only


def reusable(prompt_tokens):
    return (prompt_tokens - 1) // BLOCK * BLOCK


def work_done(node):
    """The prompt positions that the group has computed, and those that it has reused."""
    counters = node.status()["counters"]
    return counters["prompt_tokens"], counters["reused_prompt_tokens"]


WITH_USAGE = {"stream": True, "stream_options": {"include_usage": True, "continuous_usage_stats": True}}


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.parametrize("route", ROUTES)
def test_the_count_is_what_was_not_computed_on_every_read(shared_cluster, route, streamed):
    first, second, _ = nodes = shared_cluster.coordinators
    body = body_for(route) | (WITH_USAGE if streamed else {})
    prompt, cached = counts_of(first.post(f"/v1/{route}", body))
    assert prompt > 2 * BLOCK and cached == 0

    again = second.post(f"/v1/{route}", body)
    assert counts_of(again) == (prompt, reusable(prompt))
    for node in nodes if streamed or route == "responses" else []:
        assert counts_of(node.resume(again.stream_id)) == (prompt, reusable(prompt))


@pytest.mark.parametrize("route", ROUTES)
def test_only_requests_with_one_salt_share(shared_cluster, route):
    body = body_for(route)
    salts = [None, "team-a", "team-b"]
    node = shared_cluster.coordinators[0]
    first = [counts_of(node.post(f"/v1/{route}", body | {"cache_salt": salt})) for salt in salts]
    second = [counts_of(node.post(f"/v1/{route}", body | {"cache_salt": salt})) for salt in salts]
    prompt = first[0][0]
    assert (first, second) == ([(prompt, 0)] * 3, [(prompt, reusable(prompt))] * 3)


@pytest.mark.parametrize("layout", ["spans", "per-layer", "mixed"])
def test_the_counts_of_overlapping_requests_add_up_to_the_work_that_was_saved(start_cluster, layout):
    cluster = start_cluster(layout=layout, rtt_ms=1)
    body = completion(1, 1000, 2)

    def ask(index):
        return counts_of(cluster.coordinators[index % 3].post("/v1/completions", body))[1]

    with ThreadPoolExecutor(6) as pool:
        cached = sum(pool.map(ask, range(30)))
    assert cached > 0
    node = cluster.coordinators[0]
    wait_until(lambda: sum(work_done(node)) >= 30 * 1000 and work_done(node)[1] >= cached, "the counters")
    assert work_done(node)[1] == cached


def test_keyed_attempts_that_find_different_prefixes_show_one_count(start_cluster):
    # Here a hub runs the layers itself, so only the first coordinator has the prefix at hand.
    cluster = start_cluster(layout="per-layer", rtt_ms=2)
    for seed in range(5):
        body = completion(seed, 1000, 2)
        cluster.coordinators[0].post("/v1/completions", body).text()
        headers = {"Idempotency-Key": str(uuid.uuid4())}

        def attempt(node, body=body, headers=headers):
            return counts_of(node.post("/v1/completions", body, headers=headers))

        with ThreadPoolExecutor() as pool:
            assert len({*pool.map(attempt, cluster.coordinators * 2)}) == 1


def test_requests_that_a_gateway_sends_again_show_one_count(start_cluster):
    cluster = start_cluster("--gateway", layout="per-layer", rtt_ms=4)
    shown, stop = {}, threading.Event()

    def ask(user):
        while not stop.is_set():
            stream = cluster.gateway.stream(completion(user, 300, 2) | WITH_USAGE)
            if stream.status != 200:
                stream.close()
            elif stream.read().done:
                shown[stream.stream_id] = {counts_in(chunk["usage"]) for chunk in stream.chunks}

    def await_answers():
        before = len(shown)
        wait_until(lambda: len(shown) > before + 16, "more answers")

    with ThreadPoolExecutor(8) as pool:
        users = [pool.submit(ask, user) for user in range(8)]
        try:
            for node in cluster.coordinators:
                await_answers()
                node.kill()
                await_answers()
                node.restart()
                cluster.wait_calm()
        finally:
            stop.set()
    for user in users:
        user.result()
    for stream_id, counts in shown.items():
        assert len(counts | {counts_of(node.resume(stream_id)) for node in cluster.coordinators}) == 1


def test_the_count_and_the_salt_outlast_every_node(start_cluster):
    cluster = start_cluster(rtt_ms=2)
    first, second, _ = cluster.coordinators
    body = completion(1, 1000, 600, cache_salt="team-a")
    first.post("/v1/completions", body | {"max_tokens": 1}).text()
    stream = first.stream(body | WITH_USAGE).read(1)
    assert counts_in(stream.chunks[0]["usage"]) == (1000, 896)

    for node in cluster.nodes:
        node.kill()
    for node in cluster.workers:
        node.wipe()
    for node in cluster.nodes:
        node.restart()
    cluster.wait_calm()
    resumed = second.resume(stream.stream_id).read()
    assert resumed.tokens == cluster.expected(body)
    for node in cluster.coordinators:
        assert counts_of(node.resume(stream.stream_id)) == (1000, 896)

    # Only the replay can have left these rows.
    follow_up = body | {"prompt": body["prompt"] + resumed.tokens, "max_tokens": 1}
    for salt, cached in [(None, 0), ("team-b", 0), ("team-a", reusable(1600))]:
        assert counts_of(second.post("/v1/completions", follow_up | {"cache_salt": salt})) == (1600, cached)
