"""Calls in Qwen3-Coder's XML, with a real template that has them. The `jsonschema` package judges them."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster
from random_schemas import validate
from test_real_templates import CONTROLS, imported_with_template
from test_strict_pairs import forced_call, random_parameters

FAMILY = "nemotron_3_nano"
# The last three would end a value early, if it could hold them.
WORDS = [">\n", "\n</parameter>", "\n<parameter=", "</parameter><parameter=", "</parameter></function>"]
# A byte's id is the byte less 33.
ENDINGS = [256 + len(CONTROLS[FAMILY]) + i for i in range(len(WORDS))] + [ord(c) - 33 for c in '"]},<']


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    folder = tmp_path_factory.mktemp("xml")
    with Cluster(folder, model=imported_with_template(folder, FAMILY, WORDS), workers=2) as cluster:
        yield cluster.coordinators[0]


def choice_of(node, body):
    biases = dict.fromkeys(ENDINGS, 8) | {ord("h") - 33: -100}
    return node.post("/v1/chat/completions", body | {"logit_bias": biases}).json()["choices"][0]


def test_every_finished_strict_call_is_valid(node):
    dice = random.Random(1)

    def finishes(seed, schema):
        choice = choice_of(node, forced_call(schema, seed))
        if choice["finish_reason"] != "length":
            validate(choice["message"]["tool_calls"][0]["function"]["arguments"], schema)
        return choice["finish_reason"] == "tool_calls"

    with ThreadPoolExecutor(30) as pool:
        assert sum(pool.map(finishes, range(120), [random_parameters(dice) for _ in range(120)])) > 100


def test_a_string_has_no_quotes_and_stays_a_string(node):
    choice = choice_of(node, forced_call({"properties": {"a": {"const": "None"}}, "required": ["a"]}))
    said = node.post("/detokenize", {"tokens": choice["token_ids"]}).json()["prompt"]
    assert "<parameter=a>\nNone\n</parameter>" in said
    assert json.loads(choice["message"]["tool_calls"][0]["function"]["arguments"]) == {"a": "None"}


def test_a_hosted_tool_is_not_shown_to_the_model(node):
    def input_tokens(*tools):
        return node.post("/v1/responses", {"input": "Hi", "tools": tools, "max_output_tokens": 1}).json()[
            "usage"
        ]["input_tokens"]

    function = {"type": "function", "name": "stock", "parameters": {"type": "object"}, "strict": False}
    assert input_tokens({"type": "web_search"}, function) == input_tokens(function) > input_tokens()
