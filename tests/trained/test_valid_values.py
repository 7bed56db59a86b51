"""A schema lets a model write just the values that an independent validator takes."""

import json
import random

import jsonschema
import pytest
from harness import Cluster
from random_schemas import random_scalar, validate
from scripted_models import ScriptedModel

TEXTS = [
    "",
    "day",
    "a\tb",
    "x1\r\n",
    'a\\"',
    "AB-17",
    "Zoë",
    "😀",
    "0800-02-29",
    "2023-02-29",
    "192.0.2.1",
    "::ffff:192.0.2.1",
    "o'b@c",
]
VALUES = [None, True, 0, 7, 14, -1000, -1.5, 0.25, 1e-5, 2.5e-120, 1000, [], [1, "a"], {}, *TEXTS]


def is_valid(text, schema):
    try:
        validate(text, schema)
    except jsonschema.ValidationError:
        return False
    return True


URL = {"type": "string", "format": "uri", "maxLength": 2083}


@pytest.mark.parametrize(
    ("schema", "value"),
    [
        ({"format": "email"}, '"a b"@c.example'),
        ({"format": "hostname"}, ".".join("a" * 19)),
        ({"format": "hostname"}, ".".join(["ab"] * 19)),
        (URL, f"https://{'a' * 300}@b.example"),
    ],
    ids=["email", "reverse-name", "hostname", "uri"],
)
def test_a_formats_rare_value_can_be_written(tmp_path, schema, value):
    model = ScriptedModel(tmp_path, "qwen3", [json.dumps(value)])
    body = {"prompt": "a", "max_tokens": 1, "response_format": {"type": "json_schema", "schema": schema}}
    with Cluster(tmp_path, model=model.path, workers=2, coordinators=1) as cluster:
        answer = cluster.coordinators[0].post("/v1/completions", body | model.says(json.dumps(value))).json()
    assert answer["choices"][0]["text"] == json.dumps(value)


@pytest.mark.parametrize(
    "schema",
    [
        {"multipleOf": 999, "minimum": 0},
        {"prefixItems": [URL] * 3},
        {"prefixItems": [URL | {"maxLength": 2083 + n} for n in range(3)]},
    ],
)
def test_a_small_schema_fits(tmp_path, schema):
    body = {"prompt": "a", "max_tokens": 1, "response_format": {"type": "json_schema", "schema": schema}}
    with Cluster(tmp_path, workers=2, coordinators=1) as cluster:
        assert cluster.coordinators[0].post("/v1/completions", body).status == 200


LONG_HOST = r"^https?://(www\.)?[-\w@:%.+~#=]{1,256}\.[a-zA-Z0-9()]{1,6}[-\w()@:%+.~#?&/=]*$"
OUR_HOST = {"type": "string", "format": "hostname", "pattern": r"\.example\.com$"}
OUTGROWN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="exact-grammars-outgrow-their-room")


@pytest.mark.parametrize(
    ("schema", "choices"),
    [
        ({"type": "array", "items": {"type": "number"}, "maxItems": 800}, 1),
        ({"type": "array", "items": {"type": "number"}, "maxItems": 500}, 6),
        ({"type": "array", "prefixItems": [OUR_HOST | {"minLength": n} for n in range(4)]}, 1),
        pytest.param(
            {
                "type": "array",
                "prefixItems": [URL | {"pattern": LONG_HOST, "maxLength": n} for n in (40, 41)],
            },
            1,
            marks=OUTGROWN,
        ),
        pytest.param(OUR_HOST | {"pattern": r"^.*[a-z.]{8,}\.example\.com"}, 1, marks=OUTGROWN),
        pytest.param(
            {"type": "string", "format": "email", "pattern": "[^/]+[^/]+[ab/]{8,}", "maxLength": 64},
            1,
            marks=OUTGROWN,
        ),
    ],
    ids=["numbers", "choices", "host-names", "short-urls", "one-host-name", "one-email"],
)
def test_a_large_schema_that_was_once_taken_still_fits(tmp_path, schema, choices):
    body = {"prompt": "a", "max_tokens": 1, "response_format": {"type": "json_schema", "schema": schema}}
    with Cluster(tmp_path, workers=2, coordinators=1) as cluster:
        answer = cluster.coordinators[0].post("/v1/completions", body | {"n": choices})
        assert answer.status == 200, answer.text()


def test_a_glm_argument_may_be_a_host_name_or_a_long_text(tmp_path):
    options = [
        {"type": "string", "maxLength": 256},
        {"type": "string", "format": "hostname", "maxLength": 64},
    ]
    tool = {
        "type": "function",
        "name": "f",
        "strict": True,
        "parameters": {"properties": {"a": {"anyOf": options}}},
    }
    with Cluster(
        tmp_path, model=ScriptedModel(tmp_path, "glm4moe").path, workers=2, coordinators=1
    ) as cluster:
        answer = cluster.coordinators[0].post(
            "/v1/responses", {"input": "Hi", "max_tokens": 1, "tools": [tool]}
        )
        assert answer.status == 200, answer.text()


def test_a_number_beyond_its_bounds_becomes_valid_and_a_valid_one_that_begins_alike_is_kept(tmp_path):
    model = ScriptedModel(tmp_path, "qwen3", ["8.5", "e-06"])
    form = {"type": "json_schema", "schema": {"type": "number", "minimum": 0, "maximum": 5}}
    asked = {"prompt": "a", "max_tokens": 30, "response_format": form}
    bodies = [asked | model.says("8.5"), asked | model.says("8.5", "e-06")]
    with Cluster(tmp_path, model=model.path, workers=2, coordinators=1) as cluster:
        node = cluster.coordinators[0]
        texts = [node.post("/v1/completions", body).json()["choices"][0]["text"] for body in bodies]
        assert texts == [answer["text"] for answer in cluster.reference(bodies)]
    assert 0 <= json.loads(texts[0]) <= 5 and texts[1] == "8.5e-06"


def test_a_value_can_be_written_if_and_only_if_it_is_valid(tmp_path):
    # Each is one token, and its bracket keeps it from passing as the start of another value.
    answers = [json.dumps([value]) for value in VALUES]
    model, dice = ScriptedModel(tmp_path, "qwen3", answers), random.Random(1)
    with Cluster(tmp_path, model=model.path, workers=2, coordinators=1) as cluster:
        for _ in range(40):
            item = random_scalar(dice)
            if dice.random() < 0.3 and not item.keys() & {"format", "pattern"}:
                item = {"anyOf": [item, {"type": "string"}], "format": "date"}
            schema = {"type": "array", "items": item}
            body = {
                "prompt": "a",
                "max_tokens": 1,
                "response_format": {"type": "json_schema", "schema": schema},
            }
            for answer in answers:
                choice = (
                    cluster.coordinators[0]
                    .post("/v1/completions", body | model.says(answer))
                    .json()["choices"][0]
                )
                assert (choice["text"] == answer) == is_valid(answer, schema), (answer, item)
