"""docs/operating/several-models.md."""

import json

import openai
import pytest
from conftest import cluster_starter
from harness import completion, moehub, wait_until

NAMES = ["tiny", "fernhollow"]


@pytest.fixture(scope="module")
def two(tmp_path_factory):
    with cluster_starter(tmp_path_factory) as start:
        yield start("--gateway", preset=NAMES, workers=6, spares=1)


def folders_of(cluster):
    models = json.loads((cluster.dir / "nodes.json").read_text())["models"]
    return {model["model_id"]: model["model"] for model in models}


def names_at(node):
    return [model["id"] for model in node.get("/v1/models").json()["data"]]


def append(cluster, text):
    file = cluster.dir / "cluster.toml"
    edited = file.with_suffix(".new")
    edited.write_text(file.read_text() + text)
    edited.replace(file)


def test_every_address_serves_each_model_and_a_key_names_a_request_to_only_one(two):
    for seed, node in enumerate([two.gateway, two.node("c0"), two.node("c3")]):
        assert names_at(node) == NAMES
        for name, folder in folders_of(two).items():
            body = completion(seed, max_tokens=10, model=name)
            for headers in ({}, {"Idempotency-Key": f"{seed}-{name}"}):
                answer = node.stream(body, headers=headers).read()
                assert answer.tokens == two.expected(body, folder)
                assert {chunk["model"] for chunk in answer.chunks} == {name}
            retried = two.node("c1").stream(body, headers=headers).read()
            assert (retried.stream_id, retried.chunks) == (answer.stream_id, answer.chunks)
            (other,) = set(NAMES) - {name}
            assert node.stream(body | {"model": other}, headers=headers).status == 409
            assert f'vllm:generation_tokens_total{{model_name="{name}"}} 0' not in node.get("/metrics").text()


def test_the_first_model_is_the_default_and_an_unknown_name_is_told_the_others(two):
    assert two.gateway.stream(completion(1, model=None)).read().tokens == two.expected(completion(1))
    refused = two.gateway.stream(completion(1, model="other"))
    assert refused.status == 404 and "tiny or fernhollow" in refused.json()["error"]["message"]


def test_a_follow_up_may_ask_another_model(two):
    client = openai.OpenAI(base_url=f"{two.gateway.url}/v1", api_key="none", max_retries=0)
    settings = {"max_output_tokens": 16, "temperature": 0}
    first = client.responses.create(model="tiny", input="one", **settings)
    second = client.responses.create(
        model="fernhollow", input="two", previous_response_id=first.id, **settings
    )
    turns = [("user", "one"), ("assistant", first.output_text), ("user", "two")]
    whole = [{"role": role, "content": content} for role, content in turns]
    assert second.model == "fernhollow"
    assert (
        second.output_text == client.responses.create(model="fernhollow", input=whole, **settings).output_text
    )


def test_the_tools_know_each_groups_model(two):
    folder = folders_of(two)["fernhollow"]
    assert "fernhollow" in moehub("plan", "--config", two.dir / "cluster.toml", "--group", 1).stdout
    assert "fernhollow" in moehub("status", "--dir", two.dir).stdout
    load = ["--users", 2, "--seconds", 1, "--prompt-tokens", 10, "--max-tokens", 10, "--check", 1]
    moehub("bench", "--url", two.gateway.url, "--model", folder, *load)


def test_aliases_come_with_an_edit_and_last_through_a_restart(start_cluster, tmp_path):
    folders = [tmp_path / "first", tmp_path / "second"]
    for seed, folder in enumerate(folders):
        moehub("synth", "--preset", "tiny", "--seed", seed, "--out", folder)
    cluster = start_cluster("--gateway", model=folders, coordinators=1)
    assert names_at(cluster.gateway) == ["tiny", "second"]
    append(cluster, f'[[models]]\npath = "{folders[1]}"\naliases = ["org/chat"]\n')
    wait_until(lambda: "org/chat" in names_at(cluster.gateway), "the alias")
    answer = cluster.gateway.stream(completion(1, model="org/chat")).read()
    assert answer.tokens == cluster.expected(completion(1), folders[1])

    cluster.stop()
    cluster.start()
    assert cluster.gateway.get("/v1/models/org/chat").json()["root"] == "tiny"
    assert cluster.gateway.resume(answer.stream_id).read().chunks == answer.chunks

    append(cluster, f'[[models]]\npath = "{tmp_path / "missing"}"\n')
    append(cluster, f'[[models]]\npath = "{folders[0]}"\naliases = ["late"]\n')
    wait_until(lambda: "missing" in str(cluster.node("c0").status()["pending_changes"]), "the complaint")
    assert cluster.node("c0").stream(completion(1, model="org/chat")).read().tokens == answer.tokens
    (tmp_path / "missing").symlink_to(folders[0])
    for node in (cluster.gateway, cluster.node("c0")):
        wait_until(lambda node=node: "late" in names_at(node), "the edit that had to wait")


def test_keys_of_both_models_keep_their_answers_when_one_takes_the_others_name(
    start_cluster,
):
    cluster = start_cluster("--gateway", preset=NAMES, coordinators=1)

    def answers():
        return [send(name, f"{name}-{number}").read().chunks for name in NAMES for number in range(8)]

    def send(name, key):
        body = completion(1, max_tokens=5, model=name)
        return cluster.gateway.stream(body, headers={"Idempotency-Key": key})

    before = answers()
    assert all(before)
    moehub("group", "switch", "--config", cluster.dir / "cluster.toml", "--from", 0, "--to", 1)
    wait_until(lambda: cluster.gateway.get("/v1/models/tiny").json()["root"] == "fernhollow", "the alias")
    assert answers() == before


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        (["--preset", "tiny"], "tiny is given twice"),
        (["--preset", "fernhollow", "--groups", 1], "--groups 2"),
    ],
)
def test_up_refuses_models_that_it_cannot_share_out(tmp_path, options, complaint):
    done = moehub("up", "--dir", tmp_path, "--port", 0, "--preset", "tiny", *options, check=False)
    assert done.returncode == 1 and complaint in done.stderr
