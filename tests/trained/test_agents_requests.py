"""What an agent such as Codex CLI sends is served, with the families' real templates."""

from scripted_models import ScriptedModel
from test_answer_forms import MESSAGES, serving


def test_gpt_oss_is_shown_a_later_system_message_with_the_first(tmp_path):
    rules = [{"role": "developer", "content": text} for text in ("Only read.", "Now write.")]
    joined = {"role": "system", "content": "Only read.\n\nNow write."}
    turns = [*MESSAGES, {"role": "assistant", "content": "Yes?"}]
    with serving(ScriptedModel(tmp_path, "gptoss")) as cluster:
        later, at_once = (
            cluster.coordinators[0].post("/tokenize", {"messages": messages}).json()["tokens"]
            for messages in ([rules[0], *turns, rules[1], *MESSAGES], [joined, *turns, *MESSAGES])
        )
    assert later == at_once


def test_a_response_that_may_reason_has_room_for_a_long_answer(tmp_path):
    model = ScriptedModel(tmp_path, "glm4moe", ["Yes."], context=40000)
    body = {"input": "Hi"} | model.says("Yes.")
    with serving(model) as cluster:
        limits = [
            cluster.coordinators[0].post("/v1/responses", body | more).json()["max_output_tokens"]
            for more in ({}, {"top_logprobs": 20}, {"max_output_tokens": 5})
        ]
    assert limits == [32768, 4096, 5]


def test_a_template_that_names_the_highest_effort_can_be_told_it(tmp_path):
    template = "{{ 'Most' if reasoning_effort == 'max' else 'Less' }}{{ messages[0].content }}<think>"
    with serving(ScriptedModel(tmp_path, "glm4moe", template=template)) as cluster:
        node = cluster.coordinators[0]
        tokens = node.post("/tokenize", {"messages": MESSAGES, "reasoning_effort": "max"}).json()
        assert node.post("/detokenize", tokens).json()["prompt"] == "MostHi<think>"
