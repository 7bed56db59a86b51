"""One conversation gives one prompt, in whatever form it is sent, with each family's real template."""

import json
import random

import pytest
from harness import Cluster
from jinja_peer import ENVIRONMENT, real_templates
from scripted_models import CONTROLS, ScriptedModel

TOOLS = [{"type": "function", "name": name} for name in ("stock", "price", "age")]
PLAN = "<think>Look first.</think>"
QUOTE = "Close it with </think> and go on."
LONG_PLAN = f"<think>{'Hm. ' * 200_000}</think>"
CALL = {"qwen3": '<tool_call>{"name": "stock"}</tool_call>', "glm4moe": "<tool_call>stock</tool_call>"}
WORDS = ["Yes.", "een.", " green.", "rst.</think>", PLAN, QUOTE, LONG_PLAN, *CALL.values()]
with_think_tags = pytest.mark.parametrize("model", CALL, indirect=True)


@pytest.fixture(scope="module", params=CONTROLS)
def model(request, tmp_path_factory):
    return ScriptedModel(tmp_path_factory.mktemp(request.param), request.param, WORDS, context=4096)


@pytest.fixture(scope="module")
def node(model):
    with Cluster(model.path.parent, model=model.path, workers=2, coordinators=1) as cluster:
        yield cluster.coordinators[0]


@pytest.fixture
def respond(node, model):
    def respond(*words, **fields):
        response = node.post("/v1/responses", {"tools": TOOLS} | model.says(*words) | fields).json()
        assert not response["error"], response
        return response

    return respond


@pytest.fixture
def prompt_of(node, model, respond):
    """A response does not show its prompt, so this is its length and the scores of what follows."""

    def prompt_of(**fields):
        if "input" in fields:
            response = respond("Yes.", top_logprobs=20, max_tokens=1, **fields)
            return response["usage"]["input_tokens"], response["output"][0]["content"][0]["logprobs"][0]
        body = {"tools": TOOLS, "top_logprobs": 20} | model.says("Yes.") | fields
        chat = node.post("/v1/chat/completions", body).json()
        return chat["usage"]["prompt_tokens"], chat["choices"][0]["logprobs"]["content"][0]

    return prompt_of


def said(role, content="Hi", **more):
    return {"role": role, "content": content} | more


def calling(*names):
    calls = [{"id": name, "function": {"name": name, "arguments": "{}"}} for name in names]
    return said("assistant", None, tool_calls=calls)


def result(name, content="7"):
    return said("tool", content, tool_call_id=name)


def items_of(messages):
    items = []
    for message in messages:
        if message["role"] == "tool":
            items.append(
                {
                    "type": "function_call_output",
                    "call_id": message["tool_call_id"],
                    "output": message["content"],
                }
            )
        elif calls := message.get("tool_calls"):
            items += [{"type": "function_call", "call_id": call["id"]} | call["function"] for call in calls]
        else:
            items.append(message)
    return items


def test_results_in_any_order_and_form_give_one_prompt(node, respond, prompt_of):
    dice = random.Random(1)
    for _ in range(4):
        ordered, shuffled, swapped = ([said("user")] for _ in range(3))
        for _ in range(dice.randint(1, 2)):
            names = dice.sample([tool["name"] for tool in TOOLS], dice.randint(2, 3))
            facts = [str(number) for number in dice.sample(range(1000), len(names))]
            results, turn = list(map(result, names, facts)), dice.randrange(1, len(names))
            ordered += [calling(*names), *results]
            shuffled += [calling(*names), *results[turn:], *results[:turn]]
            swapped += [calling(*names), *map(result, names, facts[turn:] + facts[:turn])]
        expected = prompt_of(messages=ordered)
        assert prompt_of(messages=swapped) != expected
        assert prompt_of(messages=shuffled) == expected
        assert prompt_of(input=items_of(shuffled)) == expected
        saved = respond("Yes.", input=items_of(shuffled))["id"]
        listed = node.get(f"/v1/responses/{saved}/input_items?order=asc").json()["data"]
        assert prompt_of(input=[{"id": item["id"]} for item in listed]) == expected
        assert prompt_of(previous_response_id=saved, input="Hi") == prompt_of(
            messages=[*ordered, said("assistant", "Yes."), said("user")]
        )


@pytest.mark.parametrize("answered", [["price"], ["stock", "age"], ["stock", "stock"]])
def test_a_result_that_would_be_taken_for_another_calls_is_refused(node, answered):
    messages = [said("user"), calling("stock", "price"), *map(result, answered)]
    chat = node.post("/v1/chat/completions", {"messages": messages, "max_tokens": 1})
    assert (
        chat.status == 400 and chat.json()["error"]["param"] == f"messages[{len(messages) - 1}].tool_call_id"
    )
    response = node.post("/v1/responses", {"input": items_of(messages)}).json()
    assert response["error"]["param"] == f"input[{len(messages)}].call_id"


def text_of(node, *messages, **fields):
    tokens = node.post("/tokenize", {"messages": messages} | fields).json()["tokens"]
    return node.post("/detokenize", {"tokens": tokens}).json()["prompt"]


@with_think_tags
def test_an_answer_that_quotes_the_closing_tag_is_kept_whole(node, respond, prompt_of):
    messages = [said("user"), said("assistant", QUOTE), said("user")]
    assert QUOTE in text_of(node, *messages)
    assert "Look" not in text_of(node, said("user"), said("assistant", PLAN + "Yes."), said("user"))
    first = respond(QUOTE, input="Hi")
    assert prompt_of(previous_response_id=first["id"], input="Hi") == prompt_of(messages=messages)


def test_a_continued_message_is_one_turn_in_a_follow_up(respond, prompt_of):
    first = respond(
        "een.", input=[said("user"), said("assistant", "It is gr")], continue_final_message=True, tools=[]
    )
    whole = [said("user"), said("assistant", "It is green."), said("user")]
    assert prompt_of(previous_response_id=first["id"], input="Hi") == prompt_of(messages=whole)


@with_think_tags
def test_a_continued_message_that_mentions_the_opening_tag_goes_on_as_text(node, respond, prompt_of):
    first = respond(
        "een.", input=[said("user"), said("assistant", "A <think> is gr")], continue_final_message=True
    )
    assert first["output"][0]["type"] == "message"
    whole = [said("user"), said("assistant", "A <think> is green."), said("user")]
    assert prompt_of(previous_response_id=first["id"], input="Hi") == prompt_of(messages=whole)
    assert QUOTE in text_of(node, said("user"), said("assistant", PLAN + QUOTE), said("user"))


@pytest.mark.parametrize("model", ["glm4moe"], indirect=True)
def test_a_space_that_the_template_trimmed_is_not_doubled(respond, prompt_of):
    first = respond(" green.", input=[said("user"), said("assistant", "It is ")], continue_final_message=True)
    whole = [said("user"), said("assistant", "It is green."), said("user")]
    assert prompt_of(previous_response_id=first["id"], input="Hi") == prompt_of(messages=whole)


def test_so_it_is_with_a_synthetic_model(tmp_path):
    with Cluster(tmp_path, workers=2, coordinators=1) as cluster:
        node = cluster.coordinators[0]
        begun = {"input": [said("user"), said("assistant", "It is")], "continue_final_message": True}
        first = node.post("/v1/responses", begun | {"max_tokens": 3, "seed": 1}).json()
        text = "It is" + first["output"][0]["content"][0]["text"]
        forms = [
            {"previous_response_id": first["id"], "input": "Hi"},
            {"input": [said("user"), said("assistant", text), said("user")]},
        ]
        chained, resent = (node.post("/v1/responses/input_tokens", form).json() for form in forms)
        assert chained["input_tokens"] == resent["input_tokens"]


def result_for(response):
    return items_of([result(response["output"][-1]["call_id"])])


@with_think_tags
def test_continued_reasoning_is_one_item_in_a_follow_up(model, respond, prompt_of):
    begun = [said("user"), said("assistant", "<think>\nLook fi")]
    continued = respond("rst.</think>", CALL[model.family], input=begun, continue_final_message=True)
    whole = respond(PLAN, CALL[model.family], input="Hi")
    prompts = [
        prompt_of(previous_response_id=each["id"], input=result_for(each)) for each in (continued, whole)
    ]
    assert prompts[0] == prompts[1]


@with_think_tags
def test_reasoning_that_is_sent_by_its_id_is_looked_up(node, model, respond, prompt_of):
    def by_id(response):
        reasoning, call = response["output"]
        return [said("user"), reasoning | {"content": []}, call, *result_for(response)]

    first = respond(PLAN, CALL[model.family], input="Hi")
    assert prompt_of(input=by_id(first)) == prompt_of(
        previous_response_id=first["id"], input=result_for(first)
    )
    unstored = by_id(respond(PLAN, CALL[model.family], input="Hi", store=False))
    assert node.post("/v1/responses", {"input": unstored}).json()["error"]["param"] == "input[1].id"
    assert prompt_of(input=[*unstored, said("user")]) == prompt_of(input=[*by_id(first), said("user")])


@pytest.mark.parametrize("model", ["glm4moe"], indirect=True)
def test_text_parts_are_joined_as_the_template_joins_them(node, prompt_of):
    parts = [{"type": "text", "text": text} for text in ("A-", "17")]
    messages = [said(role, parts) for role in ("system", "user", "assistant", "user")]
    assert ENVIRONMENT.from_string(real_templates()["glm4moe"]).render(messages=messages).count("A-17") == 4
    assert text_of(node, *messages).count("A-17") == 4
    assert prompt_of(input=messages) == prompt_of(messages=messages)


@pytest.mark.parametrize("arguments", ['{"a": "pears\n"}', '{"a": NaN, "b": "pears"}', '{"a": "pears'])
def test_arguments_that_are_not_json_stay_in_the_history(node, arguments):
    call = calling("stock")
    call["tool_calls"][0]["function"]["arguments"] = arguments
    assert "pears" in text_of(node, said("user"), call, result("stock"))


def tool_with(parameter):
    return [TOOLS[0] | {"parameters": {"type": "object", "properties": {"days": parameter}}}]


def test_a_parameter_with_options_may_have_any_default(node):
    for default in (30, None, True, [1]):
        for options in ({"enum": [7]}, {"oneOf": [{"type": "integer"}]}):
            text = text_of(node, said("user"), tools=tool_with(options | {"default": default}))
            assert f"default: {json.dumps(default)}" in text.replace('"', "")
    inner = {"type": "object", "required": True, "properties": {"pears": {}}}
    assert "pears" in text_of(node, said("user"), tools=tool_with(inner))


def test_a_document_is_in_the_prompt_or_refused(tmp_path):
    model = ScriptedModel(
        tmp_path, "qwen3", template="Read:{% for it in documents or [] %}{{ it.text }}{% endfor %}"
    )
    with Cluster(tmp_path, model=model.path, workers=2, coordinators=1) as cluster:
        node = cluster.coordinators[0]
        assert "4711" in text_of(node, said("user"), documents=[{"text": "4711"}])
        for documents in (["4711"], [{"text": "a"}, {"content": "4711"}], {"text": "4711"}):
            refused = node.post("/tokenize", {"messages": [said("user")], "documents": documents})
            assert refused.status == 400 and refused.json()["error"]["param"] == "documents"


@pytest.mark.parametrize("model", ["gptoss"], indirect=True)
def test_a_template_that_fails_on_a_tool_blames_the_tools(node):
    refused = node.post("/tokenize", {"messages": [said("user")], "tools": tool_with({"description": 7})})
    assert refused.json()["error"]["param"] == "tools"


def test_truncation_drops_the_oldest_rounds_of_an_agents_loop(prompt_of):
    head = [said("system", "Be brief."), said("user")]
    rounds = [turn for letter in "abcde" for turn in (calling("stock"), result("stock", letter * 1200))]
    asked = {"tools": []}
    kept = prompt_of(input=items_of(head + rounds), truncation="auto", **asked)
    assert kept in [
        prompt_of(input=items_of(head + rounds[-turns:]), **asked)
        for turns in (4, 6)
        if 600 * turns < kept[0]
    ]


@pytest.mark.parametrize("model", ["gptoss"], indirect=True)
def test_truncation_gets_past_the_templates_limit_of_steps(node):
    body = {"input": items_of([said("user"), *[calling("stock"), result("stock")] * 3000])}
    assert "too many steps" in node.post("/v1/responses/input_tokens", body).json()["error"]["message"]
    assert node.post("/v1/responses/input_tokens", body | {"truncation": "auto"}).status == 200


@pytest.mark.parametrize("model", ["qwen3"], indirect=True)
@pytest.mark.parametrize(("truncation", "turns"), [("disabled", 5), ("auto", 19)])
def test_reasoning_that_the_template_drops_does_not_end_a_chain(respond, truncation, turns):
    previous = None
    for _ in range(turns):
        previous = respond(
            LONG_PLAN, "Yes.", input="Hi", tools=[], previous_response_id=previous, truncation=truncation
        )["id"]


@with_think_tags
def test_truncation_keeps_the_developers_message_of_the_current_turn(prompt_of):
    head = [said("user"), said("developer", "Never delete files.")]
    rounds = [turn for letter in "abc" for turn in (calling("stock"), result("stock", letter * 2500))]
    kept = prompt_of(input=items_of(head + rounds), truncation="auto", tools=[])
    assert kept == prompt_of(input=items_of(head + rounds[-2:]), tools=[])


def assert_truncated_turns_return(node, **fields):
    def respond(**body):
        return node.post("/v1/responses", fields | body).json()

    def count(**body):
        return node.post("/v1/responses/input_tokens", body).json()["input_tokens"]

    context = node.post("/tokenize", {"prompt": "a"}).json()["max_model_len"]
    turns = [said("system", "Be brief."), said("user", "My name is Ann. " * 60), said("assistant")]
    new, previous = [*turns], None
    for question in ("One", "Two"):
        room = context - count(input=[turns[0], said("user", question)])
        response = respond(
            input=[*new, said("user", question)],
            previous_response_id=previous,
            truncation="auto",
            max_tokens=room,
        )
        assert response["usage"]["input_tokens"] == context - room
        turns += [said("user", question), said("assistant", response["output"][0]["content"][0]["text"])]
        new, previous = [], response["id"]
    last = respond(input="Hi", previous_response_id=previous, max_tokens=1)
    listed = node.get(f"/v1/responses/{last['id']}/input_items?order=asc").json()["data"]
    assert [said(item["role"], item["content"][0]["text"]) for item in listed] == [*turns, said("user")]
    assert last["usage"]["input_tokens"] == count(input=[*turns, said("user")])
    assert last["usage"]["input_tokens"] == count(input="Hi", previous_response_id=previous, max_tokens=1)


def test_truncated_turns_return_without_truncation_too(node, model):
    assert_truncated_turns_return(node, **model.says("Yes."))


def test_so_do_a_synthetic_models(tmp_path):
    with Cluster(tmp_path, workers=2, coordinators=1) as cluster:
        assert_truncated_turns_return(cluster.coordinators[0], stop=list("aeiou"), seed=1)


def test_a_short_follow_up_of_a_truncated_response_needs_no_truncation(node, respond):
    context = node.post("/tokenize", {"prompt": "a"}).json()["max_model_len"]
    turns = [said("user", "a" * context), said("assistant"), said("user")]
    truncated = respond("Yes.", input=turns, tools=[], truncation="auto")["id"]
    answer = node.post("/v1/responses", {"input": "Hi", "previous_response_id": truncated, "max_tokens": 1})
    assert answer.status == 200, answer.text()


def test_a_truncated_chain_gives_the_prompts_of_its_whole_conversation(node, model, respond):
    def texts_in(response):
        listed = node.get(f"/v1/responses/{response['id']}/input_items?limit=100").json()["data"]
        return response["usage"]["input_tokens"], [item["content"][0]["text"] for item in listed]

    dice = random.Random(1)
    turns, new, previous = [], [said("system", "Be brief.")], None
    for number in range(25):
        if number > 0:
            new.append(said("developer", f"Rule {number}."))
        new.append(said("user", f"{number} " + "a" * dice.randint(1, 700)))
        asked = {"tools": [], "truncation": "auto", "max_tokens": dice.choice([5, 1000, 2000, 3000])}
        chained = respond("Yes.", input=new, previous_response_id=previous, **asked)
        assert texts_in(chained) == texts_in(respond("Yes.", input=turns + new, **asked))
        assert (f"Rule {number}." in texts_in(chained)[1]) == (number > 0)
        turns, new, previous = [*turns, *new, said("assistant", "Yes.")], [], chained["id"]


@with_think_tags
def test_a_response_that_keeps_megabytes_hands_on_its_truncated_turns(respond):
    turns = [said("user", "a" * 2500), said("assistant"), said("user")]
    last = respond(LONG_PLAN, "Yes.", input=turns, tools=[], truncation="auto", max_tokens=3000)
    for _ in range(6):
        last = respond(
            LONG_PLAN, "Yes.", input="Hi", tools=[], previous_response_id=last["id"], max_tokens=3000
        )
        assert last["usage"]["input_tokens"] < 2500
    last = respond("Yes.", input="Hi", tools=[], previous_response_id=last["id"], max_tokens=5)
    assert last["usage"]["input_tokens"] > 2500


def test_turns_that_have_returned_give_way_again(respond):
    turns = [said("user", "a" * 2500), said("assistant"), said("user")]
    last = respond("Yes.", input=turns, tools=[], truncation="auto", max_tokens=3000)
    for text, has_them in [("Hi", True), ("b" * 2000, False)]:
        last = respond("Yes.", input=text, tools=[], previous_response_id=last["id"], max_tokens=5)
        assert (last["usage"]["input_tokens"] > 2500) == has_them


@with_think_tags
def test_truncated_rounds_do_not_displace_their_exchange(node, respond):
    rounds = [turn for letter in "abc" for turn in (calling("stock"), result("stock", letter * 1000))]
    asked = {"tools": [], "truncation": "auto", "max_tokens": 2000}
    first = respond("Yes.", input=items_of([said("user", "My name is Ann."), *rounds]), **asked)
    second = respond("Yes.", input="Hi", previous_response_id=first["id"], **asked)
    listed = node.get(f"/v1/responses/{second['id']}/input_items").text()
    assert ["Ann" in listed, "b" * 1000 in listed, "c" * 1000 in listed] == [True, False, True]


def test_a_follow_up_with_room_has_the_turns_that_were_truncated(node, model):
    context = node.post("/tokenize", {"prompt": "a"}).json()["max_model_len"]
    turns = [said("user", "My name is Ann."), said("assistant"), said("user")]
    body = model.says("Yes.") | {"truncation": "auto"}
    alone = node.post("/v1/responses/input_tokens", {"input": turns[2:]}).json()["input_tokens"]
    first = node.post("/v1/responses", body | {"input": turns, "max_tokens": context - alone}).json()
    chained = {"input": "Hi", "previous_response_id": first["id"], "max_tokens": 1}
    second = node.post("/v1/responses", body | chained).json()
    assert "Ann" in node.get(f"/v1/responses/{second['id']}/input_items").text()


def test_an_empty_message_that_goes_on_stays_the_assistants(tmp_path):
    with Cluster(tmp_path, workers=2, coordinators=1) as cluster:
        node = cluster.coordinators[0]
        begun = {"input": [said("user"), said("assistant", "")], "continue_final_message": True}
        first = node.post("/v1/responses", begun | {"max_tokens": 3, "seed": 1}).json()
        chained = {"previous_response_id": first["id"], "input": "Hi", "max_tokens": 1}
        second = node.post("/v1/responses", chained).json()
        listed = node.get(f"/v1/responses/{second['id']}/input_items").json()["data"]
        answer = first["output"][0]["content"][0]["text"]
        assert [item["content"][0]["text"] for item in listed] == ["Hi", answer, "Hi"]


def test_listed_items_give_the_prompt_of_the_messages_that_were_sent(node, respond, prompt_of):
    dice = random.Random(1)
    for _ in range(12):
        messages = [said("user")]
        for text in dice.sample(["", "Looking.", "Again."], 2):
            messages += [said("assistant", "Wait.")] * (bool(text) and dice.random() < 0.3)
            names = dice.sample(["stock", "price"], dice.randint(1, 2))
            reasoning = dice.choice([{}, {"reasoning": "Hm."}])
            messages += [calling(*names) | {"content": text} | reasoning, *map(result, names)]
        saved = respond("Yes.", input=messages)["id"]
        listed = node.get(f"/v1/responses/{saved}/input_items?order=asc").json()["data"]
        for form in (listed, [{"id": item["id"]} for item in listed], messages):
            assert prompt_of(input=form) == prompt_of(messages=messages)


def test_a_template_variable_that_is_null_is_absent(node):
    nulls = dict.fromkeys(["enable_thinking", "reasoning_effort", "model_identity", "documents"])
    assert text_of(node, said("user"), chat_template_kwargs=nulls) == text_of(node, said("user"))


@pytest.mark.parametrize("model", ["qwen3"], indirect=True)
def test_strict_also_counts_beside_the_function(node):
    tool = {"type": "function", "strict": True, "function": {"name": "a", "parameters": {"not": {}}}}
    refused = node.post(
        "/v1/chat/completions", {"messages": [said("user")], "tools": [tool], "max_tokens": 1}
    )
    assert refused.status == 400 and refused.json()["error"]["param"] == "tools[0].function.parameters"


def test_a_result_without_a_name_leaves_a_named_result_its_call(node):
    calls = [
        {"type": "function", "function": {"name": name, "arguments": "{}"}} for name in ("stock", "price")
    ]
    head = [said("user"), {"role": "assistant", "tool_calls": calls}]
    stock, price = said("tool", "STOCK") | {"name": "stock"}, said("tool", "PRICE")
    assert text_of(node, *head, price, stock) == text_of(node, *head, stock, price)
