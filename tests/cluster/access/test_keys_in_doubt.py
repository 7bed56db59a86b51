"""Keys whose standing the nodes at hand cannot know."""

import re
import shutil
import signal

import pytest
from harness import free_port, moehub, wait_until
from saved_streams.test_restore_with_less import ACCEPTED

from access.test_revocations import add_key, first_status_at, status_at


@pytest.mark.parametrize("file_was_used", [True, False])
def test_added_coordinators_wait_for_the_one_that_knows_of_a_revocation(start_cluster, file_was_used):
    cluster = start_cluster("--keys", workers=2, coordinators=1)
    old, keys = cluster.coordinators[0], cluster.dir / "keys.toml"
    key = add_key(keys, "ana")
    older_keys = ("" if file_was_used else "unused = true\n") + keys.read_text()
    moehub("key", "revoke", "--file", keys, "ana")
    for node in cluster.nodes:
        node.kill(signal.SIGINT)
    keys.write_text(older_keys)
    added = [cluster.add_node(name, "coordinator", start=False, api=free_port()) for name in ("c1", "c2")]
    for node in added:
        node.restart()
    assert [first_status_at(node, key) for node in added] == [503, 503]
    old.restart()
    wait_until(lambda: all(status_at(node, key) == 401 for node in added), "the revocation")


def test_two_that_have_served_without_the_third_serve_again_after_a_restart(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    two, keys = cluster.coordinators[:2], cluster.dir / "keys.toml"
    for node in cluster.nodes:
        node.kill(signal.SIGINT)
        node.wipe()
    keys.write_text("unused = true\n" + keys.read_text().replace("unused = true\n", ""))
    for node in two + cluster.workers:
        node.restart()
    assert first_status_at(two[0], cluster.api_key) == 503
    give_up = ("declare-lost", "--accept-loss", cluster.coordinators[2].name, "--dir", cluster.dir)
    wait_until(lambda: moehub(*give_up, check=False).returncode == 0, "the declaration")
    cluster.wait_healthy()
    key, revoked = add_key(keys, "ana"), add_key(keys, "bo")
    older_keys = keys.read_text()
    assert "unused" not in older_keys
    moehub("key", "revoke", "--file", keys, "bo")
    for node in two:
        node.kill()
    keys.write_text(older_keys)
    for node in two:
        node.restart()
    cluster.wait_healthy()
    assert [(status_at(node, key), status_at(node, revoked)) for node in two] == [(200, 401)] * 2


def test_no_command_revokes_a_key_whose_table_was_renamed_by_hand(tmp_path):
    keys = tmp_path / "keys.toml"
    add_key(keys, "anna", "--offline")
    renamed = keys.read_text().replace("[keys.anna]", "[keys.ana]")
    keys.write_text(renamed)
    done = moehub("key", "add", "--file", keys, "bo", "--offline", check=False)
    assert "[issued] has the key of ana" in done.stderr
    assert keys.read_text() == renamed
    keys.write_text(renamed.replace("anna", "ana"))
    add_key(keys, "bo", "--offline")
    assert "[keys.ana]" in keys.read_text()


def test_a_restored_group_names_the_group_that_its_file_lacks(start_cluster):
    cluster = start_cluster("--keys", groups=2, workers=4, set="key_groups=1")
    cluster.wait_calm()
    restored = [node for node in cluster.coordinators if node.status()["group"] == 0]
    first, config, own = restored[0], cluster.dir / "cluster.toml", cluster.dir / "own.toml"
    key = add_key(cluster.dir / "keys.toml", "ana")
    tables = re.split(r"(?m)^(?=\[)", config.read_text())
    own.write_text("".join(table for table in tables if not re.search(r"(?m)^\s*group = 1$", table)))
    for node in restored:
        node.kill(signal.SIGINT)
    backup = shutil.copytree(first.data_dir, cluster.folder / "backup")
    for node in restored:
        node.wipe()
    moehub("restore", "--config", config, "--name", first.name, "--from", backup, *ACCEPTED)
    for node in restored:
        node.argv[node.argv.index("--config") + 1] = str(own)
        node.restart()
    first_status_at(first, key)
    answer = first.get("/v1/models", key=key)
    assert answer.status == 200 or "group 1" in answer.text()


def start_new_cluster_without_its_third(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    two = cluster.coordinators[:2]
    for node in cluster.nodes:
        node.kill(signal.SIGINT)
        node.wipe()
    for node in two + cluster.workers:
        node.restart()
    assert [first_status_at(node, cluster.api_key) for node in two] == [503, 503]
    return cluster


def test_usage_names_the_cause_while_every_key_is_refused(start_cluster):
    cluster = start_new_cluster_without_its_third(start_cluster)

    def names_the_cause():
        done = moehub("usage", "--dir", cluster.dir, check=False)
        return done.returncode != 0 and "which keys have been revoked" in done.stdout + done.stderr

    wait_until(names_the_cause, "the cause to be named")


def test_a_new_cluster_that_refuses_every_key_is_not_said_to_serve(start_cluster):
    cluster = start_new_cluster_without_its_third(start_cluster)

    def status():
        return moehub("status", "--dir", cluster.dir, check=False).stdout

    wait_until(lambda: re.search(r"sees it: serving|\bkeys\b", status()), "a verdict")
    assert "sees it: serving" not in status()
