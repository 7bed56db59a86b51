"""Runs `moehub bench` against a throwaway cluster on this machine."""

import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

# Not /tmp, which may be held in memory: saving must cost what a disk costs.
SCRATCH = "/var/tmp"


@contextlib.contextmanager
def local_cluster(moehub: Path, *options: str, rtt_ms: str = "0.3") -> Iterator[Path]:
    """Runs `moehub up` (by default at the Fernhollow round trip) and gives its folder once it can answer."""
    with tempfile.TemporaryDirectory(prefix="moehub-", dir=SCRATCH) as scratch:
        folder = Path(scratch) / "cluster"
        with cluster_in(folder, moehub, "--rtt-ms", rtt_ms, *options):
            yield folder


@contextlib.contextmanager
def cluster_in(folder: Path, moehub: Path, *options: str) -> Iterator[None]:
    """The same in a folder that stays, with the nodes' logs."""
    argv = [str(moehub), "up", "--dir", str(folder), "--port", "0", *options]
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as cluster:
        try:
            while not (folder / "nodes.json").exists():
                if cluster.poll() is not None:
                    raise SystemExit("The cluster did not start.")
                time.sleep(0.1)
            yield
        finally:
            cluster.terminate()
