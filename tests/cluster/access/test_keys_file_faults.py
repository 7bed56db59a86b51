"""Keys files that cannot be read, or that do not tell who had a key."""

import os
import shutil

import pytest
from harness import completion, moehub, wait_until

from access.test_revocations import first_status_at, own_keys_for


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


def test_key_add_asks_the_cluster_whatever_key_the_operator_has_set(start_cluster):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    file = cluster.dir / "keys.toml"
    add = ("key", "add", "--file", file)
    as_user = os.environ | {"MOEHUB_API_KEY": moehub(*add, "ana").stdout.strip()}
    before = file.read_text()
    former = moehub(*add, "bob", env=as_user).stdout.strip()
    assert cluster.coordinators[0].stream(completion(1), key=former).read().done
    file.write_text(before)
    again = moehub(*add, "bob", env=as_user, check=False)
    assert again.returncode == 1 and "bob had a key before" in again.stderr
    by_url = moehub(*add, "cy", "--url", cluster.coordinators[0].url, env=as_user, check=False)
    assert by_url.returncode == 1 and "admin" in by_url.stderr
    moehub(*add, "cy", "--url", cluster.coordinators[0].url, "--api-key", cluster.api_key)


@pytest.mark.parametrize("running", [True, False])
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
    assert added.returncode == 1 and "had a key" in added.stderr
    unasked = moehub("key", "add", "--file", file, "ana", "--offline").stdout.strip()
    if not running:
        node.restart()
        cluster.wait_healthy()
    refusal = node.resume(stream.stream_id, key=unasked)
    assert refusal.status == 401 and "--same-user" in refusal.text()


def test_keys_are_made_before_the_first_start_without_a_word_from_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    cluster.stop()
    file = cluster.dir / "keys.toml"
    file.unlink()
    keys = [moehub("key", "add", "--file", file, name).stdout.strip() for name in ("ana", "bob")]
    node = cluster.coordinators[0]
    node.restart()
    assert [first_status_at(node, key) for key in keys] == [200, 200]
    moehub("key", "add", "--file", file, "cy")
    astray = moehub("key", "add", "--file", shutil.copy(file, tmp_path), "di", check=False)
    assert astray.returncode == 1 and "--offline" in astray.stderr
