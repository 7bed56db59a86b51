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


def test_a_name_and_reasoning_reach_the_template(node):
    messages = [user("hi", name="ana"), {"role": "assistant", "content": "yo", "reasoning_content": "hm"}]
    assert prompt_of(node, {"messages": messages}) == "user(ana):hi;assistant:[hm]yo;assistant:"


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
        ("responses", {"input": [user("hi", name="ana")]}, "input[0].name"),
        (
            "responses",
            {"instructions": "i", "input": [user("s", role="system", name="a"), user("hi")]},
            "input[0].name",
        ),
    ],
)
def test_what_would_be_dropped_is_refused_by_name(node, route, fields, named):
    refused = node.post(f"/v1/{route}", {"messages": [user("hi")], "max_tokens": 1} | fields)
    assert refused.status == 400 and refused.json()["error"]["param"].endswith(named)


def test_a_response_takes_a_detail_that_changes_nothing(node):
    body = {"input": [user("hi", name="")], "max_output_tokens": 1}
    assert node.post("/v1/responses", body).status == 200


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


@pytest.mark.xfail(reason="attempts that race must make one prompt, and such a key has no time", strict=True)
def test_a_template_gets_the_date_whatever_the_kind_of_key(node):
    body = {"messages": [user("hi")], "chat_template_kwargs": {"dated": True}}
    prompt = prompt_of(node, body, headers={"Idempotency-Key": str(uuid.uuid4())})
    assert prompt.startswith(time.strftime("%Y", time.gmtime()))
