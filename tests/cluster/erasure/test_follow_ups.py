"""A 200 from DELETE means that no follow-up turn holds the text either."""

import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException

import openai
import pytest
from availability.test_groups import await_groups
from harness import wait_until
from saved_streams.test_backup import Operator
from saved_streams.test_old_stores import stop_and_replace_stores
from stored_text import files_with

SECRET = "The salary is 91000, and the bonus 17 per cent."
SHORT = {"max_output_tokens": 4, "seed": 1}


def ask(node, text, after=None, headers=None, **fields):
    body = SHORT | {"input": text, "previous_response_id": after} | fields
    return node.post("/v1/responses", body, headers=headers)


def turn(*arguments, **fields):
    answer = ask(*arguments, **fields)
    assert answer.status == 200, answer.text()
    return answer.json()["id"]


def delete(node, response_id, follow_ups=None):
    query = f"?follow_ups={follow_ups}" if follow_ups else ""
    return node.request("DELETE", f"/v1/responses/{response_id}{query}")


def in_the_way(node, response_id):
    refused = delete(node, response_id)
    assert refused.status == 409, refused.text()
    assert refused.json()["error"]["code"] == "has_follow_ups"
    return set(refused.json()["error"]["follow_ups"])


def statuses(nodes, *ids):
    return {node.get(f"/v1/responses/{one}/input_items").status for node in nodes for one in ids}


def reference_to(response_id, suffix=""):
    return [{"type": "item_reference", "id": response_id.replace("resp_", "msg_") + suffix}]


def test_a_delete_names_the_follow_ups_and_then_erases_them_from_the_disks(cluster):
    first, second, third = nodes = cluster.coordinators
    before = turn(first, "Hello.")
    secret = turn(first, SECRET, before)
    child = turn(second, "So?", secret)
    grandchild = turn(third, "And?", child)
    quoting = turn(first, reference_to(grandchild, "_2"))
    sibling = turn(second, "Something else.", before)
    answering = turn(third, reference_to(child))
    running = ask(third, "Go on.", grandchild, stream=True, max_output_tokens=30000, ignore_eos=True).read(3)
    holders = {child, grandchild, quoting, answering, f"resp_{running.stream_id}"}
    text = first.post("/tokenize", {"prompt": SECRET}).json()["tokens"][2:-2]
    assert files_with(cluster, text)

    assert in_the_way(second, secret) == holders
    assert statuses(nodes, secret, *holders) == {200}
    assert delete(second, secret, "erase").json() == {"id": secret, "object": "response", "deleted": True}
    assert statuses(nodes, secret, *holders) == {404}
    assert running.read().error["resumable"] is False
    assert ask(first, "Again?", grandchild).status == 404
    assert statuses(nodes, before, sibling) == {200}
    wait_until(lambda: not files_with(cluster, text), "the purge")
    assert delete(third, secret).status == 200


def test_follow_ups_that_are_kept_can_be_erased_later(shared_cluster):
    node = shared_cluster.coordinators[0]
    first = turn(node, SECRET)
    second = turn(node, "So?", first)
    assert delete(node, first, "keep").status == 200
    third = turn(node, "And?", second)
    assert "91000" in node.get(f"/v1/responses/{third}/input_items").text()
    assert delete(node, second, "keep").status == 200
    assert in_the_way(node, first) == {third}
    assert delete(node, first, "erase").status == 200
    assert statuses(shared_cluster.coordinators, third) == {404}


def test_a_reference_to_an_answer_follows_every_turn_before_that(shared_cluster):
    """So an erasure of those turns covers it, even if no search can come to it by way of the answer."""
    node = shared_cluster.coordinators[0]
    first = turn(node, SECRET)
    second = turn(node, "So?", first)
    third = turn(node, reference_to(second))
    assert delete(node, second, "keep").status == 200
    assert in_the_way(node, first) == {third}


def test_a_conversation_can_be_deleted_from_its_end(shared_cluster):
    ids = [None]
    for index in range(6):
        ids.append(turn(shared_cluster.coordinators[index % 3], "More.", ids[-1]))
    for index, one in enumerate(reversed(ids[1:])):
        assert delete(shared_cluster.coordinators[index % 3], one).status == 200


def test_a_mistaken_parameter_erases_nothing(shared_cluster):
    node = shared_cluster.coordinators[0]
    first = turn(node, SECRET)
    refused = delete(node, first, "yes")
    assert (refused.status, refused.json()["error"]["param"]) == (400, "follow_ups")
    assert statuses([node], first) == {200}


def test_the_sdk_does_not_send_it_again(shared_cluster):
    node = shared_cluster.coordinators[0]
    first = turn(node, SECRET)
    second = turn(node, "So?", first)
    sent = []
    http = openai.DefaultHttpxClient(event_hooks={"request": [sent.append]})
    client = openai.OpenAI(base_url=f"{node.url}/v1", api_key="none", http_client=http)
    with pytest.raises(openai.ConflictError, match=second):
        client.responses.delete(first)
    assert len(sent) == 1
    client.responses.delete(first, extra_query={"follow_ups": "erase"})
    assert statuses([node], first, second) == {404}


def test_turns_that_have_expired_hide_no_follow_up(start_cluster):
    node = start_cluster(set="retention_s=3").coordinators[0]
    first = turn(node, SECRET)
    second = turn(node, "So?", first)
    unread = ask(node, "And?", second, stream=True, max_output_tokens=30000, ignore_eos=True).read(1)
    unread.close()
    wait_until(lambda: statuses([node], first, second) == {404}, "the expiry")
    assert in_the_way(node, first) == {f"resp_{unread.stream_id}"}
    assert delete(node, first, "erase").status == 200
    assert node.resume(unread.stream_id).status == 404


def follow_up_in_the_other_group(node, earlier):
    """A key fixes the group."""
    for key in range(100):
        made = turn(node, "So?", earlier, {"Idempotency-Key": f"{earlier}-{key}"})
        if made[:9] != earlier[:9]:
            return made
        assert delete(node, made).status == 200
    raise AssertionError("no key goes to the other group")


def test_a_gateway_finds_follow_ups_in_every_group_or_refuses_to_guess(start_cluster):
    cluster = start_cluster("--gateway", "--keys", groups=2, workers=4, coordinators=1)
    gateway = cluster.gateway
    await_groups(cluster.coordinators[0], ["serving"] * 2)
    first = turn(gateway, SECRET)
    second = follow_up_in_the_other_group(gateway, first)
    third = follow_up_in_the_other_group(gateway, second)
    assert in_the_way(gateway, first) == {second, third}

    other = cluster.coordinators[int(second[5:9], 16)]
    other.kill()
    refused = delete(gateway, first)
    assert (refused.status, refused.json()["error"]["code"]) == (503, "unavailable")
    assert statuses([gateway], first, third) == {200}
    assert delete(gateway, first, "erase").json()["error"]["code"] == "outcome_unknown"
    other.restart()
    wait_until(lambda: delete(gateway, first, "erase").status == 200, "the erasure")
    assert statuses([gateway], first, second, third) == {404}


def turn_in_group_0(node, name):
    for key in range(100):
        made = turn(node, SECRET, None, {"Idempotency-Key": f"{name} {key}"})
        if made.startswith("resp_0000"):
            return made
    raise AssertionError("no key goes to group 0")


def test_a_group_that_holds_no_copy_need_not_answer(start_cluster):
    cluster = start_cluster(groups=2, workers=4, coordinators=1, set="max_clock_skew_s=1")
    node, other = cluster.coordinators

    def bring_back():
        other.restart()
        wait_until(lambda: node.resume("0001" + "0" * 27 + "1").status == 404 and other.healthy(), "group 1")

    def does_without():
        """It may have copied anything until it was heard to ask for marks, by a clock that is slow."""
        made = turn_in_group_0(node, time.time())
        other.kill()
        status = delete(node, made).status
        bring_back()
        return status == 200

    await_groups(node, ["serving"] * 2)
    wait_until(does_without, "a DELETE without group 1")
    copied = turn_in_group_0(node, "copied")
    child = follow_up_in_the_other_group(node, copied)
    other.kill()
    wait_until(lambda: node.resume(child[5:]).status == 503, "the link to break")

    for follow_ups in (None, "erase"):
        first = turn(node, SECRET)
        second = turn(node, "So?", first)
        assert in_the_way(node, first) == {second}
        assert delete(node, first if follow_ups else second, follow_ups).status == 200
        assert statuses([node], second) == {404}
    assert delete(node, copied).status == 503
    bring_back()
    assert in_the_way(node, copied) == {child}


@pytest.mark.xfail(reason="it may be that of an expired stream whose marks have gone", strict=True)
def test_a_delete_of_an_unknown_id_needs_no_other_group(start_cluster):
    node, other = start_cluster(groups=2, workers=4, coordinators=1).coordinators
    other.kill()
    assert delete(node, "resp_" + "0" * 31 + "1").status == 404


def test_a_restore_keeps_it_if_only_the_logs_know(start_cluster, tmp_path):
    group = Operator(start_cluster(), tmp_path, "c1")
    node = group.cluster.coordinators[0]
    first, kept = turn(node, SECRET), turn(node, "Hello.")
    second, kept_too = turn(node, "So?", first), turn(node, "So?", kept)
    group.back_up()
    assert delete(node, first, "erase").status == delete(node, kept, "keep").status == 200
    wait_until(lambda: f"erased stream={kept[5:]}" in group.cluster.logs(1000), "the log")
    group.lose_disks("c0", "c1", "c2")
    group.restore(logs=True)
    assert statuses([node], first, second, kept) == {404}
    assert statuses([node], kept_too) == {200}


@pytest.fixture
def old_turns(start_cluster):
    """A cluster, and the three turns that 0.9.0 saved in it."""
    cluster = start_cluster("--keys")
    stop_and_replace_stores(cluster, "59caa6e-whole")
    made = json.loads((cluster.dir / "made.json").read_text())
    cluster.api_key = made["keys"]["ana"]
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_healthy()
    return cluster, *(one["id"] for one in made["turns"])


def test_a_turn_of_0_9_0_that_goes_after_the_upgrade_hides_no_follow_up(old_turns):
    cluster, first, second, third = old_turns
    assert delete(cluster.coordinators[0], second, "keep").status == 200
    assert in_the_way(cluster.coordinators[0], first) == {third}


def test_turns_that_0_9_0_saved_are_found_too(old_turns):
    cluster, first, second, third = old_turns
    node = cluster.coordinators[2]
    fourth = turn(node, "And now?", third)
    assert in_the_way(node, first) == {second, third, fourth}
    assert delete(node, first, "erase").status == 200
    assert statuses(cluster.coordinators, first, second, third, fourth) == {404}


class Race:
    """One conversation whose first turn is deleted while a third is being made."""

    def __init__(self, nodes, seed):
        self.random = random.Random(seed)
        self.nodes = nodes
        self.follow_ups = self.random.choice([None, None, "erase"])
        self.first = self.until_decided(lambda node: ask(node, SECRET)).json()["id"]
        self.acknowledged = []
        if self.follow_ups:
            self.follow(self.first, 0)
        self.answers = []  # each status of the DELETE, or None
        delays = self.random.choice([(self.random.random() / 50, 0), (0, self.random.random() / 50)])
        with ThreadPoolExecutor() as pool:
            made = pool.submit(self.follow, (self.acknowledged or [self.first])[-1], delays[0])
            time.sleep(delays[1])
            self.until_decided(lambda node: delete(node, self.first, self.follow_ups), self.answers)
            made.result()

    def follow(self, earlier, delay):
        time.sleep(delay)
        answer = self.until_decided(lambda node: ask(node, "So?", earlier, background=True))
        assert answer.status in (200, 404) or "in progress" in answer.text(), answer.text()
        self.acknowledged += [answer.json()["id"]] if answer.status == 200 else []

    def until_decided(self, call, answers=None):
        def decided():
            try:
                answer = call(self.random.choice(self.nodes))
                answer.text()
            except (OSError, HTTPException):
                answer = None
            if answers is not None:
                answers.append(answer and answer.status)
            return answer if answer and answer.status not in (429, 503) else None

        return wait_until(decided, "an answer")

    def check(self):
        def readable(ids):
            paths = (f"/v1/responses/{one}/input_items" for one in ids)
            return {self.until_decided(lambda node, path=path: node.get(path)).status for path in paths}

        if self.answers[-1] == 200:
            assert readable([self.first, *self.acknowledged]) == {404}
            assert self.follow_ups or not self.acknowledged, "a follow-up was erased unasked"
        else:
            assert (self.answers[-1], self.follow_ups) == (409, None)
            assert readable(self.acknowledged) <= {200}
            assert len(self.answers) > 1 or readable([self.first]) == {200}


def test_races_with_a_delete_under_load_while_coordinators_die(start_cluster):
    cluster = start_cluster("--gateway", groups=2, workers=4, rtt_ms=2)
    cluster.wait_calm()
    load = cluster.spawn_bench("--users", 8, "--prompt-tokens", 20, "--max-tokens", 50, "--seconds", 600)
    nodes = [*cluster.coordinators, cluster.gateway]
    over = threading.Event()

    def race_on(user):
        races = []
        while not over.is_set():
            races.append(Race(nodes, f"{user} {len(races)}"))
            races[-1].check()
        return races

    with ThreadPoolExecutor() as pool:
        users = [pool.submit(race_on, user) for user in range(4)]
        try:
            for index in (0, 4, 2, 3):
                time.sleep(1)
                node = cluster.coordinators[index]
                node.kill()
                if index % 4 == 0:
                    node.wipe()
                time.sleep(0.5)
                node.restart()
                cluster.wait_calm()
        finally:
            over.set()
        races = [race for user in users for race in user.result()]
    load.terminate()
    assert load.wait() == 0, cluster.logs()
    for race in races:
        race.check()
    assert {(race.follow_ups, race.answers[-1]) for race in races} == {
        (None, 200),
        (None, 409),
        ("erase", 200),
    }
