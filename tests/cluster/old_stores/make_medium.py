"""Makes a whole folder of `moehub up --preset medium`, for test_old_stores.py. Run it as make.py is run.

Version 0.6.0 chooses one_busy_copy only on a machine with 19 cores or more.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import Cluster, completion, wait_until
from make import far_future


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        options = {"preset": "medium", "workers": None, "layout": None, "set": "reader_grace_s=0"}
        with Cluster(scratch, env=far_future(), **options) as cluster:
            node = cluster.coordinators[0]
            bodies = [completion(1, max_tokens=8), completion(2, max_tokens=30_000)]
            finished, parked = node.stream(bodies[0]).read(), node.stream(bodies[1]).read(3)
            parked.close()
            wait_until(lambda: node.status()["running_streams"] == 0)
        streams = {"finished": finished.stream_id, "parked": parked.stream_id}
        (cluster.dir / "streams.json").write_text(json.dumps(streams))
        shutil.rmtree(cluster.dir / "logs")
        (cluster.dir / "secret").write_text("only for tests " * 4)
        file = cluster.dir / "cluster.toml"
        file.write_text(file.read_text().replace(f"{cluster.dir}/", ""))
        with tarfile.open(Path(__file__).with_name(f"{sys.argv[1]}-medium.tar.xz"), "w:xz") as archive:
            archive.add(
                cluster.dir,
                "up",
            )


if __name__ == "__main__":
    main()
