#!/usr/bin/env python3
"""Runs the main job, with the 120B model, on real machines.

`prepare` makes a folder for one release. Copy it to the same path on every machine, run `many_machines.py
serve` on each, and `load` on the first, which has no worker. `check` compares the answers of runs that had
one seed with each other, and some with the reference.

Reading 400 prompts first would take a small machine ten minutes. So each user's first prompt has four tokens,
and those answers end one after another: real prompts then arrive at their steady rate from the start.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from many_machines import nodes_in
from real_size import REAL_LAYOUT, Shape, ask, draw_requests, write_requests

JOB = Shape("full", workers=15, users=400, prompt_tokens=1000, prompt_spread=0.4)
Answers = dict[str, dict[int, int]]  # for each request's body, the token at each index


def prepare(given: argparse.Namespace) -> None:
    given.folder.mkdir(parents=True)
    model = given.folder.resolve() / "model"
    synth = f"synth --preset {given.preset} --expert-bits 4 --no-weights --out".split()
    subprocess.run([given.moehub, *synth, model], check=True)
    options = f"--memory {given.memory} --threads {given.threads} --plain-http".split()
    options += ["--hosts", given.hosts, "--data-dir", given.data_dir, "--out", given.folder / "cluster"]
    options += [f"--set={it}" for it in (*REAL_LAYOUT, *given.set)]
    said = subprocess.check_output([given.moehub, "init", "--model", model, *options], text=True)
    (given.folder / "key").touch(0o600)
    (given.folder / "key").write_text(said.split()[-1])


def wait_until_settled(moehub: str, urls: list[str], nodes: int) -> Any:
    """Returns the status once every node has been up, with the same parts, for three seconds."""
    earlier = None
    while True:
        time.sleep(3)
        asked = subprocess.run([moehub, "status", *urls, "--json"], capture_output=True, check=False)
        status = json.loads(asked.stdout or '{"nodes": []}')
        up = [(node["name"], node.get("parts")) for node in status["nodes"] if node["state"] == "up"]
        if len(up) == nodes and up == earlier:
            return status
        earlier = up


def describe(report: Any) -> str:
    gap, first = report["gap_ms"], report["first_token_ms"]
    return (
        f"{report['tokens_per_second']:.0f} tokens/s in {report['streams']:.0f} streams;"
        f" gap p50 {gap['p50']:.0f}, p99 {gap['p99']:.0f}, longest pause {report['longest_pause_ms']:.0f} ms;"
        f" first token p50 {first['p50'] / 1e3:.1f}, longest {first['max'] / 1e3:.1f} s;"
        f" {report['refusals']} refused, {report['failed']} failed, {report['violations']} broken promises"
    )


def load(given: argparse.Namespace) -> None:
    nodes = nodes_in(given.folder)
    urls = [f"--url=http://{node['api']}" for node in nodes if node["role"] == "coordinator"]
    os.environ["MOEHUB_API_KEY"] = (given.folder / "key").read_text()
    given.out.mkdir(parents=True)
    (given.out / "status.json").write_text(json.dumps(wait_until_settled(given.moehub, urls, len(nodes))))
    requests = draw_requests(random.Random(given.seed), JOB, histories=[[]])
    workload = write_requests(given.folder / "requests.jsonl", requests)
    options = f"--users {JOB.users} --seed {given.seed} --ramp 1 --seconds {given.seconds} --quiet".split()
    options += ["--measure-at", time.time() + given.warmup, "--history", given.out / "history.jsonl"]
    report = ask(given.moehub, "bench", *urls, "--workload", workload, *options, "--json")
    (given.out / "report.json").write_text(json.dumps(report))
    print(describe(report))
    sys.exit(report["failed"] + report["violations"] > 0)


def answers_in(run: Path) -> Answers:
    bodies: list[str] = []
    answers: Answers = defaultdict(dict)
    for line in map(json.loads, (run / "history.jsonl").read_text().splitlines()):
        if "body" in line:
            bodies.append(line["body"])
        elif line.get("tokens"):
            answers[bodies[line["request"]]].update(zip(line["indexes"], line["tokens"], strict=True))
    return answers


def wrong_by_reference(given: argparse.Namespace, answers: Answers) -> int:
    """Half of the sample are answers to real prompts."""
    wanted = []
    for real in (True, False):
        bodies = [it for it in answers if (len(json.loads(it)["prompt"]) > 4) == real]
        for body in random.sample(bodies, min(len(bodies), given.sample // 2)):
            tokens = [token for _, token in sorted(answers[body].items())]
            wanted.append(json.loads(body) | {"max_tokens": len(tokens), "expected_token_ids": tokens})
    lines = "".join(f"{json.dumps(it)}\n" for it in wanted)
    reference = [given.moehub, "reference", "--model", given.folder / "model"]
    computed = map(json.loads, subprocess.check_output(reference, input=lines, text=True).splitlines())
    wrong = sum(
        it["expected_token_ids"] != right["token_ids"] for it, right in zip(wanted, computed, strict=True)
    )
    length = sum(it["max_tokens"] for it in wanted)
    print(f"{wrong} of {len(wanted)} answers, of {length} tokens in all, differ from the reference.")
    return wrong


def check(given: argparse.Namespace) -> None:
    known: Answers = defaultdict(dict)
    compared = differing = 0
    for run in given.runs:
        for body, answer in answers_in(run).items():
            for index, token in answer.items():
                compared += index in known[body]
                differing += known[body].setdefault(index, token) != token
    print(f"{differing} of {compared} tokens that another run also made differ, in {len(known)} answers.")
    if given.sample:
        differing += wrong_by_reference(given, answers_in(given.runs[0]))
    sys.exit(differing > 0)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--moehub", default="build/moehub")
    commands = parser.add_subparsers(required=True)
    of = {run: commands.add_parser(run.__name__) for run in (prepare, load, check)}
    for run, command in of.items():
        command.set_defaults(run=run)
        command.add_argument("folder", type=Path)
    of[prepare].add_argument("--hosts", required=True, help="a file with one a line")
    of[prepare].add_argument("--preset", default="full", help="`scale` suits a rehearsal on one machine")
    of[prepare].add_argument("--memory", default="32GiB", help="of the smallest host")
    of[prepare].add_argument("--threads", type=int, default=8)
    of[prepare].add_argument("--data-dir", default="/var/tmp/moehub-trial", help="on each host")
    of[prepare].add_argument("--set", action="append", default=[], help="as for `moehub init`")
    of[load].add_argument("--seed", type=int, required=True, help="repeats the requests")
    of[load].add_argument("--warmup", type=float, default=25, help="seconds")
    of[load].add_argument("--seconds", type=float, default=60)
    of[load].add_argument("--out", type=Path, required=True, help="a new folder for the report and answers")
    of[check].add_argument("runs", type=Path, nargs="+", help="folders that `load` wrote")
    of[check].add_argument(
        "--sample", type=int, default=2, help="answers of the first run, for the reference"
    )
    given = parser.parse_args()
    given.run(given)


if __name__ == "__main__":
    main()
