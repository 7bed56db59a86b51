"""A user can tell whether an import is sound."""

import json

import pytest
from harness import Cluster, moehub
from random_checkpoints import write_checkpoint


@pytest.mark.parametrize(("multiplier", "warns"), [(1, False), (1e4, True)])
def test_import_warns_of_values_that_saturate(tmp_path, multiplier, warns):
    write_checkpoint(tmp_path / "checkpoint", "granitemoe")
    config = tmp_path / "checkpoint/config.json"
    config.write_text(json.dumps(json.loads(config.read_text()) | {"residual_multiplier": multiplier}))
    said = moehub("import", tmp_path / "checkpoint", "--out", tmp_path / "model").stderr
    assert "% of the limit" in said
    assert ("may saturate" in said) == warns
    body = {"prompt": "Hello", "seed": 1, "max_tokens": 20, "ignore_eos": True, "return_token_ids": True}
    with Cluster(tmp_path, model=tmp_path / "model", workers=2, coordinators=1) as cluster:
        assert cluster.coordinators[0].stream(body).read().tokens == cluster.expected(body)


@pytest.mark.parametrize(
    ("ids", "cause"),
    [
        (" \n", "no token ids"),
        ("1 x", "word 2"),
        ("-1", "word 1"),
        ("1 2 4096", "word 3"),
        ("1 " * 40_000, "context"),
    ],
    ids=range(5),
)
def test_logits_refuses_what_is_not_a_text(tmp_path, ids, cause):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    done = moehub("logits", "--model", tmp_path / "model", input=ids, check=False)
    assert (done.returncode, done.stdout) == (1, "")
    assert cause in done.stderr
