"""A revocation that has reached only one coordinator's copy of the keys file."""

import contextlib
import re
import shutil
from pathlib import Path

import pytest
from harness import completion, moehub, wait_until


def own_keys_for(cluster, node):
    """Restarts it with a copy of the keys file, which it returns. The others keep the original."""
    keys = cluster.dir / "keys.toml"
    own = Path(shutil.copy(keys, cluster.dir / "own-keys.toml"))
    config = cluster.dir / "own.toml"
    config.write_text((cluster.dir / "cluster.toml").read_text().replace(str(keys), str(own)))
    node.argv[node.argv.index("--config") + 1] = str(config)
    node.restart()
    cluster.wait_calm()
    return own


def add_key(file, name):
    return moehub("key", "add", "--file", file, name).stdout.strip()


def status_at(node, key):
    answer = node.get("/v1/models", key=key)
    answer.close()
    return answer.status


def wait_for(status, nodes, key):
    for node in nodes:
        wait_until(lambda node=node: status_at(node, key) == status, f"{status} at {node}")


def test_a_key_that_one_coordinator_has_revoked_works_nowhere(start_cluster):
    cluster = start_cluster("--keys", "--gateway", rtt_ms=20)
    first, _, last = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    before = own.read_text()
    reading = first.stream(completion(1, max_tokens=30000), key=key).read(1)

    moehub("key", "revoke", "--file", own, "ana")
    assert reading.read().error["code"] == "invalid_api_key"
    everywhere = [*cluster.coordinators, cluster.gateway]
    wait_for(401, everywhere, key)
    first.restart()
    cluster.wait_healthy()
    wait_for(401, [first], key)

    own.write_text(before)
    wait_for(200, everywhere, key)


def test_a_key_that_was_revoked_while_a_coordinator_was_down_does_not_work_as_it_starts(start_cluster):
    cluster = start_cluster("--keys", workers=2, rtt_ms=20)
    *informed, stale = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own_keys_for(cluster, stale)
    stale.kill()
    moehub("key", "revoke", "--file", cluster.dir / "keys.toml", "ana")
    wait_for(401, informed, key)
    stale.restart()

    def first_answer():
        with contextlib.suppress(ConnectionRefusedError):
            return status_at(stale, key)

    assert wait_until(first_answer, "its port", interval=0.002) == 401


def test_other_groups_refuse_it_too_and_no_other_key(start_cluster):
    cluster = start_cluster("--keys", groups=2, coordinators=1)
    first, last = cluster.coordinators
    revoked = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    only_here, only_there = add_key(cluster.dir / "keys.toml", "bob"), add_key(own, "cy")
    moehub("key", "revoke", "--file", own, "ana")
    replacement = moehub("key", "add", "--file", own, "ana", "--same-user").stdout.strip()
    wait_for(401, [first], revoked)
    assert [status_at(first, key) for key in (only_here, cluster.api_key)] == [200, 200]
    assert [status_at(last, key) for key in (only_there, replacement, cluster.api_key)] == [200, 200, 200]


def test_a_key_that_is_deleted_by_hand_at_one_coordinator_works_nowhere(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    first, _, last = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    own.write_text(re.sub(r"\[keys\.ana\][^\[]*", "", own.read_text()))
    wait_for(401, [last, first], key)
    assert "another coordinator" in first.get("/v1/models", key=key).json()["error"]["message"]


@pytest.mark.xfail(reason="nothing that runs knows of it", raises=AssertionError, strict=True)
def test_a_key_that_only_a_stopped_coordinators_file_revokes_works_nowhere(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    first, _, last = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    last.kill()
    moehub("key", "revoke", "--file", own, "ana")
    assert status_at(first, key) == 401
