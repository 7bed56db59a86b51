"""Trouble that shows in no answer that a gateway has open."""

import http.client
import json
import os
import signal
import time

import pytest
from harness import completion, wait_until

from availability.test_missed_pushes import Files


def test_a_drain_waits_for_a_body_that_is_still_arriving(start_cluster):
    cluster = start_cluster("--gateway", workers=2, coordinators=1)
    gateway, body = cluster.gateway, json.dumps(completion(1)).encode()
    wait_until(gateway.healthy)
    connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"))
    connection.request("GET", "/health")
    connection.getresponse().read()

    def slowly():
        yield body[:10]
        gateway.expected_alive = False
        os.kill(gateway.pid, signal.SIGTERM)
        time.sleep(2)
        yield body[10:]

    connection.request("POST", "/v1/completions", slowly(), {"Content-Type": "application/json"})
    assert connection.getresponse().status == 200


@pytest.fixture
def two_models(start_cluster):
    return Files(start_cluster(preset=["tiny", "fernhollow"], workers=4))


def own_workers(files):
    return [node for node in files.cluster.workers if node.name in files.first_group[0].states()]


def test_a_second_model_does_not_hide_that_a_coordinator_is_cut_off_from_its_workers(two_models):
    cut_off, workers = two_models.first_group[2], own_workers(two_models)
    two_models.give(cut_off, two_models.whole)
    cut_off.kill()
    for worker in workers:
        two_models.give(worker, two_models.with_wrong_ports([cut_off]))
    two_models.give(cut_off, two_models.with_wrong_ports(workers))
    cut_off.restart()

    def says_so():
        try:
            status = cut_off.status()
        except ConnectionError:
            return False
        return status["groups"][1]["computes"] and "layer" in status["health"]["reason"]

    wait_until(lambda: all(says_so() and not time.sleep(0.2) for _ in range(10)), "it to stay unhealthy")


def test_a_model_without_workers_is_unavailable_and_not_overloaded(two_models):
    for worker in own_workers(two_models):
        worker.kill()
    assert two_models.first_group[0].stream(completion(1)).status == 503


def test_a_dead_coordinator_does_not_hide_why_the_others_refuse(start_cluster):
    cluster = start_cluster("--gateway", workers=2)
    wait_until(cluster.gateway.healthy)
    for node in (*cluster.workers, cluster.coordinators[0]):
        node.kill()
    wait_until(lambda: not any(node.healthy() for node in [cluster.gateway, *cluster.coordinators[1:]]))
    for seed in range(2):
        refusal = cluster.gateway.post("/v1/completions", completion(seed))
        assert refusal.status == 503 and "no live worker holds" in refusal.json()["error"]["message"]
