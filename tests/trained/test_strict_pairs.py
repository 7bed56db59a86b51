"""Strict tools with GLM, whose arguments are pairs between tags. The `jsonschema` package judges them."""

import json
import random
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster
from random_schemas import random_part, random_scalar, validate
from test_real_templates import CONTROLS, QUESTION, imported_with_template

# The last two would end a value early, if it could hold them.
WORDS = ["</arg_key>", "</arg_value>", "</arg_value><arg_key>", "</arg_value></tool_call>"]
# A byte's id is the byte less 33.
ENDINGS = [256 + len(CONTROLS["glm4moe"]) + i for i in range(len(WORDS))] + [ord(c) - 33 for c in '"]},<']


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("pairs")
    with Cluster(folder, model=imported_with_template(folder, "glm4moe", WORDS), workers=2) as cluster:
        yield cluster


def forced_call(schema, seed=0):
    return {
        "messages": [QUESTION],
        "tools": [{"type": "function", "function": {"name": "f", "parameters": schema, "strict": True}}],
        "tool_choice": {"type": "function", "function": {"name": "f"}},
        "reasoning_effort": "none",
        # Random reasoning would never end.
        "logit_bias": dict.fromkeys(ENDINGS, 8) | {ord("h") - 33: -100},
        "repetition_penalty": 10,
        "temperature": 2,
        "max_tokens": 600,
        "return_token_ids": True,
        "seed": seed,
    }


def random_parameters(dice):
    references = ["#", "#/$defs/scalar"]

    def part():
        nullable = {"anyOf": [random_scalar(dice), {"type": "null"}]}
        return dice.choice(
            [random_scalar(dice), nullable, {"$ref": references[1]}, random_part(dice, 2, references)]
        )

    names = dice.sample(["a", "ab", "", 'é" \n'], dice.randrange(4))
    named = {"properties": {name: part() for name in names}, "required": names[1:]}
    definitions = {"scalar": random_scalar(dice), "named": named}
    whole = dice.choice([named, named, {"$ref": "#/$defs/named"}, {"additionalProperties": part()}])
    return whole | {"type": "object", "$defs": definitions}


def test_every_finished_call_is_valid_and_every_read_agrees(cluster):
    dice = random.Random(1)
    schemas = [random_parameters(dice) for _ in range(120)]
    bodies = [forced_call(schema, seed) for seed, schema in enumerate(schemas)]
    first, second, _ = cluster.coordinators

    def finishes(schema, body, expected):
        whole = first.post("/v1/chat/completions", body).json()["choices"][0]
        (call,) = whole["message"]["tool_calls"]
        chunks = second.post("/v1/chat/completions", body | {"stream": True}).read().chunks
        pieces = [
            each["function"]
            for chunk in chunks
            for each in chunk["choices"][0]["delta"].get("tool_calls", [])
        ]
        assert whole["token_ids"] == expected["token_ids"]
        assert "".join(piece["arguments"] for piece in pieces) == call["function"]["arguments"]
        if whole["finish_reason"] != "length":
            validate(call["function"]["arguments"], schema)
        return whole["finish_reason"] == "tool_calls"

    with ThreadPoolExecutor(30) as pool:
        assert sum(pool.map(finishes, schemas, bodies, cluster.reference(bodies))) > 100


def test_a_string_behind_a_reference_has_no_quotes(cluster):
    node = cluster.coordinators[0]
    schema = {"properties": {"a": {"$ref": "#/$defs/a"}}, "required": ["a"], "$defs": {"a": {"const": "7"}}}
    choice = node.post("/v1/chat/completions", forced_call(schema)).json()["choices"][0]
    assert "<arg_value>7<" in node.post("/detokenize", {"tokens": choice["token_ids"]}).json()["prompt"]
    assert json.loads(choice["message"]["tool_calls"][0]["function"]["arguments"]) == {"a": "7"}


@pytest.mark.parametrize(
    ("schema", "cause"),
    [
        ({"properties": {"a<b": {}}}, "#/properties/a<b contains `<`"),
        ({"properties": {"a": {"enum": [["</arg_value>"]]}}}, "#/properties/a/enum/0 contains `</arg_`"),
        ({"properties": {"a": {"properties": {"</arg_value>": {}}}}}, "contains `</arg_`"),
        ({"const": {"a": 1}}, "#/const cannot stand for all the arguments"),
    ],
)
def test_what_pairs_cannot_spell_is_refused(cluster, schema, cause):
    error = cluster.coordinators[0].post("/v1/chat/completions", forced_call(schema)).json()["error"]
    assert error["param"] == "tools[0].function.parameters" and cause in error["message"]
