"""What ordinary clients and frameworks send, beyond one prompt and one answer."""

import json
import re
import socket
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import openai
import pydantic
import pytest
from harness import PATIENCE, completion, wait_until
from openai.types.responses import ResponseStreamEvent

from openai_api.test_api_sdk import expected_chat, sdk

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

SHORT = {"max_output_tokens": 8, "extra_body": {"seed": 3, "ignore_eos": True}}


@pytest.fixture
def node(shared_cluster):
    return shared_cluster.coordinators[0]


@pytest.fixture
def client(node):
    with sdk(node) as client:
        yield client


def user(text):
    return {"role": "user", "content": text}


def events_of(response):
    return [json.loads(line[6:]) for line in response.text().split("\n") if line.startswith("data: {")]


def metric(cluster, series):
    pattern = rf"^{series}.* (\S+)$"
    found = [re.findall(pattern, node.get("/metrics").text(), re.MULTILINE) for node in cluster.serving()]
    return sum(float(value) for values in found for value in values)


def test_seed_minus_one_is_random(node):
    body = completion(1) | {"seed": -1}
    assert len({tuple(node.stream(body).read().tokens) for _ in range(3)}) == 3


def test_each_prompt_gets_n_choices_and_each_choice_is_a_stream(shared_cluster, node, client):
    prompts, settings = ["Revenue rose", "Costs"], {"max_tokens": 30, "temperature": 1}
    bodies = [{"prompt": prompt, "seed": 7 + i} | settings for prompt in prompts for i in range(2)]
    expected = shared_cluster.reference(bodies)
    texts = [answer["text"] for answer in expected]
    assert len(set(texts)) == 4

    whole = client.completions.create(model="tiny", prompt=prompts, n=2, seed=7, **settings)
    assert [(choice.index, choice.text) for choice in whole.choices] == list(enumerate(texts))
    assert whole.usage.completion_tokens == sum(len(answer["token_ids"]) for answer in expected)
    assert whole.usage.prompt_tokens == sum(
        node.post("/tokenize", {"prompt": p}).json()["count"] for p in prompts
    )

    body = {"prompt": prompts, "n": 2, "seed": 7, "stream_options": {"include_usage": True}} | settings
    stream, again = (node.stream(body, headers={"Idempotency-Key": "k"}).read() for _ in range(2))
    *chunks, last = stream.chunks
    assert stream.done and stream.stream_id == again.stream_id
    assert len({chunk["id"] for chunk in stream.chunks}) == 1
    assert last["usage"] == whole.usage.to_dict()
    for index, stream_id in enumerate(stream.stream_id.split(",")):
        own = [chunk["choices"][0] for chunk in chunks if chunk["choices"][0]["index"] == index]
        assert "".join(choice["text"] for choice in own) == texts[index]
        resumed = shared_cluster.coordinators[1].resume(stream_id, 5).read().chunks[:-1]
        assert [chunk["choices"][0]["text"] for chunk in resumed] == [choice["text"] for choice in own[5:]]


def test_a_chat_with_several_choices_suits_the_sdks_helper(shared_cluster, client):
    with client.chat.completions.stream(
        model="tiny", messages=[user("Hi")], n=12, seed=1, max_tokens=9
    ) as stream:
        list(stream)
        choices = stream.current_completion_snapshot.choices
    expected = [expected_chat(shared_cluster, [user("Hi")], seed=1 + i, max_tokens=9) for i in range(12)]
    assert [choice.message.content for choice in choices] == [answer["text"] for answer in expected]


def test_one_failed_choice_fails_the_request(shared_cluster, node):
    stream = node.stream(completion(1, max_tokens=30000, n=3))
    assert node.cancel(stream.stream_id.split(",")[1]).status == 200
    assert stream.read().error["code"] == "cancelled"
    wait_until(lambda: metric(shared_cluster, "vllm:num_requests_running") == 0, "the other readers to leave")


@pytest.mark.parametrize(
    ("path", "fields", "named"),
    [
        ("completions", {"n": 0}, "n"),
        ("completions", {"n": 101}, "n"),
        ("completions", {"n": 2, "best_of": 3}, "best_of"),
        ("completions", {"n": 2, "background": True}, "background"),
        ("completions", {"prompt": ["a"] * 101}, "prompt"),
        ("completions", {"prompt": ["a", ""]}, "prompt"),
        ("completions", {"n_predict": 5}, "n_predict"),
        ("chat/completions", {"moderation": {"model": "any"}}, "moderation"),
        ("chat/completions", {"reasoning_effort": "high"}, "reasoning_effort"),
        ("responses", {"n": 2}, "n"),
        ("responses", {"moderation": {"model": "any"}}, "moderation"),
        ("responses", {"text": {"verbosity": "low"}}, "text.verbosity"),
        ("responses", {"context_management": [{"type": "compaction"}]}, "context_management"),
        ("responses", {"truncation": "middle"}, "truncation"),
        ("responses", {"store": False, "background": True}, "store"),
        ("responses", {"input": [{"type": "computer_call", "output": "1"}]}, "input[0].type"),
        ("responses", {"input": [{"type": "item_reference", "id": "rs_1"}]}, "input[0].id"),
    ],
)
def test_what_cannot_be_honoured_is_refused_by_name(node, path, fields, named):
    response = node.post(
        f"/v1/{path}", {"prompt" if path == "completions" else "input": "a", "messages": [user("a")]} | fields
    )
    assert (response.status, response.json()["error"]["param"]) == (400, named)


@pytest.mark.parametrize("name", ["max_tokens", "max_completion_tokens", "max_output_tokens"])
def test_every_api_takes_every_name_for_the_limit(node, name):
    for path, fields in {
        "completions": {"prompt": "a"},
        "chat/completions": {"messages": [user("a")]},
        "responses": {"input": "a"},
    }.items():
        usage = node.post(f"/v1/{path}", fields | {name: 3, "ignore_eos": True}).json()["usage"]
        assert usage.get("completion_tokens", usage.get("output_tokens")) == 3


def test_log_probabilities_in_include_are_never_dropped(node):
    body = {"input": "a", "max_output_tokens": 2, "include": ["message.output_text.logprobs"]}
    reply = node.post("/v1/responses", body).json()
    assert (
        "logprobs" in reply["error"]["message"]
        if reply["error"]
        else reply["output"][0]["content"][0]["logprobs"]
    )


def test_truncation_drops_the_oldest_turns(shared_cluster, client):
    recent = [user("and then"), {"role": "assistant", "content": "it rose"}, user("why?")]
    turns = [user("word " * 40000), {"role": "assistant", "content": "noted"}, *recent]
    with pytest.raises(openai.BadRequestError, match="maximum context length"):
        client.responses.create(model="tiny", input=turns, **SHORT)
    response = client.responses.create(
        model="tiny", input=turns, instructions="Be brief.", truncation="auto", **SHORT
    )
    kept = [{"role": "system", "content": "Be brief."}, *recent]
    assert response.truncation == "auto"
    assert (
        response.output_text
        == expected_chat(shared_cluster, kept, max_tokens=8, **SHORT["extra_body"])["text"]
    )


def test_items_can_be_listed_and_referred_to(shared_cluster, client):
    first = client.responses.create(model="tiny", input="One", instructions="Be brief.", **SHORT)
    (question,) = client.responses.input_items.list(first.id)
    assert (question.role, question.content[0].text) == ("user", "One")

    references = [{"type": "item_reference", "id": question.id}, {"id": first.output[0].id}]
    second = client.responses.create(model="tiny", input=[*references, user("Two")], **SHORT)
    turns = [user("One"), {"role": "assistant", "content": first.output_text}, user("Two")]
    assert (
        second.output_text
        == expected_chat(shared_cluster, turns, max_tokens=8, **SHORT["extra_body"])["text"]
    )
    for order, step in (("asc", 1), (openai.omit, -1)):
        listed = client.responses.input_items.list(second.id, limit=2, order=order)
        assert [{"role": item.role, "content": item.content[0].text} for item in listed] == turns[::step]

    for unknown in (f"msg_{'0' * 32}", f"{first.output[0].id}_1"):
        with pytest.raises(openai.NotFoundError, match="input"):
            client.responses.create(model="tiny", input=[{"type": "item_reference", "id": unknown}])


def test_an_unstored_response_can_only_be_resumed(client):
    response = client.responses.create(model="tiny", input="Secret", store=False, **SHORT)
    assert response.store is False
    for use in (
        lambda: client.responses.retrieve(response.id),
        lambda: client.responses.input_items.list(response.id),
        lambda: client.responses.create(model="tiny", input="More", previous_response_id=response.id),
        lambda: client.responses.create(model="tiny", input=[{"id": response.output[0].id}]),
    ):
        with pytest.raises(openai.NotFoundError, match="store"):
            use()
    *_, last = client.responses.retrieve(response.id, stream=True, starting_after=5)
    assert last.response.output_text == response.output_text


def test_chunks_have_a_null_usage_until_the_last(node):
    *chunks, last = node.stream(completion(1, stream_options={"include_usage": True})).read().chunks
    assert {chunk["usage"] for chunk in chunks} == {None}
    assert last["usage"]["completion_tokens"] == 40


def test_failed_responses_fit_the_schema_and_are_counted(start_cluster):
    cluster = start_cluster(rtt_ms=4, set="deadline_s=0.5")
    node = cluster.coordinators[0]
    endless = {"input": "a", "max_output_tokens": 30000, "ignore_eos": True}
    series = 'moehub_api_errors_total{.*code="deadline_exceeded"'
    assert node.post("/v1/responses", endless).json()["status"] == "failed"
    assert metric(cluster, series) == 1
    polled = node.post("/v1/responses", endless | {"background": True}).json()["id"]
    wait_until(lambda: node.get(f"/v1/responses/{polled}").json()["status"] == "failed", "the deadline")
    assert metric(cluster, series) == 2
    assert 'moehub_probe_total{name="streams.ended_diverged"} 0' in node.get("/metrics").text()

    events = events_of(node.post("/v1/responses", endless | {"stream": True}))
    assert [event["type"] for event in events[-2:]] == ["response.failed", "error"]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    assert events[-1]["param"] is None
    for event in events[-2:]:
        pydantic.TypeAdapter(ResponseStreamEvent).validate_python(event)


HELD_SYNCS = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
  while (!access(MARK, F_OK)) usleep(10000);
  return syscall(SYS_fdatasync, file);
}
"""


def ask_once_in_the_background(cluster, begin_outage, end_outage):
    url = f"{cluster.coordinators[0].url}/v1"
    with openai.OpenAI(base_url=url, api_key="none") as retrying, ThreadPoolExecutor() as pool:
        # The SDK's first call is slow, and the request must come before the outage is noticed.
        retrying.responses.create(model="tiny", input="a", max_output_tokens=1)
        begin_outage()
        created = pool.submit(
            retrying.responses.create,
            model="tiny",
            input="a",
            background=True,
            max_output_tokens=30000,
            extra_body={"ignore_eos": True},
        )
        end_outage()
        response = created.result()
        cluster.wait_calm()
        assert retrying.responses.cancel(response.id).status == "cancelled"
    assert metric(cluster, 'moehub_api_errors_total{.*code="outcome_unknown"') == 0
    wait_until(lambda: metric(cluster, "moehub_group_running_streams") == 0, "nothing else to run", 20)


def test_an_outage_does_not_double_a_background_response(cluster):
    others = cluster.coordinators[1:]

    def freeze():
        for other in others:
            other.freeze()

    def wake_later():
        time.sleep(3.6)
        for other in others:
            other.wake()

    ask_once_in_the_background(cluster, freeze, wake_later)


def test_a_background_response_that_the_peers_save_late_is_not_doubled(cluster, tmp_path):
    """Frozen peers do not answer the question before a save, so only these leave its outcome unknown."""
    held = tmp_path / "held"
    for other in cluster.coordinators[1:]:
        other.restart_with_library(HELD_SYNCS, tmp_path / f"{other.name}.so", f'-DMARK="{held}"')
    cluster.wait_calm()

    def sync_once_it_asks_again():
        series = 'moehub_probe_total{name="api.asked_again"} [1-9]'
        wait_until(lambda: re.search(series, cluster.coordinators[0].get("/metrics").text()), "it to ask")
        held.unlink()

    ask_once_in_the_background(cluster, held.touch, sync_once_it_asks_again)


def test_routes_in_the_corners_of_http(node, client):
    assert node.get("/v1//models/").status == 200
    assert node.get("/v1/models/%74iny").json()["id"] == "tiny"
    assert node.request("HEAD", "/v1/models").status == 200
    assert node.get("/v1/completions").headers["Allow"] == "POST"
    assert node.request("PUT", "/v1/models").headers["Allow"] == "GET, HEAD"
    tools = [{"type": "function", "function": {"name": "f"}}]
    chat = client.chat.completions.create(
        model="tiny", messages=[user("a")], max_tokens=2, tools=tools, tool_choice="none"
    )
    assert chat.choices[0].message.tool_calls is None

    body = json.dumps(completion(1, stream=True)).encode()
    with socket.create_connection(("127.0.0.1", urllib.parse.urlsplit(node.url).port), PATIENCE) as raw:
        raw.sendall(
            f"POST {node.url}/v1/completions HTTP/1.1\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body
        )
        raw.shutdown(socket.SHUT_WR)
        assert raw.makefile("rb").read().endswith(b"data: [DONE]\n\n\r\n0\r\n\r\n")
