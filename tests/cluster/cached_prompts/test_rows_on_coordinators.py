"""In the per-layer layout the caches are on the coordinators, and so are the blocks on disk."""

from harness import completion, wait_until

BODY = completion(1, 2 * 128 + 5, 2)
LABEL_BYTES = 76


def files(cluster, pattern="*"):
    return [path for node in cluster.coordinators for path in node.data_dir.glob(f"checkpoints-*/{pattern}")]


def start_with_blocks_on_disk(start_cluster):
    cluster = start_cluster(layout="per-layer", coordinators=1)
    answer = cluster.coordinators[0].stream(BODY).read()
    for kind in ("full", "window"):
        pattern = f"*-{kind}.labels"
        wait_until(
            lambda pattern=pattern: any(has_block_1(path) for path in files(cluster, pattern)), pattern
        )
    return cluster, answer


def has_block_1(labels):
    """docs/internals/caches.md has the format."""
    return 1 in labels.read_bytes()[48::LABEL_BYTES]


def test_a_prefix_outlasts_its_coordinator_and_goes_with_its_streams(start_cluster):
    cluster, first = start_with_blocks_on_disk(start_cluster)
    node = cluster.coordinators[0]
    node.restart()
    cluster.wait_calm()
    wait_until(
        lambda: "engine.disk_vouched_for" in node.get("/metrics").text(), "the blocks to be vouched for"
    )
    second = node.stream(BODY | {"stream_options": {"include_usage": True}})
    assert cluster.finish(second) == cluster.expected(BODY)
    assert second.chunks[-1]["usage"]["prompt_tokens_details"]["cached_tokens"] == 256

    for answer in (first, second):
        assert node.request("DELETE", f"/v1/streams/{answer.stream_id}").status == 200
    wait_until(lambda: not files(cluster), "the files to go")


def test_a_coordinator_deletes_the_blocks_of_an_earlier_layout(start_cluster):
    cluster = start_cluster(coordinators=1)
    node = cluster.coordinators[0]
    left = node.data_dir / "checkpoints-2" / "layers-0-7-full.rows"
    left.parent.mkdir()
    left.write_bytes(b"rows")
    node.restart()
    cluster.wait_healthy()
    assert not left.parent.exists()
