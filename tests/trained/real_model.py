"""Short tests on Granite. They download 2.7 GB, so only `make test-real-model` runs them."""

import json
import re
import shutil
import subprocess

import pytest
from harness import PATIENCE, REPOSITORY, Cluster, moehub
from huggingface_hub import snapshot_download

CHECKPOINT = "ibm-granite/granite-3.1-1b-a400m-instruct"
# "List the eight planets in order." as a user's turn, from Hugging Face's tokenizer.
PROMPT = [49152, 496, 49153, 720, 322, 39929, 7548, 5231, 328, 2532, 32, 0, 203, 49152, 17594, 49153]

TEXT = "It's  3.14 in Zürich 😀\r\n\n\tif (x) <|end_of_text|>"
TURNS = [("system", "Be brief."), ("user", " Hi"), ("assistant", "Hello\n"), ("user", "Why?")]
# From `transformers`, the first with split_special_tokens=True.
TEXT_IDS = (
    "1011 1182 225 225 37 32 35 38 328 2523 7249 1190 18458 227 437 203 202 325 308 106 27 39692 416 81 1028"
    " 81 878 28318"
)
CHAT_IDS = (
    "49152 2946 49153 1467 25585 32 0 203 49152 496 49153 6778 0 203 49152 17594 49153 8279 203 0 203 49152"
    " 496 49153 24402 49 0 203 49152 17594 49153"
)


def ids_of(node, body):
    return " ".join(map(str, node.post("/tokenize", body).json()["tokens"]))


@pytest.fixture
def checkpoint():
    try:
        return snapshot_download(CHECKPOINT, allow_patterns=["*.json", "*.safetensors"])
    except OSError as error:
        pytest.skip(f"cannot download {CHECKPOINT}: {error}")


@pytest.mark.parametrize(("version", "fingerprint"), [(3, "3f2d55cd5e42fcb2"), (4, "19a2a550620b749f")])
def test_granite_answers_sensibly_and_exactly_while_nodes_die(checkpoint, tmp_path, version, fingerprint):
    model = tmp_path / "granite"
    assert fingerprint in moehub("import", checkpoint, "--out", model, "--arithmetic", version).stdout
    body = {"prompt": PROMPT, "max_tokens": 200, "temperature": 0.5, "seed": 1, "return_token_ids": True}
    with Cluster(tmp_path, model=model, rtt_ms=5) as cluster:
        messages = [{"role": role, "content": content} for role, content in TURNS]
        assert ids_of(cluster.coordinators[0], {"prompt": TEXT}) == TEXT_IDS
        assert ids_of(cluster.coordinators[0], {"messages": messages}) == CHAT_IDS
        stream = cluster.coordinators[0].stream(body).read(5)
        cluster.workers[0].kill()
        cluster.coordinators[0].kill()
        tokens = cluster.finish(stream)
        [expected] = cluster.reference([body])
    if version == 3:
        # As 0.7.0 imported it, it opens with that release's fingerprint, and answers a short prompt alike.
        for name, fields in {"config.json": {}, "manifest.json": {"fingerprint": "5913b7225924a86c"}}.items():
            described = json.loads((model / name).read_text())
            (model / name).write_text(json.dumps(described | fields | {"arithmetic_version": 2}))
        assert cluster.expected(body | {"max_tokens": 10}) == tokens[:10]
    shutil.rmtree(model)
    assert tokens == expected["token_ids"]
    assert re.search("Mercury.*Venus.*Earth.*Mars", expected["text"], re.DOTALL), expected["text"]


@pytest.mark.usefixtures("checkpoint")
def test_make_chat_follows_a_conversation():
    questions = "What is the capital of France? Be brief.\nAnd of Italy?\n"
    said = subprocess.check_output(
        ["make", "chat"], cwd=REPOSITORY, input=questions, text=True, timeout=5 * PATIENCE
    )
    assert re.search("> .*Paris.*> .*Rome", said, re.DOTALL), said
