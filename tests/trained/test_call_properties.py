"""A client runs the call that a family's real template prints, and none that is not whole."""

import asyncio
import contextlib
import json
import random
import re

import agents
import openai
import pytest
from jinja_peer import ENVIRONMENT, real_templates
from langchain_openai import ChatOpenAI
from scripted_models import ScriptedModel
from test_answer_forms import MESSAGES, choice_of, serving

# Or it would send its traces to OpenAI.
agents.set_tracing_disabled(True)

WORDS = ["a", "\n", " ", '"', "\\", "}", "<", "None", "12", "</tool_call>", "</function>"]
WORDS += ["<parameter>x</parameter>\n</function>\n</api>"]
TYPES = {"a": "string", "b": ["string", "null"], "c": "boolean", "d": "object"}
PARAMETERS = {"properties": {name: {"type": kind} for name, kind in TYPES.items()}}
# From where a call begins to where the answer ends.
CALLS = {
    "qwen3": r"(<tool_call>.*)<\|im_end\|>",
    "glm4moe": r"(\n<tool_call>.*)",
    "nemotron_3_nano": r"(<tool_call>.*)<\|im_end\|>",
    "gptoss": r"( to=functions.*)",
}


def random_call(dice):
    def text():
        return "".join(dice.choices(WORDS, k=dice.randrange(5)))

    space = dice.choice(["", "n__"])
    if dice.random() < 0.3:
        return {"name": space + "c", "arguments": {"input": text()}}
    values = {"a": text(), "b": dice.choice([None, text() + "."]), "c": dice.random() < 0.5, "d": {"k": [1]}}
    return {"name": space + "f", "arguments": {key: it for key, it in values.items() if dice.random() < 0.7}}


def printed(family, call):
    """As tokens, of which a last line break is one."""
    turn = {"role": "assistant", "content": "", "tool_calls": [{"type": "function", "function": call}]}
    template = ENVIRONMENT.from_string(real_templates()[family])
    chat = template.render(messages=[*MESSAGES, turn], add_generation_prompt=False)
    said = re.search(CALLS[family], chat, re.DOTALL)[1]
    return [word for word in re.split(r"(<\|\w+\|>|\n\Z)", said) if word]


def tools_with(strict):
    tools = [
        {"type": "function", "name": "f", "parameters": PARAMETERS, "strict": strict},
        {"type": "custom", "name": "c"},
    ]
    return [*tools, {"type": "namespace", "name": "n", "tools": tools}]


def call_in(item):
    assert item["status"] == "completed"
    name = "__".join(filter(None, [item.get("namespace"), item["name"]]))
    is_custom = item["type"] == "custom_tool_call"
    return {
        "name": name,
        "arguments": {"input": item["input"]} if is_custom else json.loads(item["arguments"]),
    }


@pytest.mark.parametrize("family", CALLS)
def test_what_the_template_prints_is_allowed_and_comes_back_unchanged(tmp_path, family):
    dice = random.Random(1)
    calls = [random_call(dice) for _ in range(30)]
    answers = [printed(family, call) for call in calls]
    model = ScriptedModel(tmp_path, family, [word for words in answers for word in words if len(word) > 1])
    formatted = {"text": {"format": {"type": "json_object"}}}
    with serving(model) as cluster:
        for strict, fields in [
            (False, {}),
            (True, {}),
            (False, {"tool_choice": "required"}),
            (True, formatted),
        ]:
            body = {"input": "Hi", "tools": tools_with(strict), "max_output_tokens": 8} | fields
            if family == "nemotron_3_nano":
                body["reasoning_effort"] = "none"
            for call, words in zip(calls, answers, strict=True):
                response = cluster.coordinators[0].post("/v1/responses", body | model.says(*words)).json()
                assert response["status"] == "completed", words
                assert [call_in(item) for item in response["output"]] == [call], words


@pytest.mark.parametrize(
    ("family", "words"),
    [
        ("qwen3", ["<to", "ns of", "{}"]),
        ("gptoss", ["<|channel|>", "commentary", "<|message|>", "final", "{}"]),
    ],
)
def test_a_model_may_give_up_what_begins_like_a_call(tmp_path, family, words):
    model = ScriptedModel(tmp_path, family, words)
    body = {"tools": [{"type": "function", "name": "f"}], "response_format": {"type": "json_object"}}
    body |= model.says(*words) | {"messages": MESSAGES, "max_tokens": 12, "return_token_ids": True}
    with serving(model) as cluster:
        choice = choice_of(cluster, body)
        assert choice["token_ids"] == cluster.expected(body)
    assert model.ids[words[family == "gptoss"]] in choice["token_ids"]
    assert (choice["finish_reason"], choice["message"]["content"]) == ("stop", "{}")


OPENING = '<tool_call>\n{"name": "note", "arguments": '
WHOLE = OPENING + '{"input": "Buy milk"}}\n</tool_call>'
# Each with the most tokens that it may have.
SPOILT = [
    (OPENING + '{"input": "Buy milk"}}, "day": "Monday"}\n</tool_call>', 2),
    (OPENING + '{"input": "Buy milk"}\n</tool_call>', 2),
    (OPENING + '{"input": "Buy milk"}}', 1),
    (OPENING + '{"input": "Buy', 1),
    (OPENING, 2),
]


async def run_by_agents_sdk(url, fields, is_custom, streams):
    ran = []

    async def run_custom(_, text):
        ran.append(text)
        return "done"

    @agents.function_tool(strict_mode=False)
    def note(input: str = "") -> str:
        ran.append(input)
        return "done"

    async with openai.AsyncOpenAI(base_url=url, api_key="none") as client:
        agent = agents.Agent(
            "helper",
            model=agents.OpenAIResponsesModel("granitemoe", client),
            tools=[agents.CustomTool("note", "Saves a note.", run_custom) if is_custom else note],
            model_settings=agents.ModelSettings(extra_body=fields),
        )
        with contextlib.suppress(agents.MaxTurnsExceeded, agents.ModelBehaviorError):
            if streams:
                async for _ in agents.Runner.run_streamed(agent, "Hi", max_turns=1).stream_events():
                    pass
            else:
                await agents.Runner.run(agent, "Hi", max_turns=1)
    return ran


async def run_by_langchain(url, fields, is_custom, streams):
    chat = ChatOpenAI(
        model="granitemoe", base_url=url, api_key="none", use_responses_api=True, extra_body=fields
    )
    chat = chat.bind(tools=[{"type": "custom" if is_custom else "function", "name": "note"}])
    message = chat.invoke("Hi", stream=streams)
    return [next(iter(call["args"].values()), "") for call in message.tool_calls]


@pytest.fixture(scope="module")
def notes(tmp_path_factory):
    model = ScriptedModel(tmp_path_factory.mktemp("notes"), "qwen3", [WHOLE, *(said for said, _ in SPOILT)])
    with serving(model) as cluster:
        yield model, cluster.coordinators[0].url + "/v1"


@pytest.mark.parametrize("streams", [False, True])
@pytest.mark.parametrize("is_custom", [False, True])
@pytest.mark.parametrize("run", [run_by_agents_sdk, run_by_langchain])
def test_no_stock_client_runs_a_call_that_is_not_whole(notes, run, is_custom, streams):
    model, url = notes

    def inputs(said, tokens):
        return asyncio.run(run(url, model.says(said) | {"max_output_tokens": tokens}, is_custom, streams))

    assert inputs(WHOLE, 2) == ["Buy milk"]
    assert [inputs(said, tokens) for said, tokens in SPOILT] == [[]] * len(SPOILT)
