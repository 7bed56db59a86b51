"""Neighbouring releases serve together, so an upgrade and its undoing roll through a cluster under load."""

import contextlib
import itertools
import json
import os
import signal
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import next_release
import openai
import pytest
from harness import MOEHUB, PATIENCE, completion, moehub, wait_until

USERS = 6
LENGTH = 200


class StockClients:
    """Users of OpenAI's SDK, without retries. Half of them send each request twice, with a key."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._bodies = [completion(seed, max_tokens=LENGTH) for seed in range(2 * USERS + 1)]
        self._expected = [answer["token_ids"] for answer in cluster.reference(self._bodies)]
        self._answers = [0] * USERS
        self._streams = {}  # by key and body

    def _ask(self, key, index):
        url, model = f"{self._cluster.gateway.url}/v1", self._cluster.model_id
        with openai.OpenAI(base_url=url, api_key="none", max_retries=0, timeout=PATIENCE) as client:
            body, headers = self._bodies[index], {"Idempotency-Key": key} if key else {}
            reply = client.completions.create(
                model=model, prompt=body["prompt"], stream=True, extra_body=body, extra_headers=headers
            )
            choices = [choice.to_dict() for chunk in reply for choice in chunk.choices]
        assert [token for it in choices for token in it.get("token_ids") or []] == self._expected[index]
        stream = reply.response.headers["X-Stream-Id"]
        assert not key or self._streams.setdefault((key, index), stream) == stream

    def _live(self, user, stop):
        earlier = None
        for turn in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(user)):
            request = (uuid.uuid4().hex if user % 2 else None, turn % len(self._bodies))
            self._ask(*request)
            self._answers[user] += 1
            if earlier and user % 2:
                self._ask(*earlier)
            earlier = request

    @contextlib.contextmanager
    def asking(self):
        stop = threading.Event()
        with ThreadPoolExecutor(USERS) as pool:
            self._users = [pool.submit(self._live, user, stop) for user in range(USERS)]
            try:
                yield
                self.progress()
            finally:
                stop.set()
        for user in self._users:
            user.result()

    def progress(self):
        before = list(self._answers)

        def all_answered():
            for user in self._users:
                assert not user.done(), user.result()
            return all(now > then for now, then in zip(self._answers, before, strict=True))

        wait_until(all_answered, "every user to get an answer")

    def assert_each_was_saved_and_charged_once(self):
        for request in list(self._streams):
            self._ask(*request)
        (usage,) = json.loads(moehub("usage", "--dir", self._cluster.dir, "--json").stdout)["keys"].values()
        count = sum(self._answers)
        assert (usage["requests"], usage["completion_tokens"]) == (count, count * LENGTH)


def install(node, program):
    node.argv = [str(program), *node.argv[1:]]
    node.restart()


def roll(cluster, nodes, program, clients):
    config = cluster.dir / "cluster.toml"
    for node in nodes:
        clients.progress()
        moehub("drain", "--config", config, node.name)
        node.kill(signal.SIGTERM)
        install(node, program)
        moehub("wait", "--config", config, node.name)


def formats_of(cluster):
    return [node.status()["store_format"] for node in cluster.coordinators]


@pytest.fixture(scope="module")
def next_program(tmp_path_factory):
    if not os.environ.get("MOEHUB_TEST_REBUILDS"):
        pytest.skip("it builds everything again, so only `make test-rebuilds` runs it")
    return os.environ.get("MOEHUB_NEXT") or next_release.build_in(tmp_path_factory.mktemp("next") / "moehub")


def test_the_next_releases_changes_still_apply():
    assert next_release.STORED_MARK in next_release.changed_sources()["src/base/request.h"]


@pytest.mark.parametrize(("layout", "groups"), [("spans", 2), ("per-layer", 1), ("mixed", 1)])
def test_an_upgrade_rolls_through_a_cluster_under_load(start_cluster, next_program, layout, groups):
    cluster = start_cluster("--gateway", layout=layout, groups=groups)
    cluster.wait_calm()
    before = formats_of(cluster)
    last = cluster.coordinators[2::3]
    first = cluster.workers + [node for node in cluster.coordinators if node not in last]
    clients = StockClients(cluster)
    with clients.asking():
        roll(cluster, first, next_program, clients)
        assert formats_of(cluster) == before
        roll(cluster, [first[-1], first[0]], MOEHUB, clients)
        roll(cluster, [first[-1], *last, first[0]], next_program, clients)
        wait_until(lambda: formats_of(cluster) == [old + 1 for old in before], "the next format")
    install(cluster.gateway, next_program)
    wait_until(cluster.gateway.healthy)
    clients.assert_each_was_saved_and_charged_once()

    late = cluster.coordinators[0]
    late.kill()
    stored = [path.read_bytes() for path in (late.data_dir / "records").iterdir() if path.is_file()]
    assert any(next_release.STORED_MARK.encode() in contents for contents in stored)
    install(late, MOEHUB)
    log = cluster.folder / f"{late.name}-restarted.log"
    wait_until(lambda: f"has format version {before[0] + 1}" in log.read_text(), "the old program's refusal")
    assert not late.healthy()
