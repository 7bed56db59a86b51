"""Usage is what clients got, whatever fails."""

import concurrent.futures
import contextlib
import http.client
import json
import os
import random
import threading
import time

import last_release
import pytest
from harness import MOEHUB, completion, moehub, wait_until

COUNTS = ("requests", "prompt_tokens", "completion_tokens")
NOT_ANSWERED = (ConnectionError, http.client.HTTPException)


def counts_in(usage):
    return tuple(sum(counts[name] for counts in usage["keys"].values()) for name in COUNTS)


def usage_of(cluster):
    return counts_in(json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout))


def replace_disk(cluster, node):
    cluster.wait_calm()
    node.kill()
    node.wipe()
    node.restart()
    moehub(
        "wait", "--dir", cluster.dir, node.name, *(["--api-key", cluster.api_key] if cluster.api_key else [])
    )


def test_a_wiped_disk_loses_no_usage(cluster):
    first = cluster.coordinators[0]
    streams = [first.stream(completion(seed)).read() for seed in range(10)]
    assert first.request("DELETE", f"/v1/streams/{streams[0].stream_id}").status == 200
    for node in cluster.coordinators:
        replace_disk(cluster, node)
    assert usage_of(cluster) == (10, 200, 400)


def test_streams_that_are_resumed_round_the_coordinators_count_once(start_cluster):
    cluster = start_cluster(rtt_ms=1)

    def read_in_turns(seed):
        answer = cluster.coordinators[0].stream(completion(seed, max_tokens=600)).read(50)
        stream_id, got = answer.stream_id, len(answer.tokens)
        while got < 600:
            answer.close()
            answer = cluster.coordinators[got // 50 % 3].resume(stream_id, got).read(50)
            got += len(answer.tokens)
        answer.close()

    with concurrent.futures.ThreadPoolExecutor(20) as clients:
        list(clients.map(read_in_turns, range(20)))
    assert usage_of(cluster) == (20, 400, 12_000)


def test_a_stream_that_is_left_or_erased_counts_all_that_was_delivered(start_cluster):
    cluster = start_cluster(rtt_ms=2, set="reader_grace_s=0.1")
    first, second, third = cluster.coordinators
    answer = first.stream(completion(1, max_tokens=4000)).read(45)
    first.kill()
    delivered = len(answer.read().tokens)
    left = counts_in(second.get("/usage").json())
    assert left[:2] == (1, 20) and delivered <= left[2] <= delivered + 64
    assert third.request("DELETE", f"/v1/streams/{answer.stream_id}").status == 200
    assert left[2] <= usage_of(cluster)[2] <= delivered + 64


def test_tokens_that_only_a_dead_driver_had_are_not_charged(start_cluster):
    cluster = start_cluster(rtt_ms=2, set="stall_timeout_s=2")
    cluster.wait_calm()
    first, *peers = cluster.coordinators
    answer = first.stream(completion(1, max_tokens=30000)).read(45)
    for node in peers:
        node.freeze()
    delivered = len(answer.read().tokens)  # until it gives up, well ahead of its saves
    for node in cluster.coordinators:
        node.kill()
    for node in peers:
        node.restart()
    wait_until(lambda: peers[0].healthy() and peers[0].get("/usage").status == 200, "a reading")
    saved = counts_in(peers[0].get("/usage").json())
    assert saved[2] >= delivered
    assert peers[0].request("DELETE", f"/v1/streams/{answer.stream_id}").status == 200
    first.restart()
    cluster.wait_calm()
    assert usage_of(cluster) == saved


SHORT_LIFE = ["deadline_s=4", "retention_s=1", "stall_timeout_s=2", "max_clock_skew_s=1"]


def let_a_stream_expire_ahead_of_its_saves(cluster):
    """The last coordinator is left dead. Returns the number of tokens that were delivered."""
    first, second, third = cluster.coordinators
    answer = first.stream(completion(1, max_tokens=30000)).read(45)
    third.kill()
    second.freeze()
    delivered = len(answer.read().tokens)
    time.sleep(6)  # for the deadline and the retention
    second.wake()
    wait_until(lambda: second.get(f"/v1/streams/{answer.stream_id}").status == 404, "the expiry")
    return delivered


def test_an_expired_stream_costs_at_most_64_more_and_waits_for_no_absent_peer(start_cluster):
    cluster = start_cluster(rtt_ms=2, set=SHORT_LIFE)
    cluster.wait_calm()
    delivered = let_a_stream_expire_ahead_of_its_saves(cluster)
    usage = usage_of(cluster)
    assert usage[:2] == (1, 20) and delivered <= usage[2] <= delivered + 64
    cluster.coordinators[2].restart()
    cluster.wait_calm()
    assert [counts_in(node.get("/usage").json()) for node in cluster.coordinators] == 3 * [usage]


@pytest.mark.rebuilds
@pytest.mark.parametrize("upgraded", [0, 1])
def test_such_a_stream_counts_beside_the_last_release(start_cluster, upgraded):
    program = os.environ.get("MOEHUB_LAST") or last_release.program()
    cluster = start_cluster(rtt_ms=2, set=SHORT_LIFE, program=program)

    def upgrade(node):
        node.argv = [str(MOEHUB), *node.argv[1:]]
        node.restart()
        cluster.wait_calm()

    cluster.wait_calm()
    upgrade(cluster.coordinators[upgraded])
    delivered = let_a_stream_expire_ahead_of_its_saves(cluster)
    usage = counts_in(cluster.coordinators[upgraded].get("/usage").json())
    assert usage[:2] == (1, 20) and delivered <= usage[2] <= delivered + 64
    cluster.coordinators[2].restart()
    cluster.wait_calm()
    for node in cluster.coordinators:
        assert [counts_in(one.get("/usage").json()) for one in cluster.coordinators] == 3 * [usage]
        upgrade(node)
    assert usage_of(cluster) == usage


class Clients:
    """Each sends keyed requests, again and again until it has the whole answer, and notes what it got."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.stopping = threading.Event()
        self.got = []  # the prompt's length and the answer's, for each stream

    def until_answered(self, send):
        def attempt():
            with contextlib.suppress(*NOT_ANSWERED):
                answer = send(random.choice(self.cluster.serving()))
                if answer.status not in (429, 503):
                    return answer
                answer.close()
            return None

        return wait_until(attempt, "an answer")

    def use(self, seed, choices):
        body = completion(seed, prompt_tokens=choices.randint(1, 40), max_tokens=choices.randint(1, 150))
        key = {"Idempotency-Key": f"key-{seed}"}
        answer = self.until_answered(lambda node: node.stream(body, headers=key))
        assert answer.status == 200, answer.text()
        stream_id = answer.stream_id
        if choices.random() < 0.2:
            answer.read(10).close()
            length = self.until_answered(lambda node: node.cancel(stream_id)).json()["length"]
            assert length >= len(answer.tokens)
        else:
            length = len(self.cluster.finish(answer))
        self.got.append((len(body["prompt"]), length))
        if choices.random() < 0.3:
            self.until_answered(lambda node: node.request("DELETE", f"/v1/streams/{stream_id}")).close()

    def work(self, number):
        choices = random.Random(number)
        for seed in range(number * 100_000, (number + 1) * 100_000):
            if self.stopping.is_set():
                return
            self.use(seed, choices)

    def counts(self):
        got = [(prompt, answer) for prompt, answer in list(self.got) if answer]
        return len(got), sum(prompt for prompt, _ in got), sum(answer for _, answer in got)

    def possible_counts(self):
        """A stream that was cancelled before its first token counts only if its prompt had been begun."""
        possible = {self.counts()}
        for prompt in (prompt for prompt, answer in self.got if not answer):
            possible |= {(requests + 1, prompts + prompt, answers) for requests, prompts, answers in possible}
        return possible

    def watch(self):
        """Every reading has all that was finished before it, and all that the last one had."""
        last, readings = (0, 0, 0), 0
        while not self.stopping.wait(0.1):
            least = tuple(map(max, last, self.counts()))
            last = counts_in(self.until_answered(lambda node: node.get("/usage")).json())
            assert all(count >= floor for count, floor in zip(last, least, strict=True)), (last, least)
            readings += 1
        return readings


def test_usage_is_what_clients_got_while_coordinators_fail_and_streams_expire(start_cluster):
    settings = ["retention_s=8", "deadline_s=15", "max_clock_skew_s=2", "queue_timeout_s=2"]
    cluster = start_cluster(rtt_ms=1, set=settings)
    clients = Clients(cluster)
    first, second, third = cluster.coordinators
    with concurrent.futures.ThreadPoolExecutor(13) as threads:
        working = [threads.submit(clients.work, number) for number in range(12)]
        watching = threads.submit(clients.watch)
        try:
            for node in (first, second):
                time.sleep(1)
                node.kill()
                time.sleep(1)
                node.restart()
                cluster.wait_calm()
            third.freeze()
            time.sleep(1.5)
            third.wake()
            for node in cluster.coordinators:
                replace_disk(cluster, node)
                time.sleep(1)
        finally:
            clients.stopping.set()
        for work in working:
            work.result()
        assert watching.result() > 10
    usage = usage_of(cluster)
    assert usage in clients.possible_counts()

    wait_until(lambda: 'name="usage.folded"' in first.get("/metrics").text(), "a fold", interval=0.5)
    for node in cluster.coordinators:
        node.kill()
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    for node in cluster.coordinators:
        assert counts_in(node.get("/usage").json()) == usage
