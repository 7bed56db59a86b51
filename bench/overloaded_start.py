#!/usr/bin/env python3
"""Starts 200 workers on too few cores, again and again, and checks every token that clients then get.

Each run keeps its answers and logs in a folder of --out. Refusals and explicit errors are counted, since such
a host may cause them. Only a broken promise fails the script.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import cluster_in

LAYOUTS = ("mixed", "spans", "mixed", "per-layer")


def run_once(moehub: Path, folder: Path, layout: str, workers: int) -> bool:
    folder.mkdir(parents=True)
    cluster, history, report = folder / "cluster", folder / "history.jsonl", folder / "report.json"
    began = time.monotonic()
    with cluster_in(cluster, moehub, "--preset", "fernhollow", "--workers", str(workers), "--layout", layout):
        start_s = time.monotonic() - began
        load = ["--users", "8", "--requests", "16", "--prompt-tokens", "50", "--max-tokens", "30"]
        files = ["--history", str(history), "--json", str(report)]
        with (folder / "bench.log").open("w") as log:
            argv = [str(moehub), "bench", "--dir", str(cluster), *load, *files, "--check", "all"]
            subprocess.run(argv, stdout=log, stderr=log, check=False)
    figures = json.loads(report.read_text())
    counts = ", ".join(
        f"{figures[name]} {name}" for name in ("completed", "failed", "refusals", "violations")
    )
    print(
        f"{folder.name}: up in {start_s:.0f} s, {counts}, {time.monotonic() - began:.0f} s in all", flush=True
    )
    return bool(figures["violations"] == 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the answers and logs")
    parser.add_argument("--runs", type=int, default=20)
    parser.add_argument("--workers", type=int, default=200)
    parser.add_argument("--cores", type=int, default=4, help="that the whole cluster shares")
    args = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    runs = zip(range(args.runs), itertools.cycle(LAYOUTS))
    kept = [
        run_once(args.moehub, args.out / f"{number}-{layout}", layout, args.workers)
        for number, layout in runs
    ]
    print(f"{kept.count(False)} of {len(kept)} runs broke a promise")
    return 0 if all(kept) else 1


if __name__ == "__main__":
    sys.exit(main())
