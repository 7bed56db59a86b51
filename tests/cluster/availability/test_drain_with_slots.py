"""A stream that only holds its key's slot is no open answer."""

import signal

from harness import moehub


def test_an_unread_background_stream_of_a_limited_key_does_not_hold_up_a_drain(start_cluster):
    # At this pace the stream would take twenty minutes.
    cluster = start_cluster("--keys", workers=2, rtt_ms=40)
    key = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ann", "--max-streams", 8).stdout.strip()
    body = {"input": "Hi", "background": True, "ignore_eos": True, "max_output_tokens": 30_000}
    assert cluster.coordinators[0].post("/v1/responses", body, key=key).status == 200
    cluster.coordinators[0].kill(signal.SIGTERM)
