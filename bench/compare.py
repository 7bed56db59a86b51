#!/usr/bin/env python3
"""Compares two builds or settings in short alternating slices, and gives each ratio with its 95% interval.

Each slice starts a fresh cluster, so that no side keeps the luck of one start. The two slices of a pair get
the same requests, and the side that goes first alternates. Write options as --up='--workers 4'.
"""

import argparse
import contextlib
import json
import math
import os
import random
import shlex
import signal
import statistics
import subprocess
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from costs import follow
from local_cluster import local_cluster

Figures = dict[str, float]

SHORT_SLICE = {"--seconds": "3", "--warmup": "1", "--check": "1"}
# Student's t for a two-sided 95% interval, from this many degrees of freedom on.
T_95 = {1: 12.71, 2: 4.30, 3: 3.18, 4: 2.78, 5: 2.57, 6: 2.45, 7: 2.36, 9: 2.26, 11: 2.20, 15: 2.13, 30: 2.04}
PLANT_PERIOD_S = 0.1
CLIENT_START_S = 0.5  # by then the client has all its threads, which perf must see


def ratio_interval(a: Sequence[float], b: Sequence[float]) -> tuple[float, float, float]:
    """The geometric mean of b / a over the pairs, and the ends of its interval."""
    logs = [math.log(after / before) for before, after in zip(a, b, strict=True)]
    t = T_95[max(degrees for degrees in T_95 if degrees < len(logs))]
    mean, margin = statistics.fmean(logs), t * statistics.stdev(logs) / math.sqrt(len(logs))
    return math.exp(mean), math.exp(mean - margin), math.exp(mean + margin)


@contextlib.contextmanager
def slowed(pids: Sequence[int], percent: float) -> Iterator[None]:
    """Stops the processes for that share of the time."""
    done = threading.Event()

    def pause_in_turns() -> None:
        while percent > 0 and not done.wait(PLANT_PERIOD_S * (1 - percent / 100)):
            resume_at = time.monotonic() + PLANT_PERIOD_S * percent / 100
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(max(0, resume_at - time.monotonic()))
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=pause_in_turns)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def client_figures(report: Any) -> Figures:
    return {
        "tokens/s": report["tokens_per_second"],
        "p50 gap, ms": report["gap_ms"]["p50"],
        "p99 gap, ms": report["gap_ms"]["p99"],
        "longest pause, ms": report["longest_pause_ms"],
        "p50 first token, ms": report["first_token_ms"]["p50"],
        "p99 first token, ms": report["first_token_ms"]["p99"],
        "streams at 25 tokens/s": report["streams_at_25"],
    }


def run_slice(arguments: argparse.Namespace, side: str, seed: int) -> Figures:
    up, bench = ([*vars(arguments)[name], *vars(arguments)[f"{side}_{name}"]] for name in ("up", "bench"))
    given = {option.split("=")[0] for option in bench}
    bench += [f"{option}={value}" for option, value in SHORT_SLICE.items() if option not in given]
    with local_cluster(vars(arguments)[side], *up, rtt_ms=arguments.rtt_ms) as folder:
        roles = defaultdict(list)
        for node in json.loads((folder / "nodes.json").read_text())["nodes"]:
            roles[f"{node['role']}s"].append(node["pid"])
        nodes = [pid for pids in roles.values() for pid in pids]
        argv = [str(arguments.client or arguments.a), "bench", "--dir", str(folder), "--seed", str(seed)]
        with (
            slowed(nodes, arguments.plant if side == "b" else 0),
            subprocess.Popen([*argv, *bench, "--quiet", "--json"], stdout=subprocess.PIPE) as client,
        ):
            time.sleep(CLIENT_START_S)
            with follow({**roles, "client": [client.pid]}, not arguments.no_perf) as costs:
                output = client.communicate()[0]
    if client.returncode != 0:
        raise SystemExit(f"`moehub bench` failed on side {side}, with seed {seed}.")
    report = json.loads(output)
    window = report["raw"]["figures"]
    figures = client_figures(report)
    for role, spent in costs.items():
        each = spent.per_token(window["begin"] / 1e6, window["end"] / 1e6, report["tokens_per_second"])
        figures |= {f"{role}: {name}": value for name, value in each.items()}
    return figures


def number(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def table(slices: dict[str, list[Figures]]) -> str:
    lines = [f"{'median; costs are for each token':32}{'a':>7}{'b':>7}  b/a   (95% interval)"]
    for name in (name for name in slices["a"][0] if name in slices["b"][0]):
        a, b = ([figures[name] for figures in slices[side]] for side in "ab")
        line = f"{name:32}{number(statistics.median(a)):>7}{number(statistics.median(b)):>7}"
        if min(a + b) > 0:
            ratio, low, high = ratio_interval(a, b)
            line += f"  {ratio:.3f} ({low:.3f} to {high:.3f}){'' if low <= 1 <= high else ' *'}"
        lines.append(line)
    return "\n".join([*lines, f"{len(slices['a'])} pairs. * marks an interval that leaves out 1."])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("a", type=Path, help="a moehub binary")
    parser.add_argument("b", type=Path, help="another, or the same")
    parser.add_argument("--client", type=Path, help="the binary that sends both sides' load [a]")
    for prefix, whose in (("", "both sides"), ("a-", "side a"), ("b-", "side b")):
        for command in ("up", "bench"):
            text = f"options of `moehub {command}` for {whose}"
            parser.add_argument(f"--{prefix}{command}", type=shlex.split, default=[], help=text)
    parser.add_argument("--rtt-ms", default="0.3")
    parser.add_argument("--pairs", type=int, default=12, help="[12]")
    parser.add_argument("--plant", type=float, default=0, metavar="PERCENT", help="slow side b by this much")
    parser.add_argument("--no-perf", action="store_true", help="count no system calls or packets")
    parser.add_argument("--json", type=Path, help="write every slice's figures here")
    arguments = parser.parse_args()
    if arguments.pairs < 2:
        parser.error("an interval needs at least 2 --pairs")
    if not 0 <= arguments.plant < 100:
        parser.error("--plant must be at least 0 and under 100")

    slices: dict[str, list[Figures]] = {"a": [], "b": []}
    for pair in range(arguments.pairs):
        seed = random.getrandbits(31)
        for side in "ba" if pair % 2 else "ab":
            figures = run_slice(arguments, side, seed)
            slices[side].append(figures)
            rate, gap = figures["tokens/s"], figures["p99 gap, ms"]
            print(f"{side}{pair + 1}: {rate:.0f} tokens/s, p99 gap {gap:.1f} ms", file=sys.stderr)
        if arguments.json:
            arguments.json.write_text(json.dumps(slices))
    print(table(slices))


if __name__ == "__main__":
    main()
