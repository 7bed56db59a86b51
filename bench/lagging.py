#!/usr/bin/env python3
"""Compares the gaps while some nodes' links lag with the gaps while those nodes are drained.

Each case has a fresh Fernhollow cluster behind a gateway, and one load that goes through all phases.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import mean
from typing import Any

from local_cluster import SCRATCH
from slow_links import SlowLinks

LAYOUTS = {
    "spans": "--layout spans",
    "per-layer": "--layout per-layer",
    "mixed": "--layout mixed --set spans=6 --set shards_per_layer=1",
}
CASES = {"worker": ["w7"], "workers": ["w3", "w7", "w11"], "coordinator": ["c1"]}
TIME_TO_ADAPT = 1
TIME_TO_RECOVER = 4
TIMELINE_PRECISION_BITS = 4  # see src/load/histogram.h


def status(url: str) -> Any:
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url}/status") as answer:
        return json.load(answer)


@contextlib.contextmanager
def running(argv: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            yield process
        finally:
            process.kill()


def describe_cluster(moehub: str, folder: Path, options: list[str]) -> Any:
    """Has `moehub up` make the folder and say how to start each process."""
    argv = [moehub, "up", "--dir", str(folder), "--port", "0", "--rtt-ms", "0.3", "--gateway", *options]
    with running(argv) as up:
        while up.poll() is None:
            time.sleep(0.1)
            path = folder / "nodes.json"
            if path.exists() and "gateway" in (described := json.loads(path.read_text())):
                up.terminate()
                up.wait()
                return described
    sys.exit(f"The cluster did not start: {' '.join(argv)}")


def wait_until_all_are_up(url: str) -> None:
    for _ in range(600):
        with contextlib.suppress(OSError):
            if (now := status(url))["caught_up"] and all(node["state"] == "up" for node in now["nodes"]):
                return
        time.sleep(0.1)
    sys.exit("The cluster did not start behind the relay.")


def gaps_between(report: Any, start: float, end: float, share: float = 0.99) -> tuple[float, float]:
    """That quantile of the gaps and the longest, in ms, between two seconds of the measured time."""
    figures = report["raw"]["figures"]
    steps = [
        it["gaps"] for tenth, it in figures["timeline"] if start <= tenth / 10 - figures["begin"] / 1e6 < end
    ]
    counts = sum((Counter(dict(enumerate(step["buckets"]))) for step in steps), Counter[int]())
    bucket = sorted(counts.elements())[int(share * counts.total())]
    shift = max(bucket >> TIMELINE_PRECISION_BITS, 1) - 1
    return ((bucket - (shift << TIMELINE_PRECISION_BITS) + 1) << shift) / 1000, max(
        step["max"] for step in steps
    ) / 1000


def compare(report: Any, phases: list[int | None], seconds: int) -> str:
    """Sets each lag against the drained phases on either side of it, since the load drifts."""
    period = TIME_TO_ADAPT + seconds + TIME_TO_RECOVER
    starts = range(0, period * len(phases), period)
    p99s = [gaps_between(report, at + TIME_TO_ADAPT, at + TIME_TO_ADAPT + seconds)[0] for at in starts]
    results = [f"p99 drained {min(p99s[1::2]):.0f} to {max(p99s[1::2]):.0f}"]
    for lag in sorted(filter(None, set(phases))):
        own = [index for index, phase in enumerate(phases) if phase == lag]
        ratios = [p99s[it] / mean([*p99s[:it][-1:], p99s[it + 1]]) for it in own]
        pause = max(gaps_between(report, starts[it], starts[it] + period)[1] for it in own)
        results.append(f"{lag} ms: {' '.join(f'{it:.2f}x' for it in ratios)}, pause {pause:.0f}")
    return f"{'; '.join(results)}; {report['failed']} failed, {report['violations']} wrong"


def measure(arguments: argparse.Namespace, layout: str, case: str) -> str:
    moehub, names, seconds = str(arguments.moehub), CASES[case], arguments.seconds
    lags = arguments.lags or [50, 15 if case == "coordinator" else 5, 500]
    # A lag comes first, since a coordinator takes a minute to get its part of the streams back.
    phases = [phase for lag in lags for phase in (lag, None)] * arguments.rounds
    period = TIME_TO_ADAPT + seconds + TIME_TO_RECOVER
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="moehub-", dir=SCRATCH))) / "up"
        cluster = describe_cluster(moehub, folder, f"{LAYOUTS[layout]} {arguments.up}".split())
        links = stack.enter_context(SlowLinks(arguments.relay, Path(cluster["config"]), names))
        for node in [*cluster["nodes"], cluster["gateway"]]:
            stack.enter_context(running(links.reroute(node["name"], node["argv"])))
        wait_until_all_are_up(cluster["gateway_url"])
        direct = ",".join(node["url"] for node in cluster["nodes"] if node["role"] == "coordinator")
        start = time.time() + arguments.warmup
        load = f"--url {direct if arguments.direct else cluster['gateway_url']} --model {cluster['model']}"
        load += f" --measure-at {start} --seconds {period * len(phases)} --json {folder}/report.json"
        # With `--traffic hot`, new prompts then come at the same moment of every phase.
        load += f" --hot-every {period}"
        bench = stack.enter_context(running([moehub, "bench", *f"{load} {arguments.load}".split()]))
        for index, lag in enumerate(phases):
            for offset, verb in ((0, "drain --wait 0"), (TIME_TO_ADAPT + seconds, "undrain")):
                time.sleep(max(0, start + index * period + offset - time.time()))
                links.lag(names if offset == 0 else [], lag or 0)
                for name in [] if lag else names:
                    command = [moehub, *verb.split(), name, "--url", cluster["nodes"][0]["url"]]
                    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        bench.wait()
        report = json.loads((folder / "report.json").read_text())
    return compare(report, phases, seconds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--relay", type=Path, default="build/delay_relay")
    parser.add_argument("--layouts", nargs="+", choices=LAYOUTS, default=list(LAYOUTS))
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--lags", nargs="+", type=int, help="in milliseconds [50, 5 or 15, and 500]")
    parser.add_argument("--rounds", type=int, default=1, help="how often to go through the lags")
    parser.add_argument("--seconds", type=int, default=5, help="to measure in each phase")
    parser.add_argument("--warmup", type=int, default=25, help="seconds before the first phase")
    parser.add_argument("--direct", action="store_true", help="call the coordinators, not the gateway")
    parser.add_argument("--up", default="", help="further options for `moehub up`")
    parser.add_argument("--load", default="--traffic heavy-tail --check 4", help="options for `moehub bench`")
    arguments = parser.parse_args()
    for layout in arguments.layouts:
        for case in arguments.cases:
            print(f"{layout} {case}: {measure(arguments, layout, case)}", flush=True)


if __name__ == "__main__":
    main()
