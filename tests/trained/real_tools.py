"""Trained Granite calls tools and follows schemas. Only `make test-real-model` runs this."""

import json
import re
import shutil
from pathlib import Path
from typing import Literal

import pydantic
import pytest
from harness import Cluster, moehub
from huggingface_hub import snapshot_download
from jinja_peer import ENVIRONMENT
from openai import OpenAI, pydantic_function_tool
from real_model import CHECKPOINT

FUNCTION = {
    "name": "get_stock",
    "description": "Gives the number of units of a product that are in stock.",
    "parameters": {
        "type": "object",
        "properties": {"sku": {"type": "string", "description": "The product's code"}},
        "required": ["sku"],
    },
}
CHAT_TOOLS = [{"type": "function", "function": FUNCTION}]
# Without a system message its template tells the date, and so it could answer otherwise on another day.
INSTRUCTIONS = "You are a helpful AI assistant."
TOOL_INSTRUCTIONS = (
    "You are a helpful AI assistant with access to the following tools. When a tool is required to answer the"
    " user's query, respond with a JSON list of tools used."
)
SYSTEM = {"role": "system", "content": TOOL_INSTRUCTIONS}
QUESTION = {"role": "user", "content": "How many units of A-17 and of B-40 are in stock?"}
FACTS = [
    {"role": "system", "content": INSTRUCTIONS},
    {"role": "user", "content": "List as JSON: we have 312 units of A-17 and 58 units of B-40."},
]
STOCK = {"A-17": 312, "B-40": 58}
GREEDY = {"model": "granite", "temperature": 0}


@pytest.fixture(scope="module")
def checkpoint():
    return Path(snapshot_download(CHECKPOINT, allow_patterns=["*.json", "*.safetensors"], max_workers=1))


@pytest.fixture(scope="module")
def cluster(checkpoint, tmp_path_factory):
    folder = tmp_path_factory.mktemp("tools")
    moehub("import", checkpoint, "--out", folder / "model", "--name", "granite")
    with Cluster(folder, "--gateway", model=folder / "model", rtt_ms=5) as cluster:
        yield cluster
    shutil.rmtree(folder / "model")


def client_of(node):
    return OpenAI(base_url=f"{node.url}/v1", api_key="none")


def result_of(arguments):
    sku = json.loads(arguments)["sku"]
    return json.dumps({"sku": sku, "units": STOCK[sku]})


def test_its_template_gives_jinjas_prompt(checkpoint, cluster):
    node = cluster.coordinators[0]
    source = json.loads((checkpoint / "tokenizer_config.json").read_text())["chat_template"]
    messages = [{"role": "system", "content": "Be brief."}, QUESTION]
    chat = {
        "messages": messages,
        "tools": CHAT_TOOLS,
        "documents": [{"text": "é"}],
        "controls": {"length": "short"},
    }
    tokens = node.post("/tokenize", chat).json()["tokens"]
    expected = re.sub(r"<\|\w+\|>", "", ENVIRONMENT.from_string(source).render(chat))
    assert node.post("/detokenize", {"tokens": tokens}).json()["prompt"] == expected


def test_a_chats_tool_loop_survives_a_coordinators_death_within_a_call(cluster):
    first, second = cluster.coordinators[:2]
    asked = GREEDY | {"messages": [SYSTEM, QUESTION], "tools": CHAT_TOOLS, "max_tokens": 200}
    begun = first.post("/v1/chat/completions", asked | {"stream": True})
    while not any("tool_calls" in chunk["choices"][0]["delta"] for chunk in begun.chunks):
        assert not begun.read(len(begun.chunks) + 1).done
    first.kill()
    resumed = second.resume(begun.stream_id, len(begun.chunks)).read()
    assert begun.chunks + resumed.chunks == second.resume(begun.stream_id, 0).read().chunks
    assert resumed.finish_reason == "tool_calls"

    chats = client_of(second).chat.completions
    whole = chats.create(**asked).choices[0].message
    with chats.stream(**asked) as stream:
        streamed = stream.get_final_completion().choices[0].message
    arguments = [call.function.arguments for call in whole.tool_calls]
    assert [json.loads(each)["sku"] for each in arguments] == list(STOCK)
    assert [call.function.arguments for call in streamed.tool_calls] == arguments
    assert whole.content is None and streamed.content is None
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": result_of(call.function.arguments)}
        for call in whole.tool_calls
    ]
    answer = chats.create(**asked | {"messages": [SYSTEM, QUESTION, whole, *results]}).choices[0]
    assert answer.finish_reason == "stop" and re.search("312.*58", answer.message.content, re.DOTALL)
    first.restart()


def test_results_in_either_order_get_the_same_right_answer(cluster):
    chats = client_of(cluster.coordinators[1]).chat.completions
    asked = GREEDY | {"tools": CHAT_TOOLS, "max_tokens": 200}
    called = chats.create(**asked, messages=[SYSTEM, QUESTION]).choices[0].message
    # A result that repeated the code would tell the model whose it is.
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": json.dumps({"units": units})}
        for call, units in zip(called.tool_calls, STOCK.values(), strict=True)
    ]
    answers = [
        chats.create(**asked, messages=[SYSTEM, QUESTION, called, *sent]).choices[0].message.content
        for sent in (results, results[::-1])
    ]
    assert answers[0] == answers[1] and re.search("A-17.*312.*B-40.*58", answers[0], re.DOTALL)


class Item(pydantic.BaseModel):
    sku: str
    units: int


def test_a_format_does_not_turn_its_answer_into_a_call(cluster):
    chats = client_of(cluster.coordinators[1]).chat.completions
    asked = GREEDY | {"tools": CHAT_TOOLS, "max_tokens": 200}
    called = chats.create(**asked, messages=[SYSTEM, QUESTION]).choices[0].message
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": str(units)}
        for call, units in zip(called.tool_calls, STOCK.values(), strict=True)
    ]
    for form in ("text", "json_object"):
        answer = chats.create(
            **asked, messages=[SYSTEM, QUESTION, called, *results], response_format={"type": form}
        )
        assert not answer.choices[0].message.tool_calls


class Inventory(pydantic.BaseModel):
    items: list[Item]


class Span(pydantic.BaseModel):
    unit: Literal["day", "week"]
    count: int


class Report(pydantic.BaseModel):
    range: Span
    region: str | None


def test_a_structured_answer_survives_the_same(cluster):
    first, second = cluster.coordinators[:2]
    cluster.wait_calm()
    asked = GREEDY | {"input": FACTS}
    with client_of(first).responses.stream(**asked, text_format=Inventory) as stream:
        deltas = (event for event in stream if event.type == "response.output_text.delta")
        begun = next(iter(stream)).response.id
        start = "".join(next(deltas).delta for _ in range(5))
        first.kill()
    with client_of(second).responses.stream(response_id=begun, text_format=Inventory) as stream:
        response = stream.get_final_response()
    assert response.output_text.startswith(start)
    assert {item.sku: item.units for item in response.output_parsed.items} == STOCK
    chat = GREEDY | {"messages": FACTS, "response_format": Inventory}
    assert client_of(second).chat.completions.parse(**chat).choices[0].message.content == response.output_text
    first.restart()


@pytest.mark.parametrize("choice", ["auto", "required", {"type": "function", "function": {"name": "Report"}}])
def test_a_strict_tool_gets_valid_arguments(cluster, choice):
    chats = client_of(cluster.coordinators[1]).chat.completions
    tools = [pydantic_function_tool(Report, description="Makes a sales report.")]
    messages = [
        SYSTEM,
        {"role": "user", "content": "Make a sales report for the last 3 fortnights, any region."},
    ]
    answer = chats.parse(**GREEDY, messages=messages, tools=tools, tool_choice=choice).choices[0]
    assert answer.finish_reason == "tool_calls"
    assert isinstance(answer.message.tool_calls[0].function.parsed_arguments, Report)


def test_a_responses_tool_loop_survives_the_same(cluster):
    second, third = cluster.coordinators[1:]
    cluster.wait_calm()
    asked = GREEDY | {"tools": [{"type": "function"} | FUNCTION], "max_output_tokens": 200}
    events = []
    for event in client_of(third).responses.create(**asked, input=[SYSTEM, QUESTION], stream=True):
        events.append(event)
        if event.type == "response.function_call_arguments.delta":
            break
    third.kill()
    responses, begun = client_of(second).responses, events[0].response.id
    events += responses.retrieve(begun, stream=True, starting_after=events[-1].sequence_number)
    assert events == list(responses.retrieve(begun, stream=True))
    with responses.stream(response_id=begun) as stream:
        calls = stream.get_final_response().output
    assert [json.loads(call.arguments)["sku"] for call in calls] == list(STOCK)
    results = [
        {"type": "function_call_output", "call_id": call.call_id, "output": result_of(call.arguments)}
        for call in calls
    ]
    answer = responses.create(**asked, input=results, previous_response_id=begun).output_text
    assert re.search("312.*58", answer, re.DOTALL)
    assert responses.create(**asked, input=[SYSTEM, QUESTION, *calls, *results]).output_text == answer
