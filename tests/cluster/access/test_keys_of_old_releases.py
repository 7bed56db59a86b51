"""A keys file and folders that 0.9.0 wrote."""

import json
import re
import tomllib

import pytest
from harness import moehub, wait_until
from saved_streams.test_old_stores import stop_and_replace_stores

from access.test_revocations import first_status_at, status_at


@pytest.fixture
def upgraded(start_cluster):
    """The stopped cluster, and what the release had answered."""
    cluster = start_cluster("--keys", rtt_ms=20)
    stop_and_replace_stores(cluster, "59caa6e-whole")
    made = json.loads((cluster.dir / "made.json").read_text())
    cluster.api_key = made["admin"]
    return cluster, made


def start(cluster):
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()


def test_every_key_keeps_its_terms_and_an_edit_keeps_the_rest(upgraded):
    cluster, made = upgraded
    file, keys = cluster.dir / "keys.toml", made["keys"]
    before = tomllib.loads(file.read_text())
    start(cluster)
    for node in cluster.coordinators:
        refused = {name for name, key in keys.items() if first_status_at(node, key) != 200}
        assert refused == {"cy", "di"}
        assert node.post("/admin/nodes/w0/undrain", key=keys["root"]).status == 200
        assert node.post("/admin/nodes/w0/undrain", key=keys["watch"]).status == 403
        assert node.post("/v1/completions", {"prompt": "a", "n": 9}, key=keys["bo"]).status == 400
    moehub("key", "set", "--file", file, "ana", "--max-streams", 2)
    before["keys"]["ana"]["max_streams"] = 2
    after = tomllib.loads(file.read_text())
    assert {field: after[field] for field in before} == before


def test_a_name_that_only_its_streams_remember_goes_to_no_other_user(upgraded):
    cluster, made = upgraded
    file, node = cluster.dir / "keys.toml", cluster.coordinators[0]
    file.write_text(re.sub(r"revoked(_hashes)? = \[[^\]]*\]", "", file.read_text()))  # as 0.7.0 left it
    start(cluster)
    for name in ("cy", "di"):
        added = moehub("key", "add", "--file", file, name, check=False)
        assert added.returncode == 1 and f"{name} had a key before" in added.stderr
    unasked = moehub("key", "add", "--file", file, "cy", "--offline").stdout.strip()
    assert status_at(node, unasked) == 401

    moehub("key", "revoke", "--file", file, "cy")
    asked = moehub("key", "add", "--file", file, "cy", "--same-user").stdout.strip()
    stream = next(one for one in made["streams"] if (one["user"], one["kind"]) == ("cy", "finished"))
    assert len(node.resume(stream["id"], key=asked).read().tokens) == 8


def test_a_name_that_only_old_usage_remembers_is_taken_from_the_first_answer(upgraded):
    cluster, _ = upgraded
    file = cluster.dir / "keys.toml"
    file.write_text(re.sub(r"revoked(_hashes)? = \[[^\]]*\]", "", file.read_text()))
    for node in cluster.coordinators:
        node.restart()

    def verdict():
        added = moehub("key", "add", "--file", file, "di", check=False)
        return "cannot ask" not in added.stderr and added

    assert "di had a key before" in wait_until(verdict, "an answer", interval=0).stderr
