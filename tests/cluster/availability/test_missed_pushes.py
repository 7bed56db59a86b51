"""A node whose cluster file lacks a group answers as the others do, or with 503."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import completion, free_port, moehub, wait_until
from one_ending.test_keyed_retries import with_key_groups
from saved_streams.test_old_disks import restart_with_a_fast_clock

from availability.test_edits import without_node


class Files:
    """Gives nodes cluster files of their own."""

    def __init__(self, cluster):
        cluster.wait_calm()
        self.cluster = cluster
        self.shared = cluster.dir / "cluster.toml"
        self.whole = self.shared.read_text()
        self.first_group = [node for node in cluster.coordinators if node.status()["group"] == 0]
        self.others = [node for node in cluster.coordinators if node not in self.first_group]
        for node in self.first_group:
            wait_until(lambda node=node: states_of_others(node) == {"serving"}, "news of the others")
        self.old = with_key_groups(self.whole, 1)
        for name in {name for node in self.others for name in node.states()}:
            self.old = without_node(name)(self.old)

    def give(self, node, text):
        own = self.cluster.dir / f"{node.name}.toml"
        own.with_suffix(".draft").write_text(text)
        own.with_suffix(".draft").replace(own)
        if str(self.shared) in node.argv:
            node.argv[node.argv.index(str(self.shared))] = str(own)
            node.restart()
            wait_until(lambda: not node.url or node.healthy(), f"{node} to serve")
        return own

    def with_wrong_ports(self, nodes):
        text = self.whole
        for node in nodes:
            text = re.sub(rf'(?s)(name = "{node.name}".*?link = )\S+', rf"\g<1>{free_port()}", text, count=1)
        return text

    def kill_others(self):
        for node in self.others:
            node.kill()
        for node in self.first_group:
            wait_until(lambda node=node: states_of_others(node) <= {"silent"}, "their news to grow old")


def states_of_others(node):
    return {group["state"] for group in node.status()["groups"][1:]}


def respond_in(group, node, **fields):
    def attempt():
        answer = node.post("/v1/responses", {"input": "a secret", "max_output_tokens": 4} | fields)
        return answer.status == 200 and int(answer.stream_id[:4], 16) == group and answer.json()["id"]

    return wait_until(attempt, f"a response in group {group}")


def send_keyed(node, key):
    return node.post("/v1/completions", completion(1, max_tokens=4), headers={"Idempotency-Key": str(key)})


def key_of_second_group(node):
    return next(key for key in range(100) if (send_keyed(node, key).stream_id or "").startswith("0001"))


def statuses_of(node, *requests):
    with ThreadPoolExecutor() as pool:
        return list(pool.map(lambda request: node.request(*request).status, requests))


def test_a_retry_starts_no_second_stream(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, set="queue_timeout_s=1"))
    stale = files.first_group[0]
    files.give(stale, files.old)
    retry = send_keyed(stale, key_of_second_group(files.others[0]))
    assert retry.status == 503 and "lacks group 1" in retry.text()


def test_a_silent_group_is_not_taken_for_gone_even_after_a_restart(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, set="key_groups=1"))
    parent = respond_in(0, files.first_group[1])
    follow_up = respond_in(1, files.others[0], previous_response_id=parent)
    for node in files.first_group:
        files.give(node, files.old)
    files.kill_others()
    for node in files.first_group:
        node.restart()
    files.cluster.wait_calm()
    assert set(
        statuses_of(
            files.first_group[0],
            ("GET", f"/v1/responses/{follow_up}"),
            ("DELETE", f"/v1/responses/{follow_up}?follow_ups=keep"),
            ("DELETE", f"/v1/responses/{parent}?follow_ups=erase"),
            ("POST", "/admin/keys/ana/erase"),
        )
    ) == {503}


def test_a_new_group_takes_no_stream_until_the_others_have_saved_that_it_exists(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set="key_groups=1"))
    (unaware,), (added,) = files.first_group, files.others
    for node in (unaware, added):
        node.kill()
        node.wipe()
    files.give(unaware, files.old)
    cut_off = files.cluster.dir / "cut-off.toml"
    cut_off.write_text(files.with_wrong_ports([unaware]))
    place = added.argv.index(str(files.shared))
    added.argv[place] = str(cut_off)
    added.restart()

    def refuses_to_be_unknown():
        try:
            answer = added.post("/v1/responses", {"input": "a secret", "max_output_tokens": 4})
        except ConnectionError:
            return False
        assert answer.status != 200 or unaware.get(f"/v1/responses/{answer.json()['id']}").status != 404
        return "waits for a majority of group 0" in answer.text()

    wait_until(refuses_to_be_unknown, "the new group to say what it waits for")
    added.argv[place] = str(files.shared)
    added.restart()
    wait_until(added.healthy)
    saved = f"/v1/responses/{respond_in(1, added)}"
    added.kill()
    unaware.restart()
    wait_until(unaware.healthy)
    assert set(statuses_of(unaware, ("GET", saved), ("POST", "/admin/keys/ana/erase"))) == {503}


def test_a_group_that_has_lost_every_disk_and_has_an_old_file_learns_of_the_others_again(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set="key_groups=1"))
    (unaware,), (unheard,) = files.first_group, files.others
    saved = f"/v1/responses/{respond_in(1, unheard)}"
    unheard.kill()
    unaware.kill()
    unaware.wipe()
    files.give(unaware, files.old)
    wait_until(lambda: unaware.get(saved).status == 404, "the only answer that it can give")
    unheard.restart()
    wait_until(lambda: unaware.get(saved).status == 503, "it to hear of the group")
    assert unheard.get(saved).status == 200


def lose_second_group(files):
    """Returns the file that no longer lists it."""
    files.kill_others()
    return [files.give(node, files.old) for node in files.first_group][-1]


def test_a_lost_groups_keys_are_refused_until_the_operator_forgets_it(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1))
    node = files.first_group[0]
    key = key_of_second_group(node)
    lost = send_keyed(node, key).stream_id
    assert node.post("/admin/groups/1/forget").status == 409
    edited = lose_second_group(files)
    assert send_keyed(node, key).status == 503
    assert "still lists" in moehub("group", "forget", 1, "--config", files.shared, check=False).stderr
    assert "never" in moehub("group", "forget", 7, "--config", edited, check=False).stderr
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", edited)
    node.restart()
    wait_until(node.healthy)
    assert (send_keyed(node, key).status, node.resume(lost).status) == (200, 404)


def test_a_lowered_retention_does_not_shorten_the_wait_for_a_groups_keys(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1))
    node = files.first_group[0]
    key = key_of_second_group(node)
    files.others[0].kill()
    lowered = with_key_groups(files.whole, 1).replace(
        "[settings]\n", "[settings]\ndeadline_s = 1\nretention_s = 1\n"
    )
    files.give(node, lowered)
    time.sleep(3)
    assert send_keyed(node, key).status == 503


def test_a_number_that_is_used_again_is_a_new_group(start_cluster):
    cluster = start_cluster("--gateway", groups=2, workers=4, coordinators=1, set="key_groups=1")
    files = Files(cluster)
    stale = [files.first_group[0], cluster.gateway]
    for node in stale:
        files.give(node, files.whole)
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", lose_second_group(files))
    files.give(cluster.gateway, files.old)
    for node in stale:
        wait_until(lambda node=node: node.resume("0001" + 28 * "f").status == 404, "the group to be gone")

    files.others[0].wipe()
    files.others[0].restart()
    wait_until(files.others[0].healthy)
    saved = respond_in(1, files.others[0])
    for node in stale:
        wait_until(
            lambda node=node: node.get(f"/v1/responses/{saved}").status == 503, f"{node} to hear of it"
        )


def test_a_gateway_goes_by_its_own_file(start_cluster):
    cluster = start_cluster("--gateway", groups=2, workers=4, coordinators=1, set="key_groups=1")
    files = Files(cluster)
    files.give(files.first_group[0], files.old)
    saved = respond_in(1, files.others[0])
    # So it comes to follow the coordinator with the old file.
    files.kill_others()
    files.others[0].restart()
    wait_until(files.others[0].healthy)
    assert cluster.gateway.get(f"/v1/responses/{saved}").status == 200


def test_a_gateway_uses_both_groups_though_they_do_not_reach_each_other(start_cluster):
    cluster = start_cluster("--gateway", preset=["tiny", "fernhollow"], workers=4, coordinators=1)
    files = Files(cluster)
    for node, other in (cluster.coordinators, reversed(cluster.coordinators)):
        files.give(node, files.with_wrong_ports([other]))
    for node in cluster.coordinators:
        wait_until(
            lambda node=node: "silent" in [group["state"] for group in node.status()["groups"]], "the split"
        )
    time.sleep(1)  # for the gateway's last news to age too
    for model in ("tiny", "fernhollow"):
        assert cluster.gateway.stream(completion(1, max_tokens=2, model=model)).status == 200


@pytest.mark.parametrize("clock_is_right", [False, True])
def test_a_coordinator_that_starts_alone_passes_requests_on_only_with_a_right_clock(
    start_cluster, clock_is_right
):
    files = Files(start_cluster(groups=2, workers=4))
    for node in files.first_group:
        node.kill()
    alone = files.first_group[0]
    alone.restart() if clock_is_right else restart_with_a_fast_clock(alone)

    def hears_the_other_group():
        try:
            return states_of_others(alone) == {"serving"}
        except ConnectionError:
            return False

    wait_until(hears_the_other_group)
    assert alone.post("/v1/completions", completion(1)).status == (200 if clock_is_right else 503)


def test_a_keys_limit_holds_at_a_node_that_lacks_its_counters(start_cluster):
    cluster = start_cluster("--keys", groups=3, workers=3)
    files = Files(cluster)
    informed, _, stale = files.first_group
    files.give(stale, files.old)
    keys = [
        moehub(
            "key", "add", "--file", cluster.dir / "keys.toml", f"user{n}", "--requests-per-minute", 1
        ).stdout.strip()
        for n in range(12)
    ]
    wait_until(lambda: states_of_others(stale) == {"serving"}, "news of the others")
    for key in keys:
        for node in (informed, stale):
            wait_until(lambda node=node, key=key: node.get("/v1/models", key=key).status == 200)
        assert [
            node.post("/v1/completions", completion(1), key=key).status for node in (informed, stale)
        ] == [200, 429]


def test_a_model_that_only_this_file_lacks_is_not_the_wrong_one(start_cluster, tmp_path):
    for seed, name in enumerate(("base", "tuned")):
        moehub("synth", "--preset", "tiny", "--seed", seed, "--no-weights", "--out", tmp_path / name)
    models = [tmp_path / "base", tmp_path / "tuned"]
    files = Files(start_cluster(model=models, rtt_ms=2, set="key_groups=1"))
    informed, _, stale = files.first_group
    files.give(stale, re.sub(r"\[\[(group|models)\]\]\n(\w.*\n)*", "", files.old))
    body = {
        "model": "tuned",
        "input": "hi",
        "background": True,
        "max_output_tokens": 30_000,
        "ignore_eos": True,
    }
    running = informed.post("/v1/responses", body, headers={"Idempotency-Key": "k"}).json()["id"]
    assert [node.get(f"/v1/responses/{running}").status for node in (informed, stale)] == [200, 503]


@pytest.mark.xfail(
    reason="nothing tells a new key from one that the absent group holds", raises=AssertionError, strict=True
)
def test_new_keys_are_served_while_a_former_holder_is_away(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1))
    node = files.first_group[0]
    key_of_second_group(node)
    files.others[0].kill()
    files.give(node, with_key_groups(files.whole, 1))
    assert send_keyed(node, "new").status == 200
