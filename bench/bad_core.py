#!/usr/bin/env python3
"""Gives one worker a bad core under the Fernhollow load, and measures how long it takes to find it."""

import argparse
import json
import os
import shlex
import signal
import subprocess
import time
from pathlib import Path

from local_cluster import local_cluster

KINDS = ["layer", "experts", "draw", "logits"]


def seconds_to_find(arguments: argparse.Namespace) -> str:
    with local_cluster(arguments.moehub, *arguments.up) as folder:
        nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
        node = next(node for node in nodes if node["name"] == arguments.node)
        os.kill(node["pid"], signal.SIGKILL)
        spoiling = {"MOEHUB_SPOIL_ONE_IN": arguments.one_in, "MOEHUB_SPOIL_LEAST_ROWS": arguments.least_rows}
        spoiling["MOEHUB_SPOIL_ALL_ROWS"] = str(int(arguments.all_rows))
        if arguments.kind:
            spoiling["MOEHUB_SPOIL_KIND"] = str(KINDS.index(arguments.kind))
        argv = [arguments.moehub.with_name("moehub_bad_core"), *node["argv"][1:]]
        quiet = subprocess.DEVNULL
        bad = subprocess.Popen(argv, env=os.environ | spoiling, stderr=quiet)
        time.sleep(2)  # for it to load its parts
        options = ["--dir", str(folder), "--seconds", str(arguments.limit), "--check", "0", *arguments.bench]
        load = subprocess.Popen([arguments.moehub, "bench", *options], stdout=quiet, stderr=quiet)
        began = time.monotonic()
        try:
            bad.wait(arguments.limit)
        except subprocess.TimeoutExpired:
            return f"not found in {arguments.limit} s"
        finally:
            for process in (bad, load):
                process.kill()
                process.wait()
        what = (Path(node["data_dir"]) / "miscomputed").read_text().partition(" ")[2].strip()
        return f"found after {time.monotonic() - began:.1f} s, in {what}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path, help="with moehub_bad_core beside it")
    parser.add_argument("--node", default="w7")
    parser.add_argument("--one-in", default="100", help="of a layer's batches has one wrong row [100]")
    parser.add_argument("--all-rows", action="store_true", help="of such a batch are wrong instead")
    parser.add_argument("--least-rows", default="2", help="of a spoiled batch; 1 spoils repeats too [2]")
    parser.add_argument("--kind", choices=KINDS, help="of work that it spoils [all]")
    parser.add_argument("--up", type=shlex.split, default=[], help="options of `moehub up`")
    parser.add_argument("--bench", type=shlex.split, default=[], help="options of `moehub bench`")
    parser.add_argument("--limit", type=int, default=600, help="seconds [600]")
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    for _ in range(arguments.runs):
        print(seconds_to_find(arguments), flush=True)


if __name__ == "__main__":
    main()
