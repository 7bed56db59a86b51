#!/usr/bin/env python3
"""Measures layouts of one preset on this machine, beside the speed that `moehub plan` predicts."""

import argparse
import json
import subprocess
from pathlib import Path
from typing import Any

from local_cluster import local_cluster

SHORT_RUN = ["--seconds", "4", "--warmup", "1", "--ramp", "2", "--check", "0", "--quiet"]


def ask(moehub: Path, *arguments: str, timeout: float) -> Any:
    argv = [str(moehub), *arguments, "--json"]
    return json.loads(subprocess.run(argv, check=True, stdout=subprocess.PIPE, timeout=timeout).stdout)


def measure(arguments: argparse.Namespace, case: str) -> str:
    rtt_ms, layout, *settings = case.split(",")
    # Admission would give a slow layout fewer streams than a fast one.
    options = ["--preset", arguments.preset, "--layout", layout, "--set", "kept_tokens_per_s=0"]
    options += [f"--set={setting}" for setting in settings]
    load = ["--prompt-tokens", str(arguments.prompt_tokens), "--max-tokens", str(2 * arguments.prompt_tokens)]
    with local_cluster(arguments.moehub, *options, rtt_ms=rtt_ms) as folder:
        plan = ask(arguments.moehub, "plan", "--config", str(folder / "cluster.toml"), timeout=60)
        try:
            report = ask(
                arguments.moehub, "bench", "--dir", str(folder), *SHORT_RUN, *load, timeout=arguments.timeout
            )
        except subprocess.SubprocessError as error:
            return f"no result ({type(error).__name__})"
    budget = report["cluster"]["time_budget_us"]
    return (
        f"{plan['layout']} {plan['spans']}/{plan['shards_per_layer']},"
        f" predicted {plan['predictions'][-1]['tokens_per_second']:.1f},"
        f" measured {report['stream_rate']['mean']:.1f}, in all {report['tokens_per_second']:.0f}, "
        + " ".join(f"{stage} {budget[stage] / 1000:.1f}" for stage in ("wire", "queue", "compute", "save"))
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("preset")
    parser.add_argument("cases", nargs="+", metavar="RTT_MS,LAYOUT[,KEY=VALUE...]")
    parser.add_argument("--prompt-tokens", type=int, default=1000, help="answers are twice as long")
    parser.add_argument("--timeout", type=float, default=60, help="seconds for each run")
    arguments = parser.parse_args()
    print("layout spans/shards a layer, tokens/s a stream, tokens/s in all, ms of a token")
    for case in arguments.cases:
        print(f"{case}: {measure(arguments, case)}", flush=True)


if __name__ == "__main__":
    main()
