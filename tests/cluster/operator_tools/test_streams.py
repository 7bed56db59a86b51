"""`moehub streams` shows an admin every key's streams without their text, and cancels them."""

import json

from harness import Response, completion, moehub, wait_until

ENDLESS = 30000


def add_key(cluster, name, *options):
    return moehub("key", "add", "--file", cluster.dir / "keys.toml", name, *options).stdout.strip()


def listed(cluster, *options):
    done = moehub("streams", "--dir", cluster.dir, "--json", *options)
    return {stream["id"]: stream for stream in json.loads(done.stdout)["streams"]}


def cancel(cluster, stream_id, *options):
    return moehub("streams", "cancel", stream_id, "--dir", cluster.dir, *options, check=False)


def test_an_admin_sees_and_cancels_other_keys_streams_in_every_group(start_cluster):
    cluster = start_cluster("--keys", groups=2, rtt_ms=20)
    cluster.wait_calm()
    keys = {name: add_key(cluster, name) for name in ("ana", "bob")}
    streams = {}

    def begin_one_more():
        number = len(streams)
        name = ("ana", "bob")[number % 2]
        body = completion(number, max_tokens=ENDLESS, prompt="a confidential merger", user="confidential")
        node = cluster.coordinators[number % len(cluster.coordinators)]
        answer = node.stream(body, key=keys[name]).read(3)
        streams[answer.stream_id] = name, body, answer
        return number > 1 and len({stream_id[:4] for stream_id in streams}) == 2

    wait_until(begin_one_more, "a stream in each group")
    shown = listed(cluster)
    assert shown.keys() == streams.keys()
    for stream_id, (name, _, _) in streams.items():
        row = shown[stream_id]
        assert (row["key"], row["group"], row["max_tokens"]) == (name, int(stream_id[:4], 16), ENDLESS)
        assert row["tokens"] >= 3 and row["prompt_tokens"] > 0
    wait_until(lambda: {(it["state"], it["readers"]) for it in listed(cluster).values()} == {("decoding", 1)})
    assert {row["key"] for row in listed(cluster, "--key", "ana").values()} == {"ana"}
    table = moehub("streams", "--dir", cluster.dir).stdout
    assert all(stream_id in table for stream_id in streams)
    assert "confidential" not in table + "".join(
        it.get("/admin/streams").text() for it in cluster.coordinators
    )

    for stream_id, (name, body, answer) in streams.items():
        done = cancel(cluster, f"cmpl-{stream_id}")
        assert done.returncode == 0, done.stderr
        assert answer.read().error["code"] == "cancelled"
        assert f"after {len(answer.tokens)} tokens: cancelled" in done.stdout
        assert answer.tokens == cluster.expected(body | {"max_tokens": len(answer.tokens)})
        for node in cluster.coordinators:
            ending = node.cancel(stream_id, key=keys[name]).json()
            assert (ending["finish_reason"], ending["length"]) == ("cancelled", len(answer.tokens))
        assert cluster.coordinators[0].resume(stream_id).status == 404, "the admin still cannot read it"
    wait_until(lambda: not listed(cluster), "an empty list")
    again = cancel(cluster, stream_id)
    assert again.returncode == 1 and "no unfinished stream" in again.stderr


def test_only_an_admin_may_list_or_cancel(start_cluster):
    cluster = start_cluster("--keys", rtt_ms=20)
    answer = cluster.coordinators[0].stream(completion(1, max_tokens=ENDLESS)).read(1)
    for key in (add_key(cluster, "ana"), add_key(cluster, "watcher", "--monitor")):
        listing = moehub("streams", "--dir", cluster.dir, "--api-key", key, check=False)
        for done in (listing, cancel(cluster, answer.stream_id, "--api-key", key)):
            assert done.returncode == 1 and "admin key" in done.stderr and not done.stdout
    for nonsense in ("x", "../nodes/w0/drain?", "0" * 32):
        assert "no unfinished stream" in cancel(cluster, nonsense).stderr
    assert answer.stream_id in listed(cluster)


def test_queued_and_parked_streams_are_listed_and_one_dead_coordinator_stops_nothing(start_cluster):
    settings = ["max_running_streams=3", "reader_grace_s=0.1", "queue_timeout_s=600"]
    cluster = start_cluster(rtt_ms=20, set=settings)
    first, _, last = cluster.coordinators
    left = first.stream(completion(0, max_tokens=ENDLESS)).read(1)
    left.close()
    wait_until(lambda: listed(cluster)[left.stream_id]["state"] == "parked", "the stream to park")

    sent = [first.send_only(completion(seed, max_tokens=ENDLESS)) for seed in range(1, 9)]
    wait_until(lambda: len(listed(cluster)) == 1 + len(sent), "every request to show")
    queued = [row for row in listed(cluster).values() if row["state"] == "queued"]
    assert queued and all(row["tokens"] == 0 and row["prompt_tokens"] == 20 for row in queued)

    last.kill()
    listing = moehub("streams", "--dir", cluster.dir)
    assert left.stream_id in listing.stdout and last.url in listing.stderr
    assert cancel(cluster, left.stream_id).returncode == 0
    assert first.cancel(left.stream_id).json()["finish_reason"] == "cancelled"

    begun = set()

    # A request that has just left the queue may be in no list until its record is saved.
    def cancel_all_that_have_begun():
        rows = listed(cluster)
        for stream_id in (stream_id for stream_id, row in rows.items() if row["state"] != "queued"):
            begun.add(stream_id)
            done = cancel(cluster, stream_id)
            assert done.returncode == 0 or "no coordinator" in done.stderr
        return not rows and len(begun - {left.stream_id}) == len(sent)

    wait_until(cancel_all_that_have_begun, "the queue to empty")
    assert all(Response(connection).read().error["code"] == "cancelled" for connection in sent)
