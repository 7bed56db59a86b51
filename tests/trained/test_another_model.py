"""Saved streams after a change to a model that has other end tokens or another vocabulary."""

import json

from harness import Cluster, moehub, wait_until
from random_checkpoints import byte_tokenizer, write_checkpoint

END, END_OF_TURN, LETTER = 256, 257, 70


def imported(folder, name, end_tokens, tokenizer=None):
    checkpoint = write_checkpoint(folder / f"{name}-checkpoint", "granitemoe", eos_token_id=end_tokens)
    (checkpoint / "tokenizer.json").write_text(json.dumps(tokenizer or byte_tokenizer()))
    moehub("import", checkpoint, "--out", folder / name, "--name", name)
    return folder / name


def change_model(cluster, model):
    config = cluster.dir / "cluster.toml"
    for node in cluster.nodes:
        node.kill()
    config.write_text(config.read_text().replace(json.dumps(str(cluster.model)), json.dumps(str(model))))
    cluster.model = model
    for node in cluster.nodes:
        node.restart()
    cluster.wait_calm()
    wait_until(cluster.gateway.healthy, "the gateway")


def favouring(*tokens):
    bias = {str(token): 100 for token in (*range(64, 70), *tokens)}
    return {
        "prompt": "Hi",
        "seed": 1,
        "temperature": 2,
        "max_tokens": 60,
        "frequency_penalty": 2,
        "logit_bias": bias,
    }


def test_finished_streams_read_the_same_everywhere_or_are_refused(tmp_path):
    with Cluster(tmp_path, "--gateway", model=imported(tmp_path, "old", [END]), workers=2) as cluster:
        fronts = [cluster.coordinators[0], cluster.gateway]
        bodies = [favouring(END_OF_TURN, LETTER), favouring(END)]
        streams = [fronts[0].stream(body | {"return_token_ids": True}).read() for body in bodies]
        assert {END_OF_TURN, LETTER} <= set(streams[0].tokens[:-1]) and streams[1].tokens[-1] == END

        for name, end_tokens in {"more": [END, END_OF_TURN, LETTER], "another": [END_OF_TURN]}.items():
            change_model(cluster, imported(tmp_path, name, end_tokens))
            for front in fronts:
                for stream in streams:
                    assert front.resume(stream.stream_id).read().chunks == stream.chunks

        swapped = byte_tokenizer()
        vocabulary = swapped["model"]["vocab"]
        vocabulary["a"], vocabulary["b"] = vocabulary["b"], vocabulary["a"]
        change_model(cluster, imported(tmp_path, "other", [END], swapped))
        for front in fronts:
            assert front.resume(streams[0].stream_id).json()["error"]["code"] == "wrong_model"


def test_a_finished_stream_outlasts_a_plain_added_token_becoming_an_end_token(tmp_path):
    tokenizer = byte_tokenizer()
    next(token for token in tokenizer["added_tokens"] if token["id"] == END_OF_TURN)["special"] = False
    with Cluster(
        tmp_path, "--gateway", model=imported(tmp_path, "old", [END], tokenizer), workers=2
    ) as cluster:
        stream = cluster.gateway.stream(favouring(LETTER)).read()
        bodies = [favouring(END_OF_TURN), favouring() | {"prompt": [END_OF_TURN], "echo": True}]
        with_that_token = [cluster.gateway.stream(body).read() for body in bodies]
        change_model(cluster, imported(tmp_path, "new", [END, END_OF_TURN], tokenizer))
        assert cluster.gateway.resume(stream.stream_id).read().chunks == stream.chunks
        for one in with_that_token:
            resumed = cluster.gateway.resume(one.stream_id)
            error = resumed.read().error if resumed.status == 200 else resumed.json()["error"]
            assert error["code"] == "wrong_model" and resumed.chunks == one.chunks[: len(resumed.chunks)]


def test_an_unfinished_stream_gives_its_saved_tokens_and_then_an_error(tmp_path):
    options = {"model": imported(tmp_path, "old", [END]), "workers": 2, "rtt_ms": 10}
    with Cluster(tmp_path, "--gateway", **options) as cluster:
        stream = cluster.gateway.stream(favouring() | {"max_tokens": 4000, "ignore_eos": True}).read(5)
        change_model(cluster, imported(tmp_path, "new", [END]))
        for front in (cluster.gateway, *cluster.coordinators):
            saved = front.resume(stream.stream_id).read()
            assert saved.chunks[:5] == stream.chunks and saved.error["code"] == "wrong_model"
