#!/usr/bin/env python3
"""The Fernhollow run on this machine: demo.py MOEHUB [more options for `moehub bench`]."""

import json
import subprocess
import sys
from pathlib import Path

from local_cluster import local_cluster

FULL_USERS = 400
# With fewer cores than the run has machines, the full load would measure the scheduler.
FULL_CORES = 16


def main(moehub: str, *bench_options: str) -> int:
    print("Starting 3 coordinators and 15 workers, with 0.3 ms added to each round trip.", flush=True)
    with local_cluster(Path(moehub), "--preset", "fernhollow") as folder:
        cores = json.loads((folder / "nodes.json").read_text())["cores"]
        users = FULL_USERS * min(cores, FULL_CORES) // FULL_CORES
        checked = min(cores * 2, 32)
        if users < FULL_USERS:
            print(f"With {cores} cores here, the load is scaled down from {FULL_USERS} users to {users}.")
        print(f"{users} users ask for 2,000-token answers to prompts of about 1,000 tokens.", flush=True)
        load = ["--dir", str(folder), "--users", str(users), "--check", str(checked)]
        return subprocess.run([moehub, "bench", *load, *bench_options], check=False).returncode


if __name__ == "__main__":
    if len(sys.argv) < 2 or sys.argv[1].startswith("-"):
        sys.exit(__doc__)
    try:
        sys.exit(main(*sys.argv[1:]))
    except KeyboardInterrupt:
        sys.exit(130)
