"""Keys files that cannot be read, or that do not tell who had a key."""

import os

import pytest
from harness import completion, moehub, wait_until
from test_revocations import own_keys_for


def test_a_file_that_cannot_be_read_shows_in_the_metrics_the_status_and_drain(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    first, *others = cluster.coordinators
    [theirs] = {own_keys_for(cluster, node) for node in others}
    theirs.unlink()

    samples = [line for line in others[0].get("/metrics").text().splitlines() if not line.startswith("#")]
    assert sorted(samples) == ["moehub_keys_stale 1", "moehub_serving 0"]
    assert others[0].get("/status").status == 503
    wait_until(lambda: str(first.status()["at_risk"]).count("cannot read its keys file") == 2, "the status")
    assert "c0" not in first.status()["safe_to_stop"]

    def refusal():
        done = moehub("drain", "c0", "--dir", cluster.dir, check=False)
        assert done.returncode == 1
        return done.stderr

    wait_until(lambda: "can read its keys file" in refusal(), "the reason")

    theirs.write_text((cluster.dir / "keys.toml").read_text())
    assert others[0].get("/metrics", key=None).status == 401
    wait_until(lambda: "c0" in first.status()["safe_to_stop"], "c0 to be spared")


def test_key_add_warns_if_its_key_cannot_see_who_had_the_name(start_cluster):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    add = ("key", "add", "--file", cluster.dir / "keys.toml")
    by_admin = moehub(*add, "ana")
    assert "may have had a key" not in by_admin.stderr
    by_user = moehub(*add, "bob", env=os.environ | {"MOEHUB_API_KEY": by_admin.stdout.strip()})
    assert "may have had a key" in by_user.stderr
    assert "admin" in by_user.stderr


UNASKED = pytest.mark.xfail(reason="only the coordinators know the name", raises=AssertionError, strict=True)


@pytest.mark.parametrize("running", [True, pytest.param(False, marks=UNASKED)])
def test_a_name_that_an_older_version_revoked_is_not_given_to_another_user(start_cluster, running):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    node, file = cluster.coordinators[0], cluster.dir / "keys.toml"
    before = file.read_text()
    former = moehub("key", "add", "--file", file, "ana").stdout.strip()
    stream = node.stream(completion(1), key=former).read()
    file.write_text(before)  # as its `key revoke` left the file
    if not running:
        node.kill()
    added = moehub("key", "add", "--file", file, "ana", check=False)
    assert "had a key" in added.stderr
    if not running:
        node.restart()
        cluster.wait_healthy()
    assert added.returncode == 1 or node.resume(stream.stream_id, key=added.stdout.strip()).status == 404
