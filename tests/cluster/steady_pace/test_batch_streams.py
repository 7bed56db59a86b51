"""Which stream `moehub batch` takes for a request's answer, however its earlier ones ended."""

import contextlib
import json

import pytest
from harness import Cluster, moehub, wait_until

LONG = {"max_tokens": 300, "ignore_eos": True}
SLOW = {"rtt_ms": 100}  # A long answer takes over half a minute.
BODIES = {
    "/v1/completions": {"prompt": "Hi"} | LONG,
    "/v1/chat/completions": {"messages": [{"role": "user", "content": "Hi"}]} | LONG,
    "/v1/responses": {"input": "Hi"} | LONG,
}


class Batch:
    """A request to each API, named by its URL."""

    def __init__(self, cluster, folder, exits, **fields):
        self.cluster, self.exits = cluster, exits
        self.given, self.out = folder / "in", folder / "out"
        self.bodies = {url: body | fields for url, body in BODIES.items()}
        # Refusals tell the keys, and use none up.
        self.write({url: {} for url in BODIES})
        self.run(exit_code=1)
        self.first_keys = {line["custom_id"]: line["id"][:42] + "-1" for line in self.lines()}
        self.write(self.bodies)

    @property
    def node(self):
        return self.cluster.coordinators[0]

    def write(self, bodies):
        lines = [{"custom_id": url, "url": url, "body": body} for url, body in bodies.items()]
        self.given.write_text("\n".join(map(json.dumps, lines)))

    def lines(self):
        return [json.loads(line) for line in self.out.read_text().splitlines()]

    def run(self, exit_code=0, lines=()):
        self.out.write_text("\n".join(map(json.dumps, lines)))
        done = moehub("batch", self.given, "--out", self.out, "--dir", self.cluster.dir, check=False)
        assert done.returncode == exit_code, done.stderr
        return {line["custom_id"]: line["response"] for line in self.lines()}

    def begin_and_stop(self):
        """Leaves the streams that the command of 0.12.0 would, and returns their ids."""
        ids = []
        for url, body in self.bodies.items():
            sent = body | {"service_tier": "flex", "stream": True}
            begun = self.node.post(url, sent, headers={"Idempotency-Key": self.first_keys[url]})
            assert begun.status == 200
            ids += begun.stream_id.split(",")
            begun.close()
        return ids

    def begin_and_end(self, end):
        """The cluster must be SLOW, and is then restarted at full speed."""
        ids = self.begin_and_stop()
        for stream in ids:
            end(stream)
        self.cluster.stop()
        self.cluster = self.exits.enter_context(Cluster(self.cluster.folder, rtt_ms=0, set="deadline_s=600"))
        return ids

    def begin_and_miss_the_deadline(self):
        def is_late(stream):
            return "deadline_exceeded" in self.node.resume(stream).text()

        return self.begin_and_end(lambda stream: wait_until(lambda: is_late(stream)))

    def are_gone(self, ids):
        def is_gone(stream):
            return "stream_not_found" in self.node.resume(stream).text()

        return all(map(is_gone, ids))


@pytest.fixture
def batch_on(tmp_path):
    with contextlib.ExitStack() as exits:
        yield lambda cluster, **fields: Batch(cluster, tmp_path, exits, **fields)


def ids_in(responses):
    return sorted(stream for it in responses.values() for stream in it["request_id"].split(","))


def assert_whole(responses):
    usages = [responses[url]["body"]["usage"] for url in BODIES]
    assert [it.get("completion_tokens", it.get("output_tokens")) for it in usages] == [300] * 3


def test_a_cancel_is_an_error_in_every_api(start_cluster, batch_on):
    batch = batch_on(start_cluster(**SLOW))
    ids = batch.begin_and_end(lambda stream: batch.node.cancel(stream).json())
    responses = batch.run(exit_code=1)
    assert [it["status_code"] for it in responses.values()] == [409] * 3
    assert {it["body"]["error"]["code"] for it in responses.values()} == {"cancelled"}
    assert ids_in(responses) == sorted(ids)
    assert_whole(batch.run())

    as_0_12_wrote = batch.lines()
    as_0_12_wrote[0]["response"]["body"] = batch.node.get(f"/v1/responses/{ids[-1]}").json()
    batch.run(exit_code=1, lines=as_0_12_wrote)


def test_a_request_keeps_its_second_stream_once_its_first_is_forgotten(
    start_cluster, shared_cluster, batch_on
):
    batch = batch_on(start_cluster(**SLOW, set="deadline_s=5"))
    batch.begin_and_miss_the_deadline()
    assert_whole(batch.run())
    # On a cluster that has never had the later keys, going back to the first would join these.
    batch.cluster = shared_cluster
    assert set(batch.begin_and_stop()).isdisjoint(ids_in(batch.run()))


def test_every_stream_of_an_unstored_request_is_erased(start_cluster, batch_on):
    batch = batch_on(start_cluster(**SLOW, set="deadline_s=5"), store=False)
    late = batch.begin_and_miss_the_deadline()
    answers = batch.run()
    assert batch.are_gone(late + ids_in(answers))
    assert_whole(answers)


@pytest.mark.parametrize("store", [False, True])
def test_it_joins_the_streams_that_the_last_release_began(shared_cluster, batch_on, store):
    batch = batch_on(shared_cluster, store=store)
    begun = batch.begin_and_stop()
    assert ids_in(batch.run()) == sorted(begun)
    assert batch.are_gone(begun) != store


def test_a_body_may_nest_as_deeply_as_the_api_allows(shared_cluster, batch_on):
    assert_whole(batch_on(shared_cluster, unknown=json.loads("[" * 31 + "]" * 31)).run())


def test_the_failed_choices_of_an_unstored_list_are_erased(start_cluster, batch_on, monkeypatch):
    for url in ("/v1/completions", "/v1/chat/completions"):
        monkeypatch.setitem(BODIES[url], "n", 3)
    batch = batch_on(start_cluster(**SLOW, set="deadline_s=5"), store=False)
    late = batch.begin_and_miss_the_deadline()
    assert batch.node.request("DELETE", f"/v1/streams/{late[1]}").status == 200
    batch.run()
    assert batch.are_gone(late)
