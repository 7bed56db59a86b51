"""Attempts with one Idempotency-Key share a stream if they mean the same, and only then."""

import json
import random

import pytest
from conftest import cluster_starter
from harness import completion, moehub, wait_until
from saved_streams.test_old_stores import stop_and_replace_stores

COMPLETIONS, CHAT, RESPONSES = "/v1/completions", "/v1/chat/completions", "/v1/responses"
TALK = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 4}
INPUT = {"input": "Hi", "max_output_tokens": 4}
NUMBER = {"type": "integer", "minimum": 1, "maximum": 5}


def object_of(**properties):
    return {"type": "object", "properties": properties, "required": sorted(properties)}


def defined_as(name, schema):
    return {"$defs": {name: schema}, "$ref": f"#/$defs/{name}"}


def requests_with(schema):
    nested = {"type": "json_schema", "json_schema": {"name": "n", "schema": schema}}
    return [
        (COMPLETIONS, {"prompt": "Once", "max_tokens": 4, "n": 2, "response_format": nested}),
        (CHAT, TALK | {"response_format": nested}),
        (RESPONSES, INPUT | {"text": {"format": {"type": "json_schema", "name": "n", "schema": schema}}}),
    ]


def respelt(value, rng, keeps_order=False):
    """With 5.0 for 5, fields in another order, and null for missing ones."""
    if isinstance(value, list):
        return [respelt(item, rng) for item in value]
    if not isinstance(value, dict):
        return float(value) if type(value) is int and rng.random() < 0.5 else value
    fields = [(name, respelt(field, rng, name == "properties")) for name, field in value.items()]
    if "schema" in value and rng.random() < 0.5:
        fields.append(("description", None))
    return dict(fields if keeps_order else rng.sample(fields, len(fields)))


def post(node, path, body, key):
    answer = node.post(path, body, headers={"Idempotency-Key": str(key)})
    answer.text()
    return answer


def id_of(node, path, body, key):
    answer = post(node, path, body, key)
    assert answer.status == 200, answer.text()
    return answer.stream_id


@pytest.fixture(scope="module")
def groups(tmp_path_factory):
    with cluster_starter(tmp_path_factory) as start:
        yield start(groups=2, workers=4, coordinators=1)


def test_every_spelling_of_a_request_joins_one_stream(groups):
    rng = random.Random(1)
    for number in range(10):
        for path, body in requests_with(object_of(a=NUMBER, b={"enum": [1, None]})):
            key = f"{number}{path}"
            spellings = [body, *(respelt(body, rng) for _ in range(4))]
            assert len({id_of(rng.choice(groups.coordinators), path, one, key) for one in spellings}) == 1


@pytest.mark.parametrize(
    ("first", "second"),
    [
        (object_of(a={}), object_of(a={"const": None})),
        (object_of(a={"enum": [{}]}), object_of(a={"enum": [{"b": None}]})),
        (object_of(a=NUMBER, b=NUMBER), object_of(b=NUMBER, a=NUMBER)),
        (object_of(enum=object_of(a=NUMBER, b=NUMBER)), object_of(enum=object_of(b=NUMBER, a=NUMBER))),
        *[
            (defined_as(name, object_of(a=NUMBER, b=NUMBER)), defined_as(name, object_of(b=NUMBER, a=NUMBER)))
            for name in ("properties", "enum", "default")
        ],
    ],
)
def test_another_schema_never_gets_the_first_ones_answer(groups, request, first, second):
    node = groups.coordinators[0]
    for (path, body), (_, other) in zip(requests_with(first), requests_with(second), strict=True):
        key = request.node.name + path
        begun = id_of(node, path, body, key)
        refused = post(node, path, other, key)
        assert refused.status == 409 and refused.json()["error"]["code"] == "idempotency_key_reused"
        assert id_of(node, path, body, key) == begun


def test_the_order_within_an_example_is_only_spelling(groups):
    schemas = [NUMBER | {"examples": [{"properties": dict.fromkeys(names, 1)}]} for names in ("ab", "ba")]
    assert len({id_of(groups.coordinators[0], *requests_with(one)[1], "example") for one in schemas}) == 1


def test_a_list_or_a_reference_joins_whatever_else_would(groups):
    node = groups.coordinators[0]
    item = {"type": "item_reference", "id": node.post(RESPONSES, INPUT).json()["output"][0]["id"]}
    prompts = {"prompt": ["Once", "Twice"], "max_tokens": 4}
    requests = [
        (CHAT, TALK | {"n": 2}),
        (COMPLETIONS, prompts),
        (RESPONSES, INPUT | {"input": [item, *TALK["messages"]]}),
    ]
    for path, body in requests:
        retries = [{}, {"user": "u"}, {"priority": 1}, {"service_tier": "flex"}, {"cache_salt": "s"}]
        assert len({id_of(node, path, body | more, f"alike{path}") for more in retries}) == 1
    assert post(node, CHAT, TALK | {"n": 3}, f"alike{CHAT}").status == 409
    assert (
        post(node, COMPLETIONS, prompts | {"prompt": ["Once", "Thrice"]}, f"alike{COMPLETIONS}").status == 409
    )


def test_a_follow_up_never_joins_one_of_another_source_with_the_same_text(groups):
    node = groups.coordinators[0]
    sources = [node.post(RESPONSES, INPUT | {"seed": 3, "ignore_eos": True}).json() for _ in range(2)]
    inputs = [
        [{"type": "item_reference", "id": one["output"][0]["id"]}, *TALK["messages"]] for one in sources
    ]
    bodies = [INPUT | {"input": items} for items in inputs]
    follow_ups = [id_of(node, RESPONSES, body, f"turn-{i}") for i, body in enumerate(bodies)]
    assert post(node, RESPONSES, bodies[1], "turn-0").status == 409
    assert node.request("DELETE", f"{RESPONSES}/{sources[1]['id']}?follow_ups=erase").status == 200
    assert [node.get(f"{RESPONSES}/{one}").status for one in follow_ups] == [200, 404]


@pytest.fixture
def two_models(start_cluster, tmp_path):
    """The second has a shorter context, and takes the first's name at switch()."""
    folders = [tmp_path / "old", tmp_path / "new"]
    for seed, folder in enumerate(folders):
        moehub("synth", "--preset", "tiny", "--seed", seed, "--out", folder, "--no-weights")
    config = folders[1] / "config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"max_position_embeddings": 2048}))
    # A choice that was never saved waits for its first attempt's claim to lapse.
    settings = ["max_running_streams=1", "reader_grace_s=0", "key_groups=1", "stall_timeout_s=100"]
    cluster = start_cluster(model=folders, coordinators=1, set=settings, rtt_ms=2)
    cluster.folders = folders
    return cluster


def switch(cluster, *options):
    def fingerprints():
        return {node.get("/v1/models/tiny").json()["fingerprint"] for node in cluster.coordinators}

    before = fingerprints()
    moehub("group", "switch", "--config", cluster.dir / "cluster.toml", "--from", 0, "--to", 1, *options)
    wait_until(lambda: not fingerprints() & before, "the switch")


def test_a_retry_joins_although_the_new_model_would_refuse_it(two_models):
    node = two_models.coordinators[0]
    bodies = [completion(1, 3000, 4, model="tiny", **more) for more in ({}, {"stream": True}, {"n": 2})]

    def answers():
        return [post(node, COMPLETIONS, body, f"long-{body.get('n')}").text() for body in bodies]

    before = answers()
    erased = id_of(node, COMPLETIONS, bodies[0], "erased")
    assert node.request("DELETE", f"/v1/streams/{erased}").status == 200
    switch(two_models)
    for step in ("on standby", "without workers"):
        assert answers() == before, step
        assert post(node, COMPLETIONS, bodies[0], "erased").status == 404
        for body in bodies:
            assert post(node, COMPLETIONS, body, "new").json()["error"]["code"] == "context_length_exceeded"
        if step == "on standby":
            moehub("group", "remove", "--config", two_models.dir / "cluster.toml", 0)
            wait_until(lambda: "w0" not in node.states(), "the removal")


def test_all_choices_of_a_retried_list_are_by_the_model_that_began_it(two_models):
    node = two_models.coordinators[0]
    singles = [completion(prompt, max_tokens=60) | {"seed": 5} for prompt in range(20)]
    body = singles[0] | {"prompt": [one["prompt"] for one in singles], "model": "tiny", "stream": False}
    given_up = node.send_only(body, headers={"Idempotency-Key": "list"})
    wait_until(lambda: node.status()["counters"]["tokens"] > 0, "a choice to begin", interval=0.005)
    given_up.close()
    switch(two_models)
    choices = post(node, COMPLETIONS, body, "list").json()["choices"]
    expected = two_models.reference(singles, two_models.folders[0])
    assert [choice["token_ids"] for choice in choices] == [one["token_ids"] for one in expected]


def test_a_body_that_joined_anothers_stream_still_does_after_a_switch(two_models):
    node, body = two_models.coordinators[0], completion(1, max_tokens=4)
    begun = id_of(node, COMPLETIONS, body, "key")
    assert id_of(node, COMPLETIONS, body | {"n": 1}, "key") == begun
    switch(two_models)
    assert id_of(node, COMPLETIONS, body | {"n": 1}, "key") == begun


def test_a_retry_after_a_switch_needs_no_second_slot(start_cluster):
    settings = ["queue_timeout_s=1"]
    cluster = start_cluster("--keys", preset=["tiny", "fernhollow"], coordinators=1, rtt_ms=5, set=settings)
    node = cluster.coordinators[0]
    key = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ann", "--max-streams", 1).stdout.strip()
    wait_until(lambda: node.get("/v1/models", key=key).status == 200, "the key")
    body = INPUT | {"max_output_tokens": 30_000, "ignore_eos": True, "background": True}
    begun = node.post(RESPONSES, body, headers={"Idempotency-Key": "k"}, key=key).json()["id"]
    switch(cluster, "--api-key", cluster.api_key)
    assert node.post(RESPONSES, body, headers={"Idempotency-Key": "k"}, key=key).json().get("id") == begun


@pytest.mark.parametrize("release", ["952662b", "59caa6e", "1864137"])
def test_a_key_that_was_saved_without_its_models_name_is_joined_by_that_name_alone(
    start_cluster, tmp_path, release
):
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new", "--no-weights")
    config = tmp_path / "new/config.json"
    config.write_text(config.read_text().replace('"tiny"', '"other"'))
    cluster = start_cluster(model=tmp_path / "new", workers=2)
    stop_and_replace_stores(cluster, f"{release}-keyed")
    with (cluster.dir / "cluster.toml").open("a") as file:
        file.write(f'[[models]]\npath = "{tmp_path / "new"}"\naliases = ["tiny"]\n')
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    for saved in json.loads((cluster.dir / "requests.json").read_text())[:16]:
        by_old_name, by_new_name = (
            id_of(node, saved["path"], saved["body"] | {"model": name}, saved["key"])
            for name in ("tiny", "other")
        )
        assert by_old_name == saved["id"] != by_new_name
