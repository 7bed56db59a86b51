"""What of a chat reaches its template, and what truncation leaves, on a model with a short context."""

import time
import uuid

import pytest
from harness import Cluster, moehub
from random_checkpoints import write_checkpoint

CONTEXT = 256
TEMPLATE = (
    "{% if dated %}{{ strftime_now('%Y') }};{% endif %}"
    "{% for m in messages %}{{ m.role }}"
    "{% if m.name and not (loop.first and m.role == 'system') %}({{ m.name }}){% endif %}:"
    "{% if m.reasoning_content %}[{{ m.reasoning_content }}]{% endif %}{{ m.content }};{% endfor %}"
    "{% if add_generation_prompt %}assistant:{% endif %}"
    "{% if enable_thinking is false %}[]{% endif %}{{ controls | tojson if controls }}"
)


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    folder = tmp_path_factory.mktemp("chat")
    checkpoint = write_checkpoint(folder / "checkpoint", "granitemoe", max_position_embeddings=CONTEXT)
    (checkpoint / "chat_template.jinja").write_text(TEMPLATE)
    moehub("import", checkpoint, "--out", folder / "model")
    with Cluster(folder, model=folder / "model", workers=2, coordinators=1) as cluster:
        yield cluster.coordinators[0]


def user(content, **details):
    return {"role": "user", "content": content} | details


def prompt_of(node, body, **options):
    asked = body | {"max_tokens": 1, "return_token_ids": True}
    tokens = node.post("/v1/chat/completions", asked, **options).json()["prompt_token_ids"]
    return node.post("/detokenize", {"tokens": tokens}).json()["prompt"]


def counted(node, body):
    return node.post("/v1/responses", body | {"max_output_tokens": 1}).json()["usage"]["input_tokens"]


@pytest.mark.parametrize("name", ["reasoning_content", "reasoning", "thinking"])
def test_a_name_and_reasoning_reach_the_template(node, name):
    messages = [user("hi", name="ana"), {"role": "assistant", "content": "yo", name: "hm"}]
    prompt = "user(ana):hi;assistant:[hm]yo;assistant:"
    assert prompt_of(node, {"messages": messages}) == prompt
    assert counted(node, {"input": messages}) == len(prompt)


def test_a_follow_up_keeps_a_turns_details(node):
    asked = {"input": [user("hi", name="ana")], "max_output_tokens": 1, "logit_bias": {256: 100}}
    follow_up = {"input": "x", "previous_response_id": node.post("/v1/responses", asked).json()["id"]}
    assert counted(node, follow_up) == len("user(ana):hi;assistant:;user:x;assistant:")


@pytest.mark.parametrize(("effort", "end"), [("none", "[]"), ("medium", "")])
def test_a_reasoning_effort_is_applied_by_either_name_in_both_apis(node, effort, end):
    for fields in ({"reasoning_effort": effort}, {"reasoning": {"effort": effort}}):
        assert prompt_of(node, {"messages": [user("hi")]} | fields) == "user:hi;assistant:" + end
        assert counted(node, {"input": "hi"} | fields) == len("user:hi;assistant:" + end)


def test_controls_reach_the_template_in_their_order(node):
    controls = {"controls": {"length": "short", "citations": True}}
    for fields in (controls, {"chat_template_kwargs": controls}):
        prompt = prompt_of(node, {"messages": [user("hi")]} | fields)
        assert prompt == 'user:hi;assistant:{"length": "short", "citations": true}'


def test_a_last_message_can_be_continued(node):
    messages = [user("One"), user("The three are ", role="assistant")]
    closed = {"messages": messages, "add_generation_prompt": False}
    assert prompt_of(node, closed) == "user:One;assistant:The three are ;"
    assert prompt_of(node, closed | {"continue_final_message": True}) == "user:One;assistant:The three are "
    assert counted(node, {"input": messages, "continue_final_message": True}) == 33


def test_the_overflow_error_has_its_code_in_the_message(node):
    refused = node.post("/v1/chat/completions", {"messages": [user("a" * CONTEXT)]}).json()["error"]
    assert "context_length_exceeded" in refused["message"]


@pytest.mark.parametrize(
    ("route", "fields", "named"),
    [
        (
            "chat/completions",
            {"messages": [user("hi", function_call={"name": "f"})]},
            "messages[0].function_call",
        ),
        (
            "chat/completions",
            {"chat_template_kwargs": {"add_generation_prompt": False}},
            "add_generation_prompt",
        ),
        ("chat/completions", {"chat_template_kwargs": {"eos_token": "x"}}, "eos_token"),
        ("chat/completions", {"regex": "a+"}, "regex"),
        ("chat/completions", {"min_new_tokens": 5}, "min_new_tokens"),
        ("chat/completions", {"reasoning_effort": "high"}, "reasoning_effort"),
        ("chat/completions", {"reasoning": {"effort": "low"}}, "reasoning.effort"),
        ("chat/completions", {"enable_thinking": False}, "enable_thinking"),
        ("chat/completions", {"thinking_token_budget": 5}, "thinking_token_budget"),
        (
            "chat/completions",
            {"reasoning_effort": "none", "chat_template_kwargs": {"enable_thinking": True}},
            "reasoning_effort",
        ),
        ("chat/completions", {"messages": [user("", reasoning="a", reasoning_content="b")]}, "reasoning"),
        ("chat/completions", {"messages": [user("a", role="assistant", prefix=True)]}, "prefix"),
        ("chat/completions", {"documents": [{"text": "a"}]}, "documents"),
        ("chat/completions", {"instructions": "Be brief."}, "instructions"),
        ("chat/completions", {"stop_sequences": ["a"]}, "stop_sequences"),
        ("chat/completions", {"vllm_xargs": {"a": 1}}, "vllm_xargs"),
        ("chat/completions", {"cache_salt": ""}, "cache_salt"),
        ("responses", {"input": "hi", "reasoning_effort": "high"}, "reasoning_effort"),
        ("responses", {"input": "hi", "chat_template": "x"}, "chat_template"),
        ("responses", {"input": "hi", "previous_input_messages": [user("a")]}, "previous_input_messages"),
    ],
)
def test_what_would_be_dropped_is_refused_by_name(node, route, fields, named):
    refused = node.post(f"/v1/{route}", {"messages": [user("hi")], "max_tokens": 1} | fields)
    assert refused.status == 400 and refused.json()["error"]["param"].endswith(named)


def truncated(node, turns, **fields):
    response = node.post("/v1/responses", {"input": turns, "truncation": "auto", "seed": 1} | fields).json()
    return response["usage"]["input_tokens"], response["max_output_tokens"]


@pytest.mark.parametrize("turns", [9, 30], ids=["nearly full", "over"])
def test_truncation_leaves_room_for_an_answer_and_drops_no_more(node, turns):
    # Each turn is 26 tokens, and the start of the answer 10.
    assert truncated(node, [user("a" * 20)] * turns) == (4 * 26 + 10, CONTEXT - 4 * 26 - 10)
    assert truncated(node, [user("a" * 20)] * turns, max_output_tokens=5) == (9 * 26 + 10, 5)


def test_truncation_keeps_a_last_turn_that_leaves_less_room(node):
    assert truncated(node, [user("a" * 20), user("b" * 200)]) == (216, CONTEXT - 216)


def test_a_template_gets_the_date_whatever_the_kind_of_key(node):
    body = {"messages": [user("hi")], "chat_template_kwargs": {"dated": True}}
    prompt = prompt_of(node, body, headers={"Idempotency-Key": str(uuid.uuid4())})
    assert prompt.startswith(time.strftime("%Y", time.gmtime()))
