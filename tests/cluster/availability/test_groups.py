"""Several groups as one service."""

import collections
import json
import signal

import pytest
from harness import completion, free_port, moehub, wait_until

LONG = 2000


def group_of(response):
    return int(response.stream_id[:4], 16)


def with_key(key):
    return {"headers": {"Idempotency-Key": key}}


def await_groups(coordinator, states):
    wait_until(lambda: [row["state"] for row in coordinator.status()["groups"]] == states, f"groups {states}")


@pytest.fixture
def two_groups(start_cluster):
    """c0 to c2 with w0 to w3, and c3 to c5 with w4 to w7. The delay keeps a long answer going for seconds."""
    cluster = start_cluster(groups=2, workers=8, rtt_ms=1)
    for coordinator in cluster.coordinators:
        await_groups(coordinator, ["serving"] * 2)
    return cluster


def keyed_stream_in(group, entry, body):
    """A key whose slot is in that group, and its stream."""
    for key in map(str, range(100)):
        response = entry.stream(body, **with_key(key))
        if group_of(response) == group:
            return key, response
        response.close()
        entry.cancel(response.stream_id).close()
    raise AssertionError(f"no key goes to group {group}")


def test_any_coordinator_resumes_or_cancels_any_stream(two_groups):
    body = completion(1)
    expected = two_groups.expected(body)
    done = two_groups.node("c4").stream(body).read()
    assert group_of(done) == 1
    for coordinator in two_groups.coordinators:
        assert coordinator.resume(done.stream_id, 10).read().tokens == expected[10:]
        assert coordinator.resume("0063" + done.stream_id[4:]).status == 404

    running = two_groups.node("c4").stream(completion(2, max_tokens=LONG)).read(3)
    ending = two_groups.node("c0").cancel(running.stream_id).json()
    assert ending["finish_reason"] == "cancelled"
    assert running.read().error["code"] == "cancelled"
    assert len(running.tokens) == ending["length"]


def test_a_key_names_one_stream_at_every_coordinator(two_groups):
    groups = set()
    for key in map(str, range(24)):
        responses = [node.stream(completion(3), **with_key(key)).read() for node in two_groups.coordinators]
        assert len({(response.stream_id, tuple(response.tokens)) for response in responses}) == 1
        groups.add(group_of(responses[0]))
    assert groups == {0, 1}


def test_streams_sent_to_one_address_are_shared_out(two_groups):
    entry = two_groups.node("c0")
    responses = [entry.stream(completion(seed, max_tokens=LONG)) for seed in range(80)]
    shares = collections.Counter(map(group_of, responses))
    assert min(shares[0], shares[1]) >= 20, shares
    assert responses[-1].read(20).tokens == two_groups.expected(completion(79, max_tokens=20))


@pytest.mark.parametrize("fault", ["kill", "freeze", "drain"])
def test_a_client_does_not_notice_the_loss_of_another_groups_coordinator(two_groups, fault):
    body = completion(4, max_tokens=LONG)
    _, response = keyed_stream_in(1, two_groups.node("c0"), body)
    for name in ("c3", "c4", "c5"):
        response.read(len(response.tokens) + 20)
        victim = two_groups.node(name)
        if fault == "freeze":
            victim.freeze()
        else:
            victim.kill(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
        response.read(len(response.tokens) + 200)
        victim.wake() if fault == "freeze" else victim.restart()
        two_groups.wait_calm()
    assert response.read().done, response.error
    assert response.indexes == list(range(LONG))
    assert response.tokens == two_groups.expected(body)


def test_a_frozen_group_gives_resumable_errors_and_gets_no_new_streams(two_groups):
    entry = two_groups.node("c0")
    body = completion(5, max_tokens=LONG)
    key, response = keyed_stream_in(1, entry, body)
    response.read(5)
    for coordinator in two_groups.coordinators[3:]:
        coordinator.freeze()
    assert response.read().error["resumable"]
    assert entry.stream(body, **with_key(key)).status == 503
    await_groups(entry, ["serving", "silent"])
    assert {group_of(entry.stream(completion(seed))) for seed in range(30)} == {0}
    for coordinator in two_groups.coordinators[3:]:
        coordinator.wake()
    two_groups.wait_calm()
    assert two_groups.finish(entry.resume(response.stream_id)) == two_groups.expected(body)


def test_a_group_without_workers_passes_new_streams_on(two_groups):
    for worker in two_groups.workers[:4]:
        worker.kill()
    for name in ("c0", "c3"):
        await_groups(two_groups.node(name), ["not serving", "serving"])
    response = two_groups.node("c0").stream(completion(6)).read()
    assert group_of(response) == 1
    assert response.tokens == two_groups.expected(completion(6))


def test_a_group_is_added_while_it_runs_and_keys_stay_where_they_were(start_cluster):
    cluster = start_cluster(rtt_ms=1)
    entry = cluster.node("c0")

    def keyed_ids(coordinator):
        return [coordinator.stream(completion(7), **with_key(str(key))).read().stream_id for key in range(10)]

    before = keyed_ids(entry)
    added = cluster.add_node("c3", "coordinator", group=1, api=free_port(), start=False)
    cluster.add_node("w4", "worker", group=1)
    added.restart()
    await_groups(entry, ["serving"] * 2)
    await_groups(added, ["serving"] * 2)
    assert keyed_ids(entry) == keyed_ids(added) == before
    responses = []

    def overflowed():
        responses.extend(entry.stream(completion(8, max_tokens=LONG)) for _ in range(5))
        return [response for response in responses if group_of(response) == 1]

    moved = wait_until(overflowed, "a stream to go to the new group")[0]
    assert moved.read(20).tokens == cluster.expected(completion(8, max_tokens=20))


def test_a_spare_replaces_a_dead_worker_under_load_and_the_status_sums_up(start_cluster):
    cluster = start_cluster(groups=3, workers=12, coordinators=1, spares=1, set="restore_after_s=1")
    entry = cluster.node("c0")
    load = cluster.spawn_bench("--users", 12, "--prompt-tokens", 20, "--max-tokens", 100, "--seconds", 3600)
    wait_until(lambda: all(row["tokens_per_second"] > 0 for row in entry.status()["groups"]), "tokens")
    cluster.node("w9").kill()

    def third_group():
        row = entry.status()["groups"][2]
        return row["nodes"], row["nodes_up"], row["min_copies"]

    wait_until(lambda: third_group() == (6, 5, 2), "the spare to stand in")
    statuses = json.loads(moehub("status", "--dir", cluster.dir, "--json").stdout)["group_statuses"]
    assert [any(node["spare"] for node in status["nodes"]) for status in statuses] == [False, False, True]
    load.terminate()
    assert load.wait() == 0


def test_the_promises_hold_for_clients_of_other_groups_under_chaos(tmp_path):
    done = moehub("chaos", "--dir", tmp_path, "--groups", 2, "--workers", 8, "--faults", 6, "--users", 30)
    assert "0 failed streams, 0 violations" in done.stdout + done.stderr
