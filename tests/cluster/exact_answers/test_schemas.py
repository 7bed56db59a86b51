"""JSON schemas with a synthetic model, whose answers are random. The `jsonschema` package judges them."""

import json
import random
from concurrent.futures import ThreadPoolExecutor
from typing import Literal

import pydantic
import pytest
from harness import completion
from openai_api.test_api_sdk import QUESTION, sdk
from random_schemas import random_schema, validate

# The byte tokens that end a string, an array or an object, or follow a value.
ENDINGS = {3 + ord(character): 7 for character in '"]},'}


class Report(pydantic.BaseModel):
    unit: Literal["day", "week"]
    count: int = pydantic.Field(ge=1, le=12)
    region: str | None = pydantic.Field(max_length=20)
    notes: list[pydantic.constr(min_length=10, max_length=20)] = pydantic.Field(min_length=8, max_length=9)


def format_of(schema):
    return {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}}


def body_with(schema, seed, **fields):
    asked = {"response_format": format_of(schema), "logit_bias": ENDINGS, "ignore_eos": False}
    return completion(seed, max_tokens=200) | asked | fields


def test_every_finished_answer_is_valid_and_every_read_agrees(shared_cluster):
    dice = random.Random(1)
    schemas = [random_schema(dice) for _ in range(150)]
    settings = [{}, {"temperature": 2}, {"top_k": 50, "min_p": 0.01}, {"top_p": 0.9, "presence_penalty": 1}]
    bodies = [body_with(schema, seed, **dice.choice(settings)) for seed, schema in enumerate(schemas)]
    first, second, _ = shared_cluster.coordinators

    def read(body, expected):
        whole = first.post("/v1/completions", body | {"return_token_ids": True}).json()["choices"][0]
        assert expected.items() <= whole.items()
        stream = second.stream(body).read()
        assert stream.tokens == expected["token_ids"]
        assert "".join(chunk["choices"][0]["text"] for chunk in stream.chunks) == expected["text"]
        middle = len(stream.chunks) // 2
        assert first.resume(stream.stream_id, middle).read().chunks == stream.chunks[middle:]

    answers = shared_cluster.reference(bodies)
    with ThreadPoolExecutor(30) as pool:
        list(pool.map(read, bodies, answers))
    finished = [each for each in zip(answers, schemas, strict=True) if each[0]["finish_reason"] == "stop"]
    assert len(finished) > 120
    for answer, schema in finished:
        validate(answer["text"], schema)


def test_the_sdk_parses_a_chat_and_a_response(shared_cluster):
    asked = {"model": shared_cluster.model_id, "extra_body": {"seed": 1, "logit_bias": ENDINGS}}
    with sdk(shared_cluster.coordinators[0]) as client:
        chat = client.chat.completions.parse(messages=QUESTION, response_format=Report, **asked)
        response = client.responses.parse(input=QUESTION, text_format=Report, **asked)
        free = client.chat.completions.create(
            messages=QUESTION, response_format={"type": "json_object"}, **asked
        )
    message = chat.choices[0].message
    assert isinstance(message.parsed, Report) and response.output_parsed == message.parsed
    assert list(json.loads(message.content)) == list(Report.model_fields)
    assert response.text.format.name == "Report"
    assert isinstance(json.loads(free.choices[0].message.content), dict)


def test_a_cut_answer_is_not_repaired(shared_cluster):
    node, body = shared_cluster.coordinators[0], body_with(Report.model_json_schema(), 1)
    whole = node.post("/v1/completions", body).json()["choices"][0]["text"]
    cut = node.post("/v1/completions", body | {"max_tokens": 9}).json()["choices"][0]
    assert cut["finish_reason"] == "length" and whole.startswith(cut["text"]) and cut["text"] != whole


@pytest.mark.parametrize(
    ("schema", "fields", "param", "cause"),
    [
        ({"items": {"$ref": "#/$defs/gone"}}, {}, "response_format.json_schema.schema", "#/items/$ref"),
        ({"maxLength": 10**6}, {}, "response_format.json_schema.schema", "too large"),
        ({"maxLength": 2000}, {"n": 100}, "n", "too many choices"),
    ],
)
def test_a_refusal_names_its_cause(shared_cluster, schema, fields, param, cause):
    refused = shared_cluster.coordinators[0].post("/v1/completions", body_with(schema, 1, **fields))
    error = refused.json()["error"]
    assert (refused.status, error["param"]) == (400, param) and cause in error["message"]


def test_answers_go_on_through_failures(start_cluster):
    cluster = start_cluster(rtt_ms=8)
    first, second, _ = cluster.coordinators
    schema = {"type": "array", "items": Report.model_json_schema(), "minItems": 2, "maxItems": 2}
    bodies = [body_with(schema, seed, max_tokens=1000, logprobs=seed % 2 or None) for seed in range(6)]
    streams = [first.stream(body) for body in bodies]
    for stream in streams:
        stream.read(10)
    first.kill()
    cluster.workers[0].kill()
    for stream, expected in zip(streams, cluster.reference(bodies), strict=True):
        assert stream.tokens + second.resume(stream.stream_id, 10).read().tokens == expected["token_ids"]
        assert expected["finish_reason"] == "stop"
        validate(expected["text"], schema)
