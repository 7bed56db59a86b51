"""A coordinator restarts while a peer is away, and cannot vouch for the follow-ups of older streams."""

import select
from contextlib import closing

from availability.test_groups import await_groups
from harness import moehub, wait_until

from erasure.test_follow_ups import ask, delete, statuses, turn


def restart_with_a_peer_away(coordinators, saved):
    first, restarted, absent = coordinators
    absent.kill()
    restarted.kill()
    restarted.reboot()
    wait_until(lambda: statuses([first, restarted], saved) == {200}, "a majority")


def turn_that_a_second_group_cannot_vouch_for(cluster):
    node, others = cluster.coordinators[0], cluster.coordinators[3:]
    for coordinator in cluster.coordinators:
        await_groups(coordinator, ["serving"] * 2)
    cluster.wait_calm()
    first, elsewhere = turn(node, "Hi"), turn(others[0], "Hi")
    assert (first[:9], elsewhere[:9]) == ("resp_0000", "resp_0001")
    restart_with_a_peer_away(others, elsewhere)
    return first, node, others[0]


def test_a_refused_delete_bars_no_follow_up(start_cluster):
    first, home, elsewhere = turn_that_a_second_group_cannot_vouch_for(start_cluster(groups=2, workers=4))
    # A node of the first group would try each of the others, which outlasts the bar.
    assert delete(elsewhere, first).status == 503
    assert ask(home, "So?", first).status == 200


def test_a_delete_whose_client_has_left_bars_no_follow_up(start_cluster):
    first, home, elsewhere = turn_that_a_second_group_cannot_vouch_for(start_cluster(groups=2, workers=4))
    with closing(elsewhere._send("DELETE", f"/v1/responses/{first}")) as connection:
        select.select([connection.sock], [], [], 1)
    assert ask(home, "So?", first).status == 200


def test_only_an_older_conversation_waits_for_the_peer(start_cluster):
    cluster = start_cluster("--gateway", set="max_clock_skew_s=1")
    cluster.wait_calm()
    node, _, absent = cluster.coordinators
    older = turn(node, "Hi")
    restart_with_a_peer_away(cluster.coordinators, older)
    assert ask(node, "So?", older).status == 503

    def goes_on(entry, after=None):
        first = ask(entry, "Hi", after)
        return first.status == 200 and ask(entry, "So?", first.json()["id"]).status == 200

    for entry in (node, cluster.gateway):
        wait_until(lambda entry=entry: goes_on(entry), "a new conversation")
    absent.restart()
    wait_until(lambda: goes_on(node, older), "the older conversation")


def test_a_refused_background_follow_up_leaves_its_keys_slot_free(start_cluster):
    cluster = start_cluster("--keys", set=["max_clock_skew_s=1", "queue_timeout_s=2"])
    key = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ann", "--max-streams", 1).stdout.strip()
    cluster.wait_calm()
    node, anns = cluster.coordinators[0], {"Authorization": f"Bearer {key}"}
    older = turn(node, "Hi", headers=anns)
    restart_with_a_peer_away(cluster.coordinators, turn(node, "Hi"))
    wait_until(lambda: ask(node, "Hi", headers=anns).status == 200, "a new conversation")
    assert ask(node, "So?", older, anns, background=True).status == 503
    assert ask(node, "Hi", headers=anns).status == 200
