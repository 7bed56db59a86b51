"""With any Idempotency-Key a stream has one `created`, which is a real time."""

import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import completion, wait_until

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
