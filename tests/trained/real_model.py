"""One short test on Granite. It downloads 2.7 GB, so only `make test-real-model` runs it."""

import shutil

import pytest
from harness import Cluster, moehub
from huggingface_hub import snapshot_download

CHECKPOINT = "ibm-granite/granite-3.1-1b-a400m-instruct"
# "List the eight planets in order." as a user's turn, from Hugging Face's tokenizer.
PROMPT = [49152, 496, 49153, 720, 322, 39929, 7548, 5231, 328, 2532, 32, 0, 203, 49152, 17594, 49153]


@pytest.fixture
def checkpoint():
    try:
        return snapshot_download(CHECKPOINT, allow_patterns=["*.json", "*.safetensors"])
    except OSError as error:
        pytest.skip(f"cannot download {CHECKPOINT}: {error}")


def test_granite_answers_sensibly_and_exactly_while_nodes_die(checkpoint, tmp_path):
    model = tmp_path / "granite"
    assert "5913b7225924a86c" in moehub("import", checkpoint, "--out", model).stdout
    body = {"prompt": PROMPT, "max_tokens": 60, "temperature": 0.5, "seed": 1, "return_token_ids": True}
    with Cluster(tmp_path, model=model, rtt_ms=5) as cluster:
        stream = cluster.coordinators[0].stream(body).read(5)
        cluster.workers[0].kill()
        cluster.coordinators[0].kill()
        tokens = cluster.finish(stream)
        [expected] = cluster.reference([body])
    shutil.rmtree(model)
    assert tokens == expected["token_ids"]
    assert all(planet in expected["text"] for planet in ("Mercury", "Venus", "Earth", "Mars")), expected[
        "text"
    ]
