"""Cancelling, erasing and reading past the end say what happened, and nothing else."""

import os
import signal

from harness import completion, wait_until

ENDLESS = {"input": "Hello", "stream": True, "ignore_eos": True, "max_output_tokens": 30000}


def test_the_id_of_several_choices_is_refused_and_each_choice_can_be_erased(shared_cluster):
    node = shared_cluster.coordinators[0]
    reply = node.post("/v1/completions", completion(1, max_tokens=3, n=3))
    answer = reply.json()
    for name in (answer["id"], reply.stream_id):
        refused = node.request("DELETE", f"/v1/streams/{name}")
        assert refused.status == 400 and "stream_id" in refused.json()["error"]["message"]
    for choice in answer["choices"]:
        assert node.resume(choice["stream_id"]).read().tokens == choice["token_ids"]
        assert node.request("DELETE", f"/v1/streams/{choice['stream_id']}").json()["deleted"]
        assert node.resume(choice["stream_id"]).status == 404


def test_a_draining_coordinator_shows_the_response_that_it_cancelled(start_cluster):
    node = start_cluster(rtt_ms=5).coordinators[0]
    # The second keeps the drain from ending.
    cancelled, other = (node.post("/v1/responses", ENDLESS).read(2) for _ in range(2))
    os.kill(node.pid, signal.SIGTERM)
    node.expected_alive = False
    wait_until(lambda: not node.healthy(), "the drain")
    reply = node.post(f"/v1/responses/{cancelled.stream_id}/cancel")
    assert (reply.status, reply.json().get("status")) == (200, "cancelled")
    assert node.get(f"/v1/responses/{other.stream_id}?stream=true").status == 503


def test_a_reader_that_waits_for_later_tokens_is_told_of_the_cancel(shared_cluster):
    node = shared_cluster.coordinators[0]
    stream = node.post("/v1/responses", ENDLESS).read(2)
    waiting = node.resume(stream.stream_id, ENDLESS["max_output_tokens"] - 1)
    assert node.cancel(stream.stream_id).json()["finish_reason"] == "cancelled"
    assert waiting.read().error["code"] == "cancelled"


def test_a_cursor_past_a_cancelled_stream_is_treated_as_past_a_finished_one(shared_cluster):
    node = shared_cluster.coordinators[0]
    stream = node.post("/v1/responses", ENDLESS).read(2)
    length = node.cancel(stream.stream_id).json()["length"]
    assert node.resume(stream.stream_id, length).read().error["code"] == "cancelled"
    assert node.resume(stream.stream_id, length + 1).json()["error"]["code"] == "invalid_value"

    def after(event):
        return node.get(f"/v1/responses/{stream.stream_id}?stream=true&starting_after={event}").read()

    assert after(length + 3).error["code"] == "cancelled"
    past = after(length + 4)
    assert past.done and not past.chunks
