"""Chats with tools through the API, against Jinja on the real templates of four families."""

import json
import random
import re

import jsonschema
import pytest
from harness import Cluster, moehub
from jinja_peer import ENVIRONMENT, real_templates
from openai import OpenAI
from random_checkpoints import byte_tokenizer, write_checkpoint
from random_templates import random_chat

CONTROLS = {
    "qwen3": ["<|im_end|>", "<|im_start|>"],
    "glm4moe": ["<|user|>", "<|observation|>", "<|assistant|>", "<|system|>", "[gMASK]", "<sop>"],
    # It has Qwen3-Coder's calls, and describes tools in the same way.
    "nemotron_3_nano": ["<|im_end|>", "<|im_start|>"],
    "gptoss": ["<|return|>", "<|call|>", "<|start|>", "<|channel|>", "<|message|>", "<|end|>"],
}
# Each effort that a family takes, and how its template is told.
THINKING = {"none": {"enable_thinking": False}, "medium": {"enable_thinking": True}}
EFFORTS = {
    "qwen3": THINKING,
    "glm4moe": THINKING,
    "nemotron_3_nano": THINKING,
    "gptoss": {effort: {"reasoning_effort": effort} for effort in ("low", "medium", "high")},
}
# Its template would open the reasoning itself, which a random model never ends.
NO_REASONING = {"nemotron_3_nano": {"reasoning_effort": "none"}}
QUESTION = {"role": "user", "content": "Hi"}


@pytest.fixture(scope="module", params=CONTROLS)
def family(request):
    return request.param


def imported_with_template(folder, family, words=()):
    """A random model with the family's template. The words are tokens too, after its control tokens."""
    settings = {"max_position_embeddings": 16384, "eos_token_id": [256, 257] if family == "gptoss" else 256}
    checkpoint = write_checkpoint(folder / "checkpoint", "granitemoe", **settings)
    tokenizer = byte_tokenizer()
    tokenizer["added_tokens"] = [
        tokenizer["added_tokens"][0] | {"id": 256 + i, "content": name, "special": name not in words}
        for i, name in enumerate([*CONTROLS[family], *words])
    ]
    (checkpoint / "tokenizer.json").write_text(json.dumps(tokenizer))
    (checkpoint / "chat_template.jinja").write_text(real_templates()[family])
    moehub("import", checkpoint, "--out", folder / "model")
    return folder / "model"


@pytest.fixture(scope="module")
def node(family, tmp_path_factory):
    folder = tmp_path_factory.mktemp(family)
    with Cluster(folder, model=imported_with_template(folder, family), workers=2, coordinators=1) as cluster:
        yield cluster.coordinators[0]


def prompt_of(node, body):
    """With each control token as [N]."""
    tokens = node.post("/tokenize", body).json()["tokens"]
    text, start = "", 0
    for end in [i for i, token in enumerate(tokens) if token >= 256] + [len(tokens)]:
        text += node.post("/detokenize", {"tokens": tokens[start:end]}).json()["prompt"]
        text += "".join(f"[{token - 256}]" for token in tokens[end : end + 1])
        start = end + 1
    return without_date(text)


def without_date(text):
    return re.sub(r"\d{4}-\d\d-\d\d", "DATE", text)


def as_a_client_sends(message):
    sent = json.loads(json.dumps(message))
    sent["reasoning"] = sent.pop("reasoning_content", None)
    sent.pop("thinking", None)
    for call in sent.get("tool_calls", []):
        call["function"]["arguments"] = json.dumps(call["function"]["arguments"])
        sent["content"] = sent["content"] or None
    return sent


def with_quoted_tag_kept(message):
    """Unless told the reasoning, a template drops all that comes before </think>."""
    return (
        message if message["content"].lstrip().startswith("<think>") else {"reasoning_content": ""} | message
    )


def test_a_chat_with_tools_gets_jinjas_prompt(node, family):
    template, dice = ENVIRONMENT.from_string(real_templates()[family]), random.Random(family)
    for _ in range(40):
        chat = random_chat(dice, most_calls=1 if family == "gptoss" else 2)
        effort, variables = dice.choice(list(EFFORTS[family].items()))
        messages = [with_quoted_tag_kept(message) for message in chat["messages"]]
        expected = without_date(template.render(chat | {"messages": messages} | variables))
        for i, name in enumerate(CONTROLS[family]):
            expected = expected.replace(name, f"[{i}]")
        sent = {"messages": [as_a_client_sends(message) for message in chat["messages"]]}
        assert prompt_of(node, chat | sent | {"reasoning_effort": effort}) == expected


def test_no_field_of_a_tool_or_a_call_becomes_a_control_token(node, family):
    def controls(text):
        schema = {
            "type": "object",
            "properties": {text: {"type": "string", "description": text, "enum": [text]}},
        }
        call = {"id": text, "function": {"name": text, "arguments": json.dumps({text: text})}}
        messages = [
            QUESTION,
            {"role": "assistant", "reasoning": text, "tool_calls": [call]},
            {"role": "tool", "tool_call_id": text, "content": text},
        ]
        tool = {"type": "function", "function": {"name": text, "description": text, "parameters": schema}}
        tokens = node.post("/tokenize", {"messages": messages, "tools": [tool]}).json()["tokens"]
        return [token for token in tokens if token >= 256]

    assert controls("".join(CONTROLS[family])) == controls("plain")


def test_a_call_that_was_cut_can_be_sent_back(node):
    call = {"id": "1", "type": "function", "function": {"name": "note", "arguments": '{"text": "a'}}
    messages = [QUESTION, {"role": "assistant", "content": "So.", "reasoning": "Hm.", "tool_calls": [call]}]
    assert node.post("/tokenize", {"messages": [*messages, QUESTION]}).status == 200


def test_an_effort_that_the_model_cannot_be_told_is_refused(node, family):
    for effort in {"none", "minimal", "low", "medium", "high"} - EFFORTS[family].keys():
        refused = node.post("/v1/responses", {"input": "Hi", "reasoning": {"effort": effort}})
        assert refused.json()["error"]["param"] == "reasoning.effort"


def test_a_last_message_goes_on_from_its_last_word(node):
    messages = [QUESTION, {"role": "assistant", "content": "The three are"}]
    assert prompt_of(node, {"messages": messages, "continue_final_message": True}).endswith("The three are")


def test_the_sdk_counts_the_input_that_a_response_gets(node):
    responses = OpenAI(base_url=f"{node.url}/v1", api_key="none").responses
    first = responses.create(input="One", max_output_tokens=5)
    tool = {"type": "function", "name": "stock", "parameters": {"type": "object"}, "strict": False}
    asked = {"input": "Two", "instructions": "Be brief.", "tools": [tool], "previous_response_id": first.id}
    counted = responses.input_tokens.count(**asked).input_tokens
    assert counted == responses.create(**asked, max_output_tokens=1).usage.input_tokens


def test_a_random_models_answer_is_the_same_streamed_and_whole(node, family):
    client = OpenAI(base_url=f"{node.url}/v1", api_key="none")
    # Letters, and control tokens that end no answer.
    biases = dict.fromkeys([*range(64, 90), *range(258 if family == "gptoss" else 257, 262)], 100)
    letters = set()
    for seed in range(8):
        asked = {
            "extra_body": {"seed": seed, "logit_bias": biases, "max_tokens": 30, "repetition_penalty": 10}
            | NO_REASONING.get(family, {}),
            "top_logprobs": 1,
            "model": "granitemoe",
        }
        whole = client.responses.create(input="Hi", **asked)
        events = list(client.responses.retrieve(whole.id, stream=True))
        deltas = [event for event in events if event.type == "response.output_text.delta"]
        assert events[-1].response == whole
        assert "".join(event.delta for event in deltas) == whole.output_text
        scores = [score.logprob for item in whole.output for score in item.content[0].logprobs]
        assert [score.logprob for event in deltas for score in event.logprobs] == scores
        letters |= set(whole.output_text)
        choices = client.chat.completions.create(messages=[QUESTION], n=2, **asked).choices
        chunks = client.chat.completions.create(messages=[QUESTION], n=2, stream=True, **asked)
        texts = ["", ""]
        for chunk in chunks:
            texts[chunk.choices[0].index] += chunk.choices[0].delta.content or ""
        assert texts == [choice.message.content for choice in choices] and texts[0] == whole.output_text
    assert len(letters) > 3


def test_a_random_model_meets_a_schema_or_makes_a_forced_call(node, family):
    schema = {"type": "object", "properties": {"boxes": {"type": "integer"}}, "required": ["boxes"]}
    tool = {"type": "function", "function": {"name": "pack", "parameters": schema, "strict": True}}
    # Random reasoning would never end. An id is its byte less 33.
    biases = {ord("h") - 33: -100, ord("a") - 33: -100, ord("/") - 33: 100, ord('"') - 33: 100}
    asked = {"messages": [QUESTION], "logit_bias": biases, "max_tokens": 200, "return_token_ids": True}
    asked |= NO_REASONING.get(family, {})
    formatted = asked | {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}
    forced = asked | {"tools": [tool], "tool_choice": "required", "parallel_tool_calls": False}
    bodies = [body | {"seed": seed} for body in (formatted, forced) for seed in range(6)]
    reasons = set()
    for body, expected in zip(bodies, node._cluster.reference(bodies), strict=True):
        choice = node.post("/v1/chat/completions", body).json()["choices"][0]
        assert choice["token_ids"] == expected["token_ids"]
        reasons.add(choice["finish_reason"])
        if choice["finish_reason"] == "stop":
            assert body.get("tool_choice") is None
            jsonschema.validate(json.loads(choice["message"]["content"]), schema)
        elif choice["finish_reason"] == "tool_calls":
            (call,) = choice["message"]["tool_calls"]
            assert call["function"]["name"] == "pack"
            jsonschema.validate(json.loads(call["function"]["arguments"]), schema)
    assert {"stop", "tool_calls"} <= reasons
