"""With any Idempotency-Key, and through any node, a stream has one `created`, which is a real time."""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import completion, wait_until
from saved_streams.test_damage import health
from saved_streams.test_old_disks import restart_with_a_fast_clock
from saved_streams.test_old_stores import stop_and_replace_stores

HELLO = [{"role": "user", "content": "Hello"}]


@pytest.mark.parametrize(
    ("route", "body", "field"),
    [
        ("completions", completion(1, max_tokens=1), "created"),
        ("chat/completions", {"messages": HELLO, "max_tokens": 1}, "created"),
        ("responses", {"input": HELLO, "max_output_tokens": 1}, "created_at"),
    ],
)
def test_attempts_that_race_and_a_later_retry_show_one_real_time(shared_cluster, route, body, field):
    headers = {"Idempotency-Key": str(uuid.uuid4())}

    def attempt(node):
        return node.post(f"/v1/{route}", body, headers=headers).json()

    began = int(time.time())
    with ThreadPoolExecutor() as pool:
        first, *others = pool.map(attempt, shared_cluster.coordinators)
    assert began <= first[field] <= time.time()
    wait_until(lambda: time.time() >= first[field] + 1)
    assert [*others, attempt(shared_cluster.coordinators[1])] == [first] * 3


def test_attempts_that_race_with_another_spelling_make_one_response(shared_cluster):
    headers = {"Idempotency-Key": str(uuid.uuid4())}

    def attempt(node, temperature):
        body = {"input": HELLO, "max_output_tokens": 8, "temperature": temperature}
        return node.post("/v1/responses", body, headers=headers).text()

    with ThreadPoolExecutor() as pool:
        (only,) = set(pool.map(attempt, shared_cluster.coordinators, [1, 1.0, 1]))
    assert "output_text" in only


def test_a_wrong_clock_dates_no_stream(start_cluster):
    cluster = start_cluster("--gateway", groups=2, workers=4)
    gateway, coordinator = cluster.gateway, cluster.coordinators[0]
    restart_with_a_fast_clock(gateway)
    restart_with_a_fast_clock(coordinator)
    wait_until(gateway.healthy)
    wait_until(lambda: "clock is far" in health(coordinator))

    def created_through(node):
        return node.post("/v1/completions", completion(1, max_tokens=1)).json().get("created")

    for node in (gateway, coordinator):
        assert abs(wait_until(lambda node=node: created_through(node)) - time.time()) < 3600


@pytest.mark.parametrize("release", ["7f1c8bc", "952662b"])
def test_a_released_stream_keeps_the_time_that_it_showed(cluster, release):
    stop_and_replace_stores(cluster, f"{release}-keyed")
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    for request in json.loads((cluster.dir / "requests.json").read_text()):
        headers = {"Idempotency-Key": request["key"]}
        first = (
            cluster.coordinators[1].post(request["path"], request["body"], headers=headers).read().chunks[0]
        )
        created = first["response"]["created_at"] if "response" in first else first["created"]
        assert created == (0 if request["key"].startswith("key-") else 0x0190AAAABBBB // 1000)
