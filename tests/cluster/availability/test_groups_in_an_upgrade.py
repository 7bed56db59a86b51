"""Requests that need two groups, while one of those still runs the last release."""

import contextlib
import os
import signal
import subprocess
import time

import pytest
from harness import MOEHUB, PATIENCE, moehub, wait_until

from availability import test_closing_a_group
from availability.test_forgotten_groups import has_stopped
from availability.test_missed_pushes import Files, lose_second_group, respond_in, send_keyed
from availability.test_rolling_upgrade import REBUILDS, install

pytestmark = REBUILDS
half_begun_list = test_closing_a_group.half_begun_list


def upgrade(cluster, nodes):
    for node in nodes:
        install(node, MOEHUB)
        cluster.wait_calm()


def test_a_follow_up_may_have_its_parent_in_a_group_that_is_not_upgraded(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2)
    upgrade(cluster, cluster.coordinators[:3])
    parent = respond_in(1, cluster.coordinators[3])
    assert respond_in(0, cluster.coordinators[0], previous_response_id=parent)


def test_keys_need_no_group_that_the_last_release_removed(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2)
    first, leaving = cluster.coordinators[0], cluster.coordinators[3].states()

    def change(command):
        argv = [last_program, "group", *command.split(), "--config", cluster.dir / "cluster.toml"]
        subprocess.run(argv, check=True, timeout=PATIENCE)

    change("switch --from 0 --to 1")
    wait_until(lambda: first.status()["groups"][0]["standby"])
    send_keyed(first, "old")
    change("switch --from 1 --to 0")
    change("remove 1 --and-saved-streams --lose-streams")
    for node in map(cluster.node, leaving):
        node.expected_alive = False
        with contextlib.suppress(ProcessLookupError):
            os.kill(node.pid, signal.SIGKILL)
    install(first, MOEHUB)
    wait_until(first.healthy)
    assert send_keyed(first, "new").status == 200


def forget_and_list_again(start_cluster, last_program):
    files = Files(
        start_cluster(program=last_program, groups=2, workers=4, coordinators=1, set="key_groups=1")
    )
    (staying,), (returning,) = files.first_group, files.others
    upgrade(files.cluster, [staying])
    respond_in(1, returning)
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", lose_second_group(files))
    time.sleep(1)  # for the census to note that the file lacks it
    files.give(staying, files.whole)
    wait_until(lambda: len(staying.status()["groups"]) == 2, "it to be listed again")
    return files.cluster, returning


def stops_once_upgraded(cluster, node):
    install(node, MOEHUB)
    log = cluster.folder / f"{node.name}-restarted.log"
    wait_until(lambda: has_stopped(node) or "counts again" in log.read_text(), "it to hear of the census")
    return has_stopped(node)


def test_a_forgotten_group_that_began_anew_keeps_its_streams(start_cluster, last_program):
    cluster, returning = forget_and_list_again(start_cluster, last_program)
    returning.wipe()
    returning.restart()
    wait_until(returning.healthy)
    saved = respond_in(1, returning)
    assert not stops_once_upgraded(cluster, returning)
    wait_until(returning.healthy)
    assert returning.get(f"/v1/responses/{saved}").status == 200


def test_a_forgotten_group_with_its_old_folders_stops_though_it_is_listed_again(start_cluster, last_program):
    assert stops_once_upgraded(*forget_and_list_again(start_cluster, last_program))


@pytest.mark.parametrize("grace_s", [60])
def test_a_list_that_the_last_release_finished_holds_up_no_removal(last_program, half_begun_list):
    cluster, check_retry_at = half_begun_list
    finisher = cluster.node("c1")
    finisher.kill()
    finisher.wipe()  # of a format that the last release refuses
    install(finisher, last_program)
    cluster.wait_calm()
    check_retry_at(finisher)
    upgrade(cluster, [finisher])
    test_closing_a_group.run(cluster, "group", "remove", 0, "--wait", 10)
