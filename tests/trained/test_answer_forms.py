"""A client gets the call and the text that the model wrote."""

import contextlib
import json

import pytest
from harness import Cluster, wait_until
from scripted_models import ScriptedModel

MESSAGES = [{"role": "user", "content": "Hi"}]
TEXT = {"type": "string"}
NAMED = {"properties": {"a": TEXT}}
VALUES = ["3.10", "90210", "true", "null", "[]", "{}", '"b"']


@contextlib.contextmanager
def serving(model):
    with Cluster(model.path.parent, model=model.path, workers=2, coordinators=1) as cluster:
        yield cluster


def choice_of(cluster, body):
    return (
        cluster.coordinators[0]
        .post("/v1/chat/completions", {"messages": MESSAGES} | body)
        .json()["choices"][0]
    )


def test_a_glm_value_is_a_string_unless_its_schema_allows_its_type(tmp_path):
    # Each schema, and the values that it takes as JSON.
    schemas = [
        ({"properties": {"a": {"anyOf": [TEXT, {"type": "array"}]}}}, ["[]"]),
        ({"properties": {"a": {"type": ["string", "boolean", "integer"]}}}, ["true", "90210"]),
        ({"properties": {"a": {"allOf": [TEXT, {"minLength": 1}]}}}, []),
        ({"properties": {"a": {}}, "additionalProperties": TEXT}, VALUES),
        ({"properties": {"a": {"type": "integer"}}}, VALUES),
        ({"additionalProperties": TEXT}, []),
        ({"patternProperties": {"^a": TEXT}}, []),
        ({"allOf": [{"$ref": "#/$defs/b"}, {"required": ["a"]}], "$defs": {"b": NAMED}}, []),
        ({"anyOf": [NAMED, {"properties": {"b": {}}}, {"properties": {"a": {"type": "object"}}}]}, ["{}"]),
        ({}, VALUES),
    ]
    opening, closing = "<tool_call>f\n<arg_key>a</arg_key>\n<arg_value>", "</arg_value>\n</tool_call>"
    model = ScriptedModel(tmp_path, "glm4moe", [opening, closing, *VALUES])
    with serving(model) as cluster:
        for schema, as_json in schemas:
            tools = [{"type": "function", "name": "f", "parameters": schema}]
            for value in VALUES:
                (call,) = choice_of(cluster, {"tools": tools} | model.says(opening, value, closing))[
                    "message"
                ]["tool_calls"]
                expected = json.loads(value) if value in as_json else value
                assert json.loads(call["function"]["arguments"]) == {"a": expected}, schema


def test_a_call_is_not_whole_without_an_argument_that_the_model_wrote(tmp_path):
    twice = '<tool_call>{"arguments": {}, "name": "f", "arguments": {"days": 30}}</tool_call>'
    beside = '<tool_call>{"name": "f", "days": 30}</tool_call>'
    model = ScriptedModel(tmp_path, "qwen3", [twice, beside])
    with serving(model) as cluster:
        for call in (twice, beside):
            choice = choice_of(cluster, {"tools": [{"type": "function", "name": "f"}]} | model.says(call))
            assert choice["finish_reason"] == "stop"
            assert '"days": 30' in choice["message"]["tool_calls"][0]["function"]["arguments"]


@pytest.mark.parametrize(
    ("family", "call"),
    [
        ("qwen3", '{"name": "f"}, "arguments": {"days": 30}}'),
        ("qwen3", '{"name": "f", "arguments": {"a": 1}}, "days": 30}}'),
        ("glm4moe", "f<arg_key>a</arg_key>1</arg_value><arg_key>days</arg_key><arg_value>30</arg_value>"),
    ],
)
def test_nor_with_a_brace_too_many_or_a_tag_too_few(tmp_path, family, call):
    call = f"<tool_call>{call}</tool_call>"
    model = ScriptedModel(tmp_path, family, [call])
    body = {"tools": [{"type": "function", "name": "f"}]} | model.says(call)
    with serving(model) as cluster:
        choice = choice_of(cluster, body)
        response = cluster.coordinators[0].post("/v1/responses", body | {"input": "Hi"}).json()
    assert choice["finish_reason"] == "stop" and "days" in json.dumps(choice)
    with pytest.raises(json.JSONDecodeError):
        json.loads(choice["message"]["tool_calls"][0]["function"]["arguments"])
    assert response["output"][0]["status"] == "incomplete"


@pytest.mark.parametrize(
    ("end", "status"), [(",", "completed"), (', "days": 30}}', "incomplete"), (' {"days": 30}', "incomplete")]
)
def test_a_responses_arguments_are_json_just_if_its_call_is_whole(tmp_path, end, status):
    call = '<tool_call>{"name": "f", "arguments": {"a": 1}}' + end + "</tool_call>"
    model = ScriptedModel(tmp_path, "qwen3", [call])
    body = {"input": "Hi", "tools": [{"type": "function", "name": "f"}]} | model.says(call)
    with serving(model) as cluster:
        item = cluster.coordinators[0].post("/v1/responses", body).json()["output"][0]
    assert (item["status"], item["arguments"] == '{"a": 1}') == (status, status == "completed")


def test_a_format_makes_a_call_no_likelier_than_it_is_without_one(tmp_path):
    biases = {"So": 100, "<tool_call>": 98.5, "{}": 90}
    model = ScriptedModel(tmp_path, "qwen3", list(biases))
    asked = {"messages": MESSAGES, "tools": [{"type": "function", "name": "f"}], "max_tokens": 1}
    asked |= {
        "logit_bias": {model.ids[word]: bias for word, bias in biases.items()},
        "return_token_ids": True,
    }
    free = [asked | {"seed": seed} for seed in range(40)]
    formatted = [body | {"response_format": {"type": "json_object"}} for body in free]
    with serving(model) as cluster:
        before, after = (
            [choice_of(cluster, body)["token_ids"] for body in each] for each in (free, formatted)
        )
        assert after == [answer["token_ids"] for answer in cluster.reference(formatted)]
    call = [model.ids["<tool_call>"]]
    assert call in before
    assert after == [call if tokens == call else [model.ids["{}"]] for tokens in before]


@pytest.mark.parametrize("groups", [1, 2])
def test_a_new_cluster_that_lacks_coordinators_answers_as_its_reference(tmp_path, groups):
    call = '<tool_call>{"name": "f", "arguments": {"a": 1}},</tool_call>'
    model = ScriptedModel(tmp_path, "qwen3", ["So", "<tool_call>", "{}", call])
    tools = {"tools": [{"type": "function", "name": "f"}]}
    formatted = {"messages": MESSAGES, "response_format": {"type": "json_object"}, "return_token_ids": True}
    formatted |= tools | model.says("So", "<tool_call>", "{}") | {"max_tokens": 8}
    custom = {"input": "Hi", "tools": [{"type": "custom", "name": "f"}], "max_output_tokens": 1}
    with Cluster(tmp_path, "--gateway", model=model.path, workers=2 * groups, groups=groups) as cluster:
        missing = cluster.coordinators[-1:]
        for node in cluster.nodes:
            node.kill()
        for node in cluster.coordinators + cluster.workers:
            node.wipe()
        for node in set(cluster.nodes) - set(missing):
            node.restart()
        entrances = [cluster.coordinators[0], cluster.gateway]
        for node in entrances:
            wait_until(node.healthy)
            answer = node.post("/v1/chat/completions", formatted).json()
            assert answer["choices"][0]["token_ids"] == cluster.expected(formatted)
            assert node.post("/v1/responses", custom).status == 200
            response = node.post("/v1/responses", {"input": "Hi"} | tools | model.says(call)).json()
            assert response["output"][0]["status"] == "completed"
        for node in missing:
            node.restart()
        cluster.wait_calm()
        for node in entrances:
            answer = node.post("/v1/chat/completions", formatted).json()
            assert answer["choices"][0]["token_ids"] == cluster.expected(formatted)


@pytest.fixture(scope="module")
def harmony(tmp_path_factory):
    model = ScriptedModel(tmp_path_factory.mktemp("harmony"), "gptoss", ["final", "It is final."])
    with serving(model) as cluster:
        yield cluster, model.says("<|channel|>", "final", "<|message|>", "It is final.")


@pytest.mark.parametrize(("stop", "text"), [("final", "It is "), ("lIt", "It is final."), ("is", "It ")])
def test_a_stop_string_skips_gpt_oss_headers(harmony, stop, text):
    cluster, script = harmony
    body = {"messages": MESSAGES, "stop": stop, "return_token_ids": True} | script
    choice = choice_of(cluster, body)
    assert choice["message"]["content"] == text
    assert choice["token_ids"] == cluster.reference([body])[0]["token_ids"]
