#!/usr/bin/env python3
"""Draws plots from `moehub bench --json` files. Give each as FILE or LABEL=FILE."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path
from typing import Any

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

Runs = list[tuple[str, dict[str, Any]]]
PLAIN_NUMBER = FuncFormatter(lambda value, _: f"{value:,.10g}")


def plot_gaps(figure: Figure, runs: Runs) -> None:
    axes = figure.subplots()
    for label, run in runs:
        gaps, counts = zip(*run["gap_histogram"], strict=True)
        total = sum(counts)
        shares = [100 * sum(counts[i:]) / total for i in range(len(counts))]
        axes.step(gaps, shares, label=f"{label} (p99 {run['gap_ms']['p99']:.1f} ms)")
    axes.axhline(1, color="grey", linestyle=":")
    axes.set(
        xscale="log", yscale="log", xlabel="Gap between tokens (ms)", ylabel="Gaps at least this long (%)"
    )
    axes.set_xlim(left=min(run["gap_ms"]["p50"] for _, run in runs) / 4 or None)
    axes.legend()


def plot_timeline(figure: Figure, runs: Runs) -> None:
    rate_axes, gap_axes = figure.subplots(2, sharex=True)
    for label, run in runs:
        steps = run["timeline"][1:-1]  # the first and last are partial
        seconds = [step["second"] for step in steps]
        rate_axes.plot(seconds, [step["tokens"] / (seconds[1] - seconds[0]) for step in steps], label=label)
        for field, name in (("longest_gap_ms", "longest"), ("p99_gap_ms", "p99")):
            gaps = [step[field] or float("nan") for step in steps]
            gap_axes.plot(seconds, gaps, label=name if len(runs) == 1 else f"{label}, {name}")
        for fault in run["faults"]:
            for axes in (rate_axes, gap_axes):
                axes.axvline(fault["second"], color="grey", linestyle=":")
            where = rate_axes.get_xaxis_transform()
            rate_axes.text(fault["second"], 0.03, fault["fault"], rotation=90, ha="right", transform=where)
    rate_axes.set(ylabel="Tokens/s", ylim=(0, None))
    gap_axes.set(yscale="log", xlabel="Seconds", ylabel="Gap between tokens (ms)")
    gap_axes.legend()


def plot_scaling(figure: Figure, runs: Runs) -> None:
    """Runs with the same label form one line."""
    rate_axes, gap_axes = figure.subplots(1, 2)
    lines = defaultdict(list)
    for label, run in runs:
        lines[label].append((run["streams"], run["tokens_per_second"], run["gap_ms"]["p99"]))
    for label, points in lines.items():
        streams, rates, gaps = zip(*sorted(points), strict=True)
        rate_axes.plot(streams, rates, marker="o", label=label)
        gap_axes.plot(streams, gaps, marker="o")
    rate_axes.set(xscale="log", yscale="log", xlabel="Streams", ylabel="Total tokens/s")
    gap_axes.set(xscale="log", yscale="log", xlabel="Streams", ylabel="p99 gap (ms)")
    for axis in (rate_axes.xaxis, rate_axes.yaxis, gap_axes.xaxis, gap_axes.yaxis):
        axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    rate_axes.legend()


def plot_machines(figure: Figure, runs: Runs) -> None:
    """Each label is [KIND:]MACHINES:SERVING_CORES. Dotted lines are in proportion to the cores."""
    total_axes, core_axes = figure.subplots(1, 2)
    kinds = defaultdict(list)
    for label, run in runs:
        *named, size, count = label.split(":")
        kinds[":".join(named) or "one run"].append((int(size), int(count), run["tokens_per_second"]))
    for kind, points in kinds.items():
        machines, cores, rates = zip(*sorted(points), strict=True)
        smallest = machines.count(machines[0])
        base = sum(rates[:smallest]) / sum(cores[:smallest])
        (dots,) = total_axes.plot(machines, rates, "o", alpha=0.6, label=kind)
        color = dots.get_color()
        ends = (machines[0], machines[-1])
        total_axes.plot(ends, (statistics.mean(rates[:smallest]), base * cores[-1]), ":", color=color)
        core_rates = [rate / count for rate, count in zip(rates, cores, strict=True)]
        core_axes.plot(machines, core_rates, "o", alpha=0.6, color=color)
        core_axes.plot(ends, (base, base), ":", color=color)
    sizes = sorted({size for points in kinds.values() for size, _, _ in points})
    total_axes.set(xscale="log", yscale="log", xlabel="Machines", xticks=sizes, ylabel="Total tokens/s")
    core_axes.set(xscale="log", xlabel="Machines", xticks=sizes, ylabel="Tokens/s for each serving core")
    core_axes.set_ylim(bottom=0)
    total_axes.legend(loc="upper left")


def tidy(axes: Axes) -> None:
    axes.grid(alpha=0.3)
    for axis, (low, high) in ((axes.xaxis, axes.get_xlim()), (axes.yaxis, axes.get_ylim())):
        axis.set_major_formatter(PLAIN_NUMBER)
        axis.set_minor_formatter(PLAIN_NUMBER if high < 10 * low else NullFormatter())


def main() -> None:
    plots = {"gaps": plot_gaps, "timeline": plot_timeline, "scaling": plot_scaling, "machines": plot_machines}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=plots)
    parser.add_argument("runs", nargs="+", metavar="[LABEL=]FILE")
    parser.add_argument("--out", required=True, help="an .svg or .png file")
    arguments = parser.parse_args()

    runs = []
    for argument in arguments.runs:
        label, _, file = argument.rpartition("=")
        run = json.loads(Path(file).read_text())
        runs.append((label or (run["model"] if arguments.kind == "scaling" else Path(file).stem), run))
    figure = Figure(figsize=(9, 5), layout="constrained")
    plots[arguments.kind](figure, runs)
    for axes in figure.axes:
        tidy(axes)
    figure.savefig(arguments.out, dpi=130)


if __name__ == "__main__":
    main()
