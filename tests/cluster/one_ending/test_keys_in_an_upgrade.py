"""An Idempotency-Key keeps its one stream while the last release rolls to this one."""

import http.client
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from availability.test_rolling_upgrade import REBUILDS, install
from harness import MOEHUB, completion, moehub, wait_until

from one_ending.test_keyed_retries import outcome, race_at_nodes_whose_files_differ, send

pytestmark = REBUILDS

KINDS = [
    {},
    {"n": 2},
    {"cache_salt": "a"},
    {"cache_salt": "a", "n": 2},
    {"cache_salt": "a", "response_format": {"type": "json_object"}, "ignore_eos": False},
]


def upgrade(cluster, nodes):
    for node in nodes:
        install(node, MOEHUB)
        cluster.wait_calm()


@pytest.mark.parametrize("groups", [1, 2])
def test_a_retry_with_any_salt_finds_what_either_release_saved_or_erased(start_cluster, last_program, groups):
    cluster = start_cluster(program=last_program, groups=groups, workers=2 * groups)
    cluster.wait_calm()
    sent, keys = [], itertools.count()

    def send_more_and_retry_all():
        for node, fields, erases in itertools.product(cluster.coordinators[:2], KINDS, (False, True)):
            key = next(keys)
            first = send(node, key, **fields).read()
            for stream in first.stream_id.split(",") if erases else []:
                assert node.request("DELETE", f"/v1/streams/{stream}").status == 200
            sent.append((key, fields, None if erases else first.stream_id))
        for node, (key, fields, stream_id) in itertools.product(cluster.coordinators[:2], sent):
            for salt in ({}, {"cache_salt": "b"}):
                retry = outcome(node, key, **fields | salt)
                assert retry.status == (200 if stream_id else 404), (node.name, key, fields, salt)
                assert stream_id in (None, retry.stream_id)

    send_more_and_retry_all()
    for nodes in (cluster.coordinators[::3], cluster.coordinators[2::3], cluster.coordinators[1::3]):
        upgrade(cluster, nodes)
        send_more_and_retry_all()
    key, fields, _ = sent[-2]
    assert send(cluster.coordinators[0], key, **fields | {"max_tokens": 6}).status == 409


def test_attempts_that_are_left_or_refused_in_a_roll_hold_up_no_retry(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2, workers=4, set="stall_timeout_s=10")
    cluster.wait_calm()
    is_over, keys, answered = threading.Event(), itertools.count(), []

    def be_client(fields):
        while not is_over.is_set():
            key, ids = next(keys), set()
            for attempt, node in enumerate(cluster.coordinators):
                body = fields | {"cache_salt": str(attempt)}
                try:
                    if attempt == key % 6:
                        headers = {"Idempotency-Key": str(key)}
                        node.send_only(completion(1, max_tokens=5) | body, headers=headers).close()
                        continue
                    answer = outcome(node, key, **body)
                except (OSError, http.client.HTTPException):
                    continue
                if answer.status != 200:
                    assert answer.status == 503 and "may be under way" not in answer.text(), answer.text()
                ids |= {answer.stream_id} if answer.status == 200 else set()
            assert len(ids) == 1, (key, ids)
            answered.append(key)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(be_client, fields) for fields in KINDS[2:]]
        try:
            for node in cluster.coordinators:
                moehub("drain", "--dir", cluster.dir, node.name)
                upgrade(cluster, [node])
                enough = len(answered) + 6
                wait_until(lambda n=enough: len(answered) >= n or any(one.done() for one in clients))
        finally:
            is_over.set()
        for client in clients:
            client.result()


def test_attempts_with_two_salts_get_one_stream_if_keys_move_in_an_upgrade(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2, workers=8, rtt_ms=10, set="key_groups=1")
    upgrade(cluster, cluster.coordinators[::3])
    race_at_nodes_whose_files_differ(cluster, salted=True)


def test_a_retry_need_not_wait_for_the_last_releases_drain(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2, set="stall_timeout_s=10")
    new, old = cluster.coordinators[:2]
    upgrade(cluster, [new])
    moehub("drain", "--dir", cluster.dir, old.name)

    def status_of_retry(key):
        outcome(old, key)
        return outcome(new, key).status

    with ThreadPoolExecutor(16) as pool:
        assert set(pool.map(status_of_retry, range(16))) == {200}
