#!/usr/bin/env python3
"""Runs the Fernhollow load for a long time and shows whether memory, descriptors, disk or the gap grow."""

import argparse
import contextlib
import json
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

from footprint import Node
from local_cluster import local_cluster

Sample = dict[str, float]
MIB = 1 << 20


def resident_mib(node: Node) -> float:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.partition("VmRSS:")[2].split()[0]) / 1024


def descriptors(node: Node) -> float:
    return len(list(Path(f"/proc/{node['pid']}/fd").iterdir()))


def disk_mib(node: Node) -> float:
    blocks = 0
    for path in Path(node["data_dir"]).rglob("*"):
        with contextlib.suppress(FileNotFoundError):  # compaction removes files
            blocks += path.stat().st_blocks
    return blocks * 512 / MIB


def take_sample(nodes: list[Node]) -> Sample:
    sample = {}
    for role, figures in (
        ("worker", (resident_mib, descriptors)),
        ("coordinator", (resident_mib, descriptors, disk_mib)),
    ):
        for figure in figures:
            values = [figure(node) for node in nodes if node["role"] == role]
            sample[f"{role} {figure.__name__} mean"] = statistics.mean(values)
            sample[f"{role} {figure.__name__} most"] = max(values)
    return sample


def print_periods(samples: list[Sample], periods: int) -> None:
    """A row for each figure, with its mean over each of the equal periods."""
    size = len(samples) / periods
    for name in samples[0]:
        values = [sample[name] for sample in samples]
        means = [statistics.mean(values[int(i * size) : int((i + 1) * size)]) for i in range(periods)]
        print(f"{name:30}", *(f"{mean:7.1f}" for mean in means))


def client_samples(report: dict[str, Any]) -> list[Sample]:
    return [
        {"tokens/s": 10 * tenth["tokens"], "p99 gap of 100 ms, in ms": tenth["p99_gap_ms"]}
        for tenth in report["timeline"]
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--retention", type=float, default=10, help="in seconds")
    parser.add_argument("--worker-memory", default="1GiB", help="kept prefixes fill a quarter of the cache")
    parser.add_argument("--periods", type=int, default=3, help="columns: by default first, middle and last")
    arguments = parser.parse_args()
    seconds = 60 * arguments.minutes
    options = ["--worker-memory", arguments.worker_memory, "--set", f"retention_s={arguments.retention}"]
    with local_cluster(arguments.moehub, *options) as folder:
        nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
        begin = int(time.time()) + 30  # after the ramp and the first prompts
        report_file = folder / "report.json"
        argv = [str(arguments.moehub), "bench", "--dir", str(folder), "--quiet", "--json", str(report_file)]
        argv += ["--measure-at", str(begin), "--seconds", str(seconds), "--check", "2"]
        samples = []
        with subprocess.Popen(argv, stdout=subprocess.DEVNULL) as bench:
            while time.time() < begin + seconds and bench.poll() is None:
                if time.time() >= begin:
                    samples.append(take_sample(nodes))
                time.sleep(1)
        report = json.loads(report_file.read_text())

    print(f"Means over {arguments.periods} equal periods of {report['seconds']:.0f} s in all")
    print_periods(samples, arguments.periods)
    print_periods(client_samples(report), arguments.periods)
    totals = ("gap_ms", "completed", "failed", "refusals", "resumes", "checked_answers", "violations")
    print(", ".join(f"{name} {report[name]}" for name in totals))
    raise SystemExit(bench.returncode)


if __name__ == "__main__":
    main()
