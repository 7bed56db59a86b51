"""`unstored_retention_s` decides how long a `store: false` stream, and so its cached prompt, stays."""

from harness import completion, wait_until


def test_only_an_unstored_stream_goes_after_that_time(start_cluster):
    node = start_cluster(set="unstored_retention_s=1").coordinators[0]
    stored, unstored = (node.stream(completion(1, store=store)).read() for store in (True, False))
    wait_until(lambda: node.resume(unstored.stream_id).status == 404, "it to expire", timeout=45)
    assert node.resume(stored.stream_id).read().tokens == stored.tokens


def test_a_keyed_retry_joins_its_stream_after_the_setting_has_changed(cluster):
    node = cluster.coordinators[0]
    body, headers = completion(1, store=False), {"Idempotency-Key": "one"}
    first = node.stream(body, headers=headers).read()
    config = cluster.dir / "cluster.toml"
    config.write_text(config.read_text().replace("[settings]", "[settings]\nunstored_retention_s = 1800"))
    node.restart()
    cluster.wait_calm()
    again = node.stream(body, headers=headers).read()
    assert (again.stream_id, again.tokens) == (first.stream_id, first.tokens)
