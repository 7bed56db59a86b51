"""What the manual says of the API's limits, and what users would rather have."""

import pytest
from harness import completion

SHORT = {"max_output_tokens": 4, "seed": 1}


def test_each_prompts_choices_count_up_from_the_seed(shared_cluster):
    body = completion(7, max_tokens=8)
    prompts = [[5, 6], [7], [5, 6]]
    answer = shared_cluster.coordinators[0].post("/v1/completions", body | {"prompt": prompts, "n": 2}).json()
    alone = shared_cluster.reference(
        [body | {"prompt": prompt, "seed": seed} for prompt in prompts for seed in (7, 8)]
    )
    assert [choice["token_ids"] for choice in answer["choices"]] == [one["token_ids"] for one in alone]


def test_a_running_follow_up_needs_the_erased_turn_to_finish(start_cluster):
    cluster = start_cluster(rtt_ms=4, set="checkpoint_disk_mib=0")
    node = cluster.coordinators[0]
    first = node.post("/v1/responses", SHORT | {"input": "The salary is 91000."}).json()["id"]
    alone = {"input": "So?", "seed": 1, "max_output_tokens": 200, "ignore_eos": True}
    follow_up = alone | {"previous_response_id": first}

    def text_of(response):
        return response["output"][0]["content"][0]["text"]

    without_it, with_it = (text_of(node.post("/v1/responses", body).json()) for body in (alone, follow_up))
    running = node.post("/v1/responses", follow_up | {"stream": True}).read(1)
    for worker in cluster.workers:
        worker.kill()
    assert node.request("DELETE", f"/v1/responses/{first}?follow_ups=keep").status == 200
    running.close()
    for worker in cluster.workers:
        worker.restart()
    cluster.wait_calm()
    assert text_of(node.resume(running.stream_id).read().chunks[-1]["response"]) == with_it != without_it


@pytest.mark.xfail(reason="a frozen process cannot write", raises=TimeoutError, strict=True)
def test_a_frozen_coordinators_client_hears_something(start_cluster):
    node = start_cluster(rtt_ms=20, set="keep_alive_s=1").coordinators[0]
    stream = node.stream(completion(1, max_tokens=30000)).read(3)
    node.freeze()
    stream.socket.settimeout(3)
    stream.read()
    assert stream.done or stream.error
