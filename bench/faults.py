#!/usr/bin/env python3
"""Measures pauses after faults, and first tokens of long prompts, each on a fresh Fernhollow cluster."""

import argparse
import json
import random
import subprocess
from pathlib import Path

from local_cluster import local_cluster

WORKERS = [f"w{index}" for index in range(15)]


def faults(second: float, action: str, nodes: list[str]) -> str:
    return " ".join(f"--fault {second}:{action}:{node}" for node in nodes)


RESTART_ALL = f"{faults(2, 'kill', WORKERS)} {faults(2.5, 'restart', WORKERS)}"
# The options of `moehub bench`. w2 and w7 both hold layers 20 to 29.
CASES = {
    "two-holders": f"--users 1000 {faults(2, 'kill', ['w2', 'w7'])}",
    "all-workers": f"--users 1000 {RESTART_ALL}",
    "long-contexts": f"--users 150 --workload LONG {RESTART_ALL}",
    "one-worker": faults(2, "kill", ["w3"]),
    "one-coordinator": faults(2, "kill", ["c1"]),
    "slow-worker": "--slow-worker w7",
    "heavy-tail": "--traffic heavy-tail",
    "healthy": "",
    "long-prompt": "--users 1 --requests 1 --prompt-tokens 28000 --max-tokens 8",
}


def write_long_requests(path: Path) -> Path:
    """Their answers outlast the reading of all the prompts, so that every stream is running at the fault."""
    body = {"max_tokens": 16000, "ignore_eos": True, "temperature": 0.8, "top_p": 0.95}
    prompts = (random.choices(range(3, 4096), k=16000) for _ in range(150))
    path.write_text("".join(json.dumps({"prompt": prompt, **body}) + "\n" for prompt in prompts))
    return path


def measure(arguments: argparse.Namespace, case: str) -> str:
    options = CASES[case].split()
    if "--requests" not in options:
        options += ["--seconds", arguments.seconds]
    if arguments.seed:
        options += ["--seed", arguments.seed]
    # Otherwise a refusal would end the warm-up before the last long prompt has been read.
    settings = [*arguments.set, *(["queue_timeout_s=600"] if "LONG" in options else [])]
    with local_cluster(arguments.moehub, *(f"--set={setting}" for setting in settings)) as folder:
        options = [str(write_long_requests(folder / "long.jsonl")) if it == "LONG" else it for it in options]
        argv = [arguments.client or arguments.moehub, "bench", "--dir", folder, "--check", arguments.check]
        done = subprocess.run([*argv, "--quiet", "--json", *options], stdout=subprocess.PIPE, check=False)
    if arguments.reports:
        (arguments.reports / f"{case}.json").write_bytes(done.stdout)
    report = json.loads(done.stdout)
    return (
        f"pause {report['longest_pause_ms']:.0f} ms, p99 gap {report['gap_ms']['p99']:.1f} ms,"
        f" p99 first token {report['first_token_ms']['p99']:.0f} ms,"
        f" {report['tokens_per_second']:.0f} tokens/s, {report['streams']:.0f} streams,"
        f" {report['resumes']} resumed, {report['failed']} failed, {report['violations']} wrong"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)} [all]")
    parser.add_argument("--client", type=Path, help="another moehub to send the load")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `moehub up`")
    parser.add_argument(
        "--seconds", default="12", help="to measure; faults come after 2, and no pause outlasts it"
    )
    parser.add_argument("--seed", help="repeats the requests")
    parser.add_argument("--check", default="4", help="answers to compare with the reference")
    parser.add_argument("--reports", type=Path, help="a folder for the whole reports")
    arguments = parser.parse_intermixed_args()
    for case in arguments.cases or CASES:
        print(f"{case}: {measure(arguments, case)}", flush=True)


if __name__ == "__main__":
    main()
