"""Makes a fixture for test_old_stores.py:  MOEHUB=RELEASED_BINARY PYTHONPATH=.. python3 make.py NAME

It needs `faketime`, which dates the records far ahead so that they never expire.
"""

import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, completion, wait_until


def fill(cluster: Cluster, seed: int, key: str) -> list[dict]:
    node = cluster.coordinators[0]
    chat = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 5, "stream": True, "stop": ["zz"]}
    response = {"input": "Hi", "max_output_tokens": 5, "metadata": {"a": "b"}, "stream": True}
    whole = [
        node.stream(completion(seed, max_tokens=8, top_k=7), headers={"Idempotency-Key": key}).read(),
        node.post("/v1/chat/completions", chat).read(),
        node.post("/v1/responses", response).read(),
    ]
    cancelled, parked = (node.stream(completion(seed + n, max_tokens=30_000)).read(3) for n in (1, 2))
    parked.close()
    assert node.cancel(cancelled.stream_id).status == 200
    streams = [{"id": one.stream_id, "chunks": one.chunks} for one in [*whole, cancelled.read()]]
    return [*streams, {"id": parked.stream_id, "seed": seed + 2}]


def far_future() -> dict[str, str]:
    library = subprocess.check_output(["faketime", "now", "printenv", "LD_PRELOAD"], text=True).strip()
    return {"LD_PRELOAD": library, "FAKETIME": "+60y", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        with Cluster(scratch, env=far_future(), rtt_ms=20, set="reader_grace_s=0.1") as cluster:
            # The restart puts the first half into a table, and the kill leaves the second in the log.
            streams = fill(cluster, 10, "k")
            for node in cluster.coordinators:
                node.restart()
            cluster.wait_calm()
            streams += fill(cluster, 20, "l")
            wait_until(lambda: cluster.coordinators[0].status()["running_streams"] == 0)
            for node in cluster.coordinators:
                node.kill()
        (cluster.dir / "streams.json").write_text(json.dumps(streams))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}.tar.xz"), "w:xz") as archive:
            for name in ["streams.json", *(f"{node.name}/records" for node in cluster.coordinators)]:
                archive.add(cluster.dir / name, name)


if __name__ == "__main__":
    main()
