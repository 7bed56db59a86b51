"""Requests that need two groups, while one of those still runs the last release."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MOEHUB, moehub

from availability import test_rolling_upgrade
from availability.test_missed_pushes import respond_in, send_keyed
from availability.test_rolling_upgrade import REBUILDS, install

pytestmark = REBUILDS
last_program = test_rolling_upgrade.last_program


def upgrade(cluster, nodes):
    for node in nodes:
        install(node, MOEHUB)
        cluster.wait_calm()


def test_a_follow_up_may_have_its_parent_in_a_group_that_is_not_upgraded(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2)
    upgrade(cluster, cluster.coordinators[:3])
    parent = respond_in(1, cluster.coordinators[3])
    assert respond_in(0, cluster.coordinators[0], previous_response_id=parent)


@pytest.mark.xfail(reason="journal/bugs/keyed-retry-after-a-drain-waits-28-s.md")
def test_a_retry_need_not_wait_for_the_last_releases_drain(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2, set="stall_timeout_s=10")
    new, old = cluster.coordinators[:2]
    upgrade(cluster, [new])
    moehub("drain", "--dir", cluster.dir, old.name)

    def status_of_retry(key):
        send_keyed(old, key)
        return send_keyed(new, key).status

    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(status_of_retry, range(16))) == {200}
