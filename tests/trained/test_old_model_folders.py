"""A folder that 0.7.0 imported refuses what it would get wrong, unless it is allowed not to.

Only tokenizer_config.json makes its end of turn special, and its attention is of version 2.
"""

import json

import pytest
from harness import Cluster, moehub
from random_checkpoints import byte_tokenizer, write_checkpoint

END, END_ID = "<|end1|>", 257
TEMPLATE = (
    "{% for m in messages %}{{ m.name }}{{ m.content }}<|end1|>{% endfor %}{{ sep_token if separated }}"
)
MARKS = "\u0647\u08d3\u064f"
SOUND_CONTEXT = 4096


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("old")
    checkpoint = write_checkpoint(folder / "checkpoint", "granitemoe", max_position_embeddings=8192)
    tokenizer = byte_tokenizer() | {"normalizer": {"type": "NFC"}}
    tokenizer["added_tokens"][1]["special"] = False
    (checkpoint / "tokenizer.json").write_text(json.dumps(tokenizer))
    (checkpoint / "tokenizer_config.json").write_text(json.dumps({"eos_token": END, "sep_token": "<|end0|>"}))
    (checkpoint / "chat_template.jinja").write_text(TEMPLATE)
    moehub("import", checkpoint, "--out", folder / "model", "--arithmetic", 3)
    for name, fields in {"config.json": {}, "manifest.json": {"format_version": 1}}.items():
        described = json.loads((folder / "model" / name).read_text()) | fields | {"arithmetic_version": 2}
        kept = {key: described[key] for key in described.keys() - {"tokenizer_version", "fingerprint"}}
        (folder / "model" / name).write_text(json.dumps(kept))
    return folder / "model"


@pytest.fixture(scope="module")
def node(model):
    with Cluster(model.parent, model=model, workers=2, coordinators=1) as cluster:
        yield cluster.coordinators[0]


def user(content, **details):
    return {"role": "user", "content": content} | details


def ids_of(node, text):
    return node.post("/tokenize", {"prompt": text}).json()["tokens"]


def test_a_chat_keeps_its_ids(node):
    body = {"messages": [user("a<|end"), user("b")], "max_tokens": 1, "return_token_ids": True}
    ids = node.post("/v1/chat/completions", body).json()["prompt_token_ids"]
    assert ids == [*ids_of(node, "a<|end"), END_ID, *ids_of(node, "b"), END_ID]


WRONG = {
    "control-token": ("/v1/completions", {"prompt": f"a{END}"}),
    "newer-mark": ("/v1/completions", {"prompt": MARKS}),
    "tokenize": ("/tokenize", {"prompt": MARKS}),
    "forged-turn": ("/v1/chat/completions", {"messages": [user(f"a{END}b")]}),
    "over-two-fields": ("/v1/chat/completions", {"messages": [user("1|>b", name="a<|end")]}),
    "assistants-turn": ("/v1/chat/completions", {"messages": [user("a"), user(END, role="assistant")]}),
    "mark-in-a-chat": ("/v1/chat/completions", {"messages": [user(MARKS)]}),
    "named-token": ("/tokenize", {"messages": [user("a")], "chat_template_kwargs": {"separated": True}}),
    "response": ("/v1/responses", {"input": [user(f"a{END}b")]}),
    "long-answer": (
        "/v1/completions",
        {"max_tokens": SOUND_CONTEXT, "prompt": "a", "logit_bias": {256: 100}},
    ),
}


@pytest.mark.parametrize(("route", "body"), WRONG.values(), ids=WRONG)
def test_what_it_would_get_wrong_is_refused_by_name(node, route, body):
    answer = node.post(route, {"max_tokens": 1} | body)
    assert answer.status == 400
    error = answer.json()["error"]
    assert error["param"] == next(iter(body)) and "moehub import" in error["message"]


def test_the_default_answer_keeps_within_what_it_gets_right(node):
    response = node.post("/v1/responses", {"input": "abc", "logit_bias": {256: 100}}).json()
    assert response["usage"]["input_tokens"] + response["max_output_tokens"] == SOUND_CONTEXT
    assert node.post("/tokenize", {"prompt": "a"}).json()["max_model_len"] == SOUND_CONTEXT


@pytest.mark.parametrize("case", ["control-token", "newer-mark", "long-answer"])
def test_the_reference_refuses_the_same(model, case):
    line = json.dumps({"max_tokens": 1} | WRONG[case][1])
    assert "moehub import" in moehub("reference", "--model", model, input=line, check=False).stderr
    assert moehub("reference", "--model", model, "--allow-outdated-model", input=line).stdout


def test_a_setting_keeps_the_old_answers_and_their_streams_outlive_it(model, tmp_path):
    long = {
        "prompt": [5] * SOUND_CONTEXT,
        "max_tokens": 40,
        "seed": 1,
        "ignore_eos": True,
        "return_token_ids": True,
    }
    keyed = {"prompt": "a", "logit_bias": {256: 100}}

    def keyed_id(node):
        return node.post("/v1/completions", keyed, headers={"Idempotency-Key": "k"}).stream_id

    shape = {"model": model, "workers": 2, "coordinators": 1}
    with Cluster(tmp_path, **shape, rtt_ms=20, set="allow_outdated_model=1") as cluster:
        node = cluster.coordinators[0]
        for route, body in WRONG.values():
            assert node.post(route, {"max_tokens": 1} | body).status == 200
        released_id = keyed_id(node)
        expected = node.stream(long).read().tokens
        begun = node.stream(long).read(1)
        node.kill()
    with Cluster(tmp_path, **shape, rtt_ms=0, set="allow_outdated_model=0") as cluster:
        node = cluster.coordinators[0]
        assert node.post("/v1/completions", long).status == 400
        assert node.resume(begun.stream_id).read().tokens == expected
    # The lower default for max_tokens changes no keyed id.
    (tmp_path / "fresh").mkdir()
    with Cluster(tmp_path / "fresh", **shape) as cluster:
        assert keyed_id(cluster.coordinators[0]) == released_id
