"""Has a release upgrade a fixture:  MOEHUB=RELEASED_BINARY PYTHONPATH=.. python3 make_upgraded.py OLD NAME

Up to 0.9.0 an upgrade left most old values in place and added to others, so such a store has several forms.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, wait_until
from saved_streams.test_old_stores import FIXTURES, stop_and_replace_stores


def main() -> None:
    old, name = sys.argv[1:]
    with tempfile.TemporaryDirectory() as scratch:
        with Cluster(scratch, rtt_ms=20, set="reader_grace_s=0.1") as cluster:
            stop_and_replace_stores(cluster, old)
            for node in cluster.coordinators:
                node.restart()
            cluster.wait_calm()
            for stream in json.loads((cluster.dir / "streams.json").read_text()):
                if "seed" in stream:
                    cluster.coordinators[0].resume(stream["id"]).read(20).close()
            wait_until(lambda: cluster.coordinators[0].status()["running_streams"] == 0)
            for node in cluster.coordinators:
                node.kill()
        with tarfile.open(Path(FIXTURES, f"{old}-then-{name}.tar.xz"), "w:xz") as archive:
            for part in ["streams.json", *(f"{node.name}/records" for node in cluster.coordinators)]:
                archive.add(cluster.dir / part, part)


if __name__ == "__main__":
    main()
