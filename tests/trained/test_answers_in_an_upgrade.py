"""An answer keeps its tokens, text and events, whichever release begins, computes or reads it."""

import json

import conftest
import pytest
from availability.test_groups_in_an_upgrade import upgrade
from availability.test_rolling_upgrade import REBUILDS, install
from harness import MOEHUB, Cluster, wait_until
from scripted_models import ScriptedModel

pytestmark = REBUILDS
last_program = conftest.last_program

URL = {"type": "string", "format": "uri", "maxLength": 40}
ITEMS = [URL, URL, {"type": "string", "maxLength": 30}, {"type": "number", "minimum": 0}]
SCHEMA = {"type": "array", "prefixItems": ITEMS * 3, "minItems": 12, "items": False}
TOOLS = [{"type": "function", "name": "f"}]
BRACE_TOO_FEW = '<tool_call>{"name": "f", "arguments": {"a": 1}</tool_call>'


def constrained(seed):
    form = {"type": "json_schema", "schema": SCHEMA}
    return {"prompt": "a", "seed": seed, "max_tokens": 600, "return_token_ids": True, "response_format": form}


def test_constrained_streams_keep_their_tokens_at_either_release(tmp_path, last_program):
    key = {"Idempotency-Key": "a"}
    with Cluster(tmp_path, program=last_program, rtt_ms=5) as cluster:
        first, second, _ = cluster.coordinators
        expected = first.stream(constrained(1)).read().tokens
        begun = first.post("/v1/completions", constrained(1) | {"stream": True}, headers=key).read(5)
        upgrade(cluster, [first])
        again = first.post("/v1/completions", constrained(1) | {"stream": True}, headers=key)
        assert (again.stream_id, cluster.finish(again)) == (begun.stream_id, expected)

        begun = first.stream(constrained(2)).read(5)
        first.kill()
        assert cluster.finish(begun) == cluster.expected(constrained(2))


def test_a_malformed_call_is_read_as_it_began_or_not_at_all(tmp_path, last_program):
    model = ScriptedModel(tmp_path, "qwen3", [BRACE_TOO_FEW], program=last_program)
    body = {"input": "Hi", "tools": TOOLS} | model.says(BRACE_TOO_FEW)

    def events_at(node, response):
        lines = node.get(f"/v1/responses/{response['id']}?stream=true").text().splitlines()
        events = [json.loads(line[6:]) for line in lines if line.startswith("data: {")]
        assert events
        return [[it.get(name) for name in ("sequence_number", "type", "delta", "item")] for it in events]

    with Cluster(tmp_path, "--gateway", program=last_program, model=model.path, workers=2) as cluster:
        node, _, old = cluster.coordinators
        earlier = cluster.gateway.post("/v1/responses", body).json()
        upgrade(cluster, cluster.workers + cluster.coordinators[:2])
        meanwhile = old.post("/v1/responses", body).json()
        for response in (earlier, meanwhile):
            assert response["output"][0]["arguments"] == '{"a": 1}'
            assert events_at(node, response) == events_at(cluster.gateway, response)
        later = node.post("/v1/responses", body).json()
        assert later["output"][0]["arguments"] == '{"a": 1}]'
        for reader in (old, cluster.gateway):
            assert reader.get(f"/v1/responses/{later['id']}").status == 503
        upgrade(cluster, [old])
        install(cluster.gateway, MOEHUB)
        wait_until(cluster.gateway.healthy)
        assert events_at(cluster.gateway, later) == events_at(node, later)


def test_a_format_beside_tools_is_drawn_as_it_began(tmp_path, last_program):
    model = ScriptedModel(tmp_path, "qwen3", ["<to", "ns of", "{}"], program=last_program)
    body = {"messages": [{"role": "user", "content": "Hi"}], "tools": TOOLS, "max_tokens": 8}
    body |= model.says("<to", "ns of", "{}") | {"response_format": {"type": "json_object"}}

    def answer_at(node, **headers):
        answer = node.post("/v1/chat/completions", body | {"return_token_ids": True}, headers=headers).json()
        return answer["choices"][0]["token_ids"]

    key = {"Idempotency-Key": "a"}
    with Cluster(tmp_path, program=last_program, model=model.path, workers=2) as cluster:
        first, _, last = cluster.coordinators
        released = answer_at(last, **key)
        expected = cluster.expected(body)
        assert model.ids["{}"] in set(expected) - set(released)
        upgrade(cluster, [first])
        assert answer_at(first) == expected
        assert answer_at(first, **key) == answer_at(last) == released


@pytest.mark.parametrize("last_node", [0, 1])
def test_a_developers_message_goes_with_its_question_at_either_release(tmp_path, last_program, last_node):
    model = ScriptedModel(tmp_path, "qwen3", ["Yes."], context=2048, program=last_program)
    body = model.says("Yes.") | {"truncation": "auto", "max_tokens": 16}
    short, long = ({"role": "user", "content": text} for text in ("Hi", "a" * 1200))
    rule = {"role": "developer", "content": "A passing rule."}
    with Cluster(tmp_path, program=last_program, model=model.path, workers=2) as cluster:
        upgrade(cluster, cluster.coordinators[:1])
        for number, turns in [(0, [long]), (0, [rule, long]), (1, [short]), (last_node, [long])]:
            node = cluster.coordinators[number]
            body["previous_response_id"] = node.post("/v1/responses", body | {"input": turns}).json()["id"]
        listed = node.get(f"/v1/responses/{body['previous_response_id']}/input_items").json()["data"]
    assert [item["role"] for item in listed] == ["user", "assistant", "user"]
