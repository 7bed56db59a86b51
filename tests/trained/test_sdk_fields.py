"""Each field of the OpenAI SDK's requests is obeyed, refused by name, or cannot change an answer."""

import pytest
from harness import Cluster
from openai.types import completion_create_params, responses, shared_params
from openai.types.chat import completion_create_params as chat_create_params
from openai.types.responses import response_create_params
from scripted_models import ScriptedModel

TYPES = {
    "": [
        completion_create_params.CompletionCreateParamsBase,
        chat_create_params.CompletionCreateParamsBase,
        response_create_params.ResponseCreateParamsBase,
    ],
    "reasoning.": [shared_params.Reasoning],
    "text.": [responses.ResponseTextConfigParam],
    "prompt_cache_options.": [response_create_params.PromptCacheOptions],
    "tools[0].": [responses.FunctionToolParam, shared_params.FunctionDefinition],
    "input[0].": [responses.ResponseFunctionToolCallParam],
}
OBEYED = """background echo frequency_penalty include input instructions logit_bias logprobs
max_completion_tokens max_output_tokens max_tokens messages metadata model n parallel_tool_calls
presence_penalty previous_response_id reasoning reasoning.effort reasoning_effort response_format seed
service_tier stop store stream_options temperature text text.format tool_choice tools top_p truncation
tools[0].description tools[0].name tools[0].parameters tools[0].strict tools[0].type input[0].arguments
input[0].call_id input[0].name input[0].namespace input[0].type"""
HARMLESS = """access_programs background_options image max_tool_calls prediction prompt_cache_key
prompt_cache_options prompt_cache_options.comparison_response_id prompt_cache_options.mode
prompt_cache_options.ttl prompt_cache_retention reasoning.generate_summary reasoning.summary safety_identifier
storage_routing user tools[0].async tools[0].output_schema input[0].async input[0].caller input[0].id
input[0].status"""
TOOL = {"type": "function", "name": "f"}
CALL = {"name": "f", "arguments": "{"}
REFUSED_IN_RESPONSES = {
    "best_of": {"best_of": 2},
    "context_management": {"context_management": [{"type": "compaction"}]},
    "conversation": {"conversation": "a"},
    "function_call": {"function_call": {"name": "f"}},
    "functions": {"functions": [{"name": "f"}]},
    "moderation": {"moderation": {"model": "a"}},
    "prompt": {"prompt": {"id": "a"}},
    "prompt_cache_options.prewarm": {"prompt_cache_options": {"prewarm": True}},
    "reasoning.context": {"reasoning": {"context": "all_turns"}},
    "reasoning.experimental": {"reasoning": {"experimental": {"persistent": {"deadline": "24h"}}}},
    "reasoning.mode": {"reasoning": {"mode": "pro"}},
    "suffix": {"suffix": "a"},
    "text.verbosity": {"text": {"verbosity": "low"}},
    "tools[0].allowed_callers": {"tools": [TOOL | {"allowed_callers": ["programmatic"]}]},
    "tools[0].defer_loading": {"tools": [TOOL | {"defer_loading": True}]},
    "top_logprobs": {"logprobs": 1, "top_logprobs": 2},
    "verbosity": {"verbosity": "low"},
}
REFUSED_IN_CHATS = {
    "audio": {"audio": {"voice": "a"}},
    "continue_final_message": {
        "continue_final_message": True,
        "messages": [{"role": "assistant", "content": "So", "tool_calls": [{"function": CALL}]}],
    },
    "modalities": {"modalities": ["audio"]},
    "web_search_options": {"web_search_options": {}},
}


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fields")
    with Cluster(folder, model=ScriptedModel(folder, "qwen3").path, workers=2, coordinators=1) as cluster:
        yield cluster.coordinators[0]


def test_every_field_is_accounted_for():
    fields = {
        place + name for place, kinds in TYPES.items() for kind in kinds for name in kind.__annotations__
    }
    assert not fields - {*OBEYED.split(), *HARMLESS.split(), *REFUSED_IN_RESPONSES, *REFUSED_IN_CHATS}


@pytest.mark.parametrize("name", REFUSED_IN_RESPONSES | REFUSED_IN_CHATS)
def test_what_is_not_obeyed_is_refused_by_name(node, name):
    route = "/v1/chat/completions" if name in REFUSED_IN_CHATS else "/v1/responses"
    body = {"input": "Hi", "messages": [{"role": "user", "content": "Hi"}], "max_tokens": 1}
    refused = node.post(route, body | (REFUSED_IN_RESPONSES | REFUSED_IN_CHATS)[name])
    assert refused.status == 400 and refused.json()["error"]["param"] == name


def test_neutral_values_are_taken(node):
    neutral = {
        "reasoning": {"context": "auto", "mode": "standard"},
        "prompt_cache_options": {"prewarm": False},
        "tools": [TOOL | {"allowed_callers": ["direct"], "defer_loading": False}],
    }
    assert node.post("/v1/responses", {"input": "Hi", "max_tokens": 1} | neutral).status == 200
