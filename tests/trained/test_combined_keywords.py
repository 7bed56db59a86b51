"""A schema's keywords hold together."""

import itertools
import json
import re

import pytest
from harness import Cluster
from scripted_models import ScriptedModel

# The last of each lacks the format.
SAMPLES = {
    "date": ["2027-02-28", "2028-02-29", "2027-13-01"],
    "ipv4": ["20.0.2.1", "192.0.2.28", "20.0.2.256"],
    "email": ["2@b.example", "a-1@c.test", "2@@b.example"],
    "uri": ["https://a.example/2", "urn:a-1", "2 b"],
    "hostname": ["2.example", "a-1.test", "2-.example"],
}
TEXTS = [json.dumps(text) for texts in SAMPLES.values() for text in texts]
LONG_URLS = [json.dumps("https://a.example/2/".ljust(length, "b")) for length in (300, 301)]
NO_URL = '"https://a.example/2/b c"'
TEXTS += [*LONG_URLS, NO_URL]
CITY = '{"city": "Oslo"}'
CALL = ["<tool_call>", '{"name": "a", "arguments": ', CITY]
# As libraries write them beside the format.
EMAIL = r"^[A-Za-z0-9_'+\-.]*[A-Za-z0-9_+-]@([A-Za-z0-9][A-Za-z0-9\-]*\.)+[A-Za-z]{2,}$"


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    return ScriptedModel(tmp_path_factory.mktemp("model"), "qwen3", [*TEXTS, *CALL, f"[{CITY}]", '"12:30"'])


@pytest.fixture(scope="module")
def node(model):
    with Cluster(model.path.parent, model=model.path, workers=2, coordinators=1) as cluster:
        yield cluster.coordinators[0]


@pytest.fixture
def allows(node, model):
    def allows(schema, text):
        body = {"prompt": "a", "max_tokens": 1, "response_format": {"type": "json_schema", "schema": schema}}
        answer = node.post("/v1/completions", body | model.says(text))
        assert answer.status == 200, (schema, answer.text())
        return answer.json()["choices"][0]["text"] == text

    return allows


def test_a_format_and_a_pattern_both_hold(allows):
    for name, pattern in itertools.product(SAMPLES, ["2", "^(20|h)", r"\d$|e$", r"^[^9]*$"]):
        beside = {"format": name, "pattern": pattern}
        around = {"format": name, "anyOf": [{"pattern": pattern, "maxLength": 300}]}
        for schema, text in itertools.product([beside, around], SAMPLES[name]):
            is_valid = text != SAMPLES[name][-1] and bool(re.search(pattern, text))
            assert allows(schema, json.dumps(text)) == is_valid, (schema, text)


@pytest.mark.parametrize("name", ["time", "unknown"])
def test_a_pattern_stands_in_for_a_format_that_is_unknown_or_contradicts_it(allows, name):
    schema = {"format": name, "pattern": r"^\d\d:\d\d$"}
    assert allows(schema, '"12:30"') and not allows(schema, '"2 b"')


def test_so_it_does_for_a_format_that_is_too_long(allows):
    schema = {"format": "time", "pattern": r"\d\d:\d\d"}
    allowed = [allows(schema | {"maxLength": longest}, '"12:30"') for longest in (5, 8, len("12:30:00Z"))]
    assert allowed == [True, True, False]


@pytest.mark.parametrize(
    ("name", "pattern", "longest"),
    [("email", EMAIL, 254), ("uri", "^https://", 2083), ("hostname", r"\.example$", 253)],
)
def test_usual_pairs_fit(allows, name, pattern, longest):
    assert allows({"format": name, "pattern": pattern, "maxLength": longest}, json.dumps(SAMPLES[name][0]))


@pytest.mark.parametrize("pattern", ["^https?://.+", r"^https://a\.example/[^/]+/[^/]+$"])
def test_a_long_url_has_its_format_its_pattern_and_its_length(allows, pattern):
    for longest in (300, 500, 2048):
        schema = {"format": "uri", "pattern": pattern, "maxLength": longest}
        texts = [*LONG_URLS, NO_URL, '"urn:a-1"']
        assert [allows(schema, text) for text in texts] == [True, longest > 300, False, False]


@pytest.mark.parametrize(
    ("name", "pattern", "longest", "count"),
    [
        ("uri", "https?://.*", 255, 1),
        ("email", r".+@.+\..+", 254, 1),
        ("email", r"^\S+@\S+\.\S+$", 254, 2),
        ("uri", r"\.pdf$", 2083, 1),
        ("uri", "https?://.*", 254, 2),
    ],
)
def test_loose_patterns_fit_beside_a_format(allows, name, pattern, longest, count):
    field = {"type": "string", "format": name, "pattern": pattern, "maxLength": longest}
    assert allows({"properties": {"city": {"type": "string"}} | dict.fromkeys("abcd"[:count], field)}, CITY)


def test_an_object_that_names_no_properties_may_have_any(allows):
    schema = {"type": "object", "properties": {}}
    assert allows(schema, CITY) and allows({"items": schema}, f"[{CITY}]")
    assert not allows(schema | {"additionalProperties": False}, CITY)


@pytest.mark.parametrize(("parameters", "allowed"), [({"properties": {}}, False), ({"type": "object"}, True)])
def test_but_a_tool_that_names_no_parameters_gets_none(node, model, parameters, allowed):
    tool = {"type": "function", "name": "a", "strict": True, "parameters": parameters}
    body = {"input": "Hi", "tools": [tool], "tool_choice": "required", "max_tokens": 3} | model.says(*CALL)
    assert ("Oslo" in node.post("/v1/responses", body).text()) == allowed
