"""A stream goes on with another group's workers when its own are gone, full or leaving."""

import itertools
import json
import signal
import time

import pytest
from harness import completion, moehub, wait_until

ROUND_TRIP_MS = 4
# A token takes a round trip or more, so such an answer lasts two minutes.
ENDLESS = 30_000


class Client:
    """Sends keyed requests through the gateway of two groups, of which group 0 has the first four workers."""

    def __init__(self, start_cluster, **options):
        self.cluster = start_cluster(
            "--gateway", "--keys", groups=2, workers=8, rtt_ms=ROUND_TRIP_MS, **options
        )
        self.door = self.cluster.gateway
        for node in self.cluster.coordinators:
            wait_until(
                lambda node=node: all(row["computes"] for row in node.status()["groups"]), "two groups"
            )
        self.began = time.monotonic()
        self.seeds = itertools.count()
        self.lengths = []

    def ask(self, seed):
        body = completion(seed, max_tokens=ENDLESS)
        return self.door.stream(body, headers={"Idempotency-Key": f"key-{seed}"}).read(3)

    def open_in_group_0(self, count):
        """The answers by seed. Those that their keys send to the other group are cancelled."""
        answers = {}
        while len(answers) < count:
            seed = next(self.seeds)
            answers[seed] = self.ask(seed)
            if not answers[seed].stream_id.startswith("0000"):
                self.cancel(answers.pop(seed))
        return answers

    def cancel(self, answer):
        self.lengths.append(self.door.cancel(answer.stream_id).json()["length"])
        assert answer.read().error["code"] == "cancelled"
        assert answer.indexes == list(range(self.lengths[-1]))

    def read_new_tokens(self, answers):
        more_than_exist = int((time.monotonic() - self.began) * 1000 / ROUND_TRIP_MS) + 100
        for answer in answers.values():
            assert len(answer.read(more_than_exist).tokens) == more_than_exist, answer.error

    def finish_and_check(self, answers):
        for seed, answer in answers.items():
            retry = self.ask(seed)
            self.cancel(answer)
            assert (retry.stream_id, retry.read().tokens) == (answer.stream_id, answer.tokens)
            assert answer.tokens == self.cluster.expected(completion(seed, max_tokens=len(answer.tokens)))
        used = json.loads(moehub("usage", "--dir", self.cluster.dir, "--json").stdout)["total"]
        assert (used["requests"], used["prompt_tokens"]) == (len(self.lengths), 20 * len(self.lengths))
        assert used["completion_tokens"] == sum(self.lengths)
        for node in self.cluster.serving():
            wait_until(lambda node=node: node.status()["guest_streams"] == 0, "the guests to leave")


@pytest.mark.parametrize(
    ("fault", "layout"), [("kill", "spans"), ("freeze", "per-layer"), ("terminate", "mixed")]
)
def test_streams_outlive_all_the_workers_of_their_group(start_cluster, fault, layout):
    client = Client(start_cluster, layout=layout, set="drain_time_s=1")
    answers = client.open_in_group_0(4)
    for worker in client.cluster.workers[:4]:
        if fault == "freeze":
            worker.freeze()
        else:
            worker.kill(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
    client.read_new_tokens(answers)
    answers |= client.open_in_group_0(2)
    client.cluster.wait_healthy()
    wait_until(lambda: client.cluster.node("c0").status()["streams_away"] == len(answers), "the status")
    client.finish_and_check(answers)


def test_guests_outlive_a_keeper_and_a_host(start_cluster):
    client = Client(start_cluster)
    for worker in client.cluster.workers[:4]:
        worker.kill()
    answers = client.open_in_group_0(6)
    client.cluster.node("c1").kill()
    client.cluster.node("c4").freeze()
    client.read_new_tokens(answers)
    client.cluster.node("c4").wake()
    client.finish_and_check(answers)


def test_keyed_requests_use_another_group_when_theirs_is_full(start_cluster):
    client = Client(start_cluster, coordinators=1, set=["max_running_streams=3", "queue_timeout_s=100"])
    answers = client.open_in_group_0(5)
    wait_until(lambda: client.cluster.node("c1").status()["guest_streams"] >= 2, "guests")
    client.finish_and_check(answers)


def test_chaos_takes_a_groups_workers_away(tmp_path):
    size = ["--groups", 2, "--workers", 8, "--faults", 2, "--users", 30, "--distinct", 100]
    done = moehub("chaos", "--dir", tmp_path, "--only", "lose-workers", *size)
    assert "0 failed streams, 0 violations" in done.stdout
