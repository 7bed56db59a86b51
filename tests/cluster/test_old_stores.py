"""Data folders that released versions wrote open whole."""

import json
import tarfile
from pathlib import Path

import pytest
from harness import completion

FIXTURES = Path(__file__).parent / "old_stores"


def text_of(chunks):
    parts = [chunk.get("delta") for chunk in chunks]
    for choice in (choice for chunk in chunks for choice in chunk.get("choices", [])):
        parts += [choice.get("text"), choice.get("delta", {}).get("content"), choice.get("finish_reason")]
    return "".join(part or "" for part in parts)


@pytest.mark.parametrize("release", ["a245ac9", "86386fb"])
def test_every_stream_is_there(start_cluster, release):
    cluster = start_cluster(rtt_ms=2)
    for node in cluster.coordinators:
        node.kill()
        node.wipe()
    with tarfile.open(FIXTURES / f"{release}.tar.xz") as archive:
        archive.extractall(cluster.dir)
    streams = json.loads((cluster.dir / "streams.json").read_text())
    assert len(streams) == 10

    for _ in ("upgraded", "started again"):
        for node in cluster.coordinators:
            node.restart()
        cluster.wait_calm()
        assert not any(row["disk_damaged_at"] for row in cluster.coordinators[0].status()["nodes"])
        for node in cluster.coordinators:
            for stream in streams:
                resumed = node.resume(stream["id"])
                if "seed" in stream:
                    expected = cluster.expected(completion(stream["seed"], max_tokens=30))
                    assert resumed.read(30).tokens == expected
                    resumed.close()
                else:
                    assert text_of(resumed.read().chunks) == text_of(stream["chunks"]) != ""

    repeated = node.stream(completion(10, max_tokens=8, top_k=7), headers={"Idempotency-Key": "k"})
    assert repeated.stream_id == streams[0]["id"]
