"""Answers do not depend on the layout, the hardware or other clients, however those behave."""

import re
import socket
import time
from pathlib import Path

import pytest
from harness import completion, moehub, wait_until


def readers(node):
    """How many have had a token, and how many have not."""
    counts = dict(re.findall(r"^vllm:num_requests_(\w+)\S* (\d+)", node.get("/metrics").text(), re.MULTILINE))
    return int(counts["running"]), int(counts["waiting"])


def assert_gives_reference_answers(cluster):
    report = cluster.bench("--requests", 12, "--prompt-tokens", 200, "--max-tokens", 150, "--check", "all")
    assert (report["completed"], report["checked_answers"], report["violations"]) == (12, 12, 0)
    return report


@pytest.mark.parametrize("layout", ["spans", "per-layer", "mixed"])
@pytest.mark.parametrize(("workers", "coordinators"), [(2, 1), (3, 3), (7, 5), (15, 3)])
def test_every_layout_and_size_gives_the_reference(start_cluster, layout, workers, coordinators):
    cluster = start_cluster(layout=layout, workers=workers, coordinators=coordinators)
    assert assert_gives_reference_answers(cluster)["cluster"]["layout"] == layout


@pytest.mark.parametrize("workers", [3, 7, 14, 15])
def test_a_worker_with_half_the_memory_changes_nothing(start_cluster, workers):
    assert_gives_reference_answers(
        start_cluster(workers=workers, worker_memory="64MiB", set="w0.memory=32MiB")
    )


@pytest.mark.parametrize("layout", ["spans", "per-layer"])
@pytest.mark.parametrize(("isa", "flag"), [("portable", "sse2"), ("avx2", "avx2"), ("avx512", "avx512_vnni")])
def test_every_instruction_set_gives_the_reference(start_cluster, layout, isa, flag):
    if flag not in Path("/proc/cpuinfo").read_text().split():
        pytest.skip(f"this processor lacks {flag}")
    assert_gives_reference_answers(start_cluster(layout=layout, env={"MOEHUB_ISA": isa}))


@pytest.mark.parametrize("layout", ["spans", "per-layer"])
def test_an_answer_is_the_same_alone_and_among_392_others(start_cluster, layout):
    cluster = start_cluster(layout=layout, rtt_ms=1)
    body = completion(1000, prompt_tokens=150, max_tokens=60)
    expected = cluster.expected(body)
    assert cluster.coordinators[0].stream(body).read().tokens == expected
    bodies = [body if i % 50 == 49 else completion(i, max_tokens=60) for i in range(400)]
    streams = [cluster.coordinators[i % 3].stream(each) for i, each in enumerate(bodies)]
    answers = [cluster.finish(stream) for stream in streams]
    assert answers[49::50] == [expected] * 8
    assert answers == [answer["token_ids"] for answer in cluster.reference(bodies)]


@pytest.mark.parametrize("kind", ["burst", "heavy-tail", "hot", "follow-up", "flaky", "overload"])
def test_uneven_traffic_keeps_the_promises(start_cluster, tmp_path, kind):
    cluster = start_cluster(
        set=["max_running_streams=6", "max_queued_streams=2"] if kind == "overload" else []
    )
    size = ["--requests", 80, "--users", 16, "--prompt-tokens", 150, "--max-tokens", 40, "--seed", 1]
    report = cluster.bench("--traffic", kind, *size, "--check", "all", "--history", tmp_path / "history")
    assert report["requests"] == 80
    assert report["checked_answers"] > 60
    assert (report["failed"], report["violations"]) == (0, 0)


def test_answers_under_a_schema_are_as_long_as_the_others(shared_cluster, tmp_path):
    size = ["--requests", 80, "--users", 16, "--prompt-tokens", 20, "--max-tokens", 200, "--seed", 1]
    report = shared_cluster.bench(
        "--traffic", "schemas", *size, "--check", "all", "--history", tmp_path / "h"
    )
    history = (tmp_path / "h").read_text()
    assert (report["checked_answers"], report["failed"], report["violations"]) == (80, 0, 0)
    assert 4 <= history.count("response_format") <= 16
    assert '"finish":"length"' in history and '"finish":"stop"' not in history


def test_vanished_clients_free_compute_and_cache(start_cluster):
    cluster = start_cluster(layout="spans", rtt_ms=10, set=["reader_grace_s=0.5", "max_running_streams=40"])
    node = cluster.coordinators[0]
    background = completion(1000, max_tokens=300, background=True)
    kept = node.stream(background)
    kept.close()
    bodies = [completion(i, prompt_tokens=2000 if i % 10 == 0 else 20, max_tokens=20_000) for i in range(200)]
    decoding = [node.stream(body).read(1) for body in bodies[1:10]]
    others = [cluster.coordinators[i % 3].send_only(body) for i, body in enumerate(bodies[10:])]
    wait_until(lambda: node.status()["running_streams"] > 20, "streams to run")
    wait_until(lambda: sum(readers(node)) > 60, "requests to queue")
    for connection in decoding + others:
        connection.close()

    def freed():
        status = node.status()
        held = sum(entry["streams"] for entry in status["nodes"] if entry["role"] == "worker")
        return status["running_streams"] == status["waiting_streams"] == held == sum(readers(node)) == 0

    wait_until(freed, "compute and cache to be freed")
    returned = node.resume(decoding[0].stream_id).read(5)
    assert returned.tokens == cluster.expected(bodies[1] | {"max_tokens": 5})
    returned.close()
    # With no worker left, only an answer that is already complete can be read.
    for worker in cluster.workers:
        worker.kill()
    assert node.resume(kept.stream_id).read().tokens == cluster.expected(background)


def test_a_client_that_stops_reading_holds_up_nobody_and_loses_nothing(start_cluster):
    """The answer is larger than the sockets' buffers, and the stall outlasts a connection's timers."""
    cluster = start_cluster(set=["request_timeout_s=2", "keep_alive_s=0.1", "reader_grace_s=0.2"])
    node = cluster.coordinators[0]
    usage = {"include_usage": True, "continuous_usage_stats": True}
    body = completion(1, max_tokens=30_000, stream_options=usage)
    stalled = node.stream(body).read(1)
    stalled.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    assert cluster.bench("--requests", 50, "--max-tokens", 200)["completed"] == 50
    expected = cluster.expected(body)
    assert node.resume(stalled.stream_id).read().tokens == expected
    time.sleep(3)
    assert stalled.read().tokens == expected


def test_an_answer_without_max_tokens_ends_at_the_cap(cluster):
    stream = cluster.coordinators[0].stream(completion(1, max_tokens=None)).read()
    assert (len(stream.tokens), stream.finish_reason) == (4096, "length")


@pytest.mark.parametrize("layout", ["spans", "per-layer"])
def test_a_short_prompt_does_not_wait_for_one_near_the_context_limit(start_cluster, layout):
    cluster = start_cluster(layout=layout)
    node = cluster.coordinators[0]
    running = [node.stream(completion(seed, max_tokens=30_000)).read(1) for seed in range(50)]
    long = node.stream(completion(100, prompt_tokens=32_000, max_tokens=1))
    short = completion(101, prompt_tokens=10, max_tokens=3)
    short_tokens = node.stream(short).read().tokens
    # A cancel shows how far the long one has got, with no clock involved.
    assert node.cancel(long.stream_id).status == 200
    assert long.read().tokens == []
    assert short_tokens == cluster.expected(short)
    for stream in running:
        stream.close()


def test_a_flooding_key_is_refused_while_another_is_served(start_cluster):
    """A refusal cannot come from waiting in the queue, and the flood never ends by itself."""
    limits = ["max_running_streams=8", "max_queued_streams=4", "queue_timeout_s=3600"]
    cluster = start_cluster("--keys", rtt_ms=10, set=limits)
    node = cluster.coordinators[0]
    flooder, other = (
        moehub("key", "add", "--file", cluster.dir / "keys.toml", name).stdout.strip() for name in "ab"
    )
    wait_until(lambda: node.get("/v1/models", key=other).status == 200, "the new keys")
    flood = [node.send_only(completion(seed, max_tokens=30_000), key=flooder) for seed in range(12)]
    wait_until(lambda: readers(node) == (8, 4), "the flood to fill the queue")
    wait_until(lambda: node.status()["queued_requests"] == 4, "the status to show the queue")
    assert "\nmoehub_queued_requests 4\n" in node.get("/metrics").text()
    refused = node.stream(completion(50), key=flooder)
    assert refused.status == 429
    assert int(refused.headers["Retry-After"]) >= 1
    assert node.stream(completion(51), key=other).read().tokens == cluster.expected(completion(51))
    for connection in flood:
        connection.close()
