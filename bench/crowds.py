#!/usr/bin/env python3
"""Measures running streams while a crowd, long prompts or a flood of flex requests joins them."""

import argparse
import contextlib
import json
import random
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import local_cluster

Report = dict[str, Any]
PROMISED_PACE = 25
PROMISED_GAP_MS = 40
# The users' first prompts take about 12 s.
SETTLING_S = 15


@dataclass
class Load:
    """A run of `moehub bench` that has begun."""

    process: subprocess.Popen[bytes]

    def report(self) -> Report:
        return dict(json.loads(self.process.communicate()[0]))


@dataclass
class Trial:
    arguments: argparse.Namespace
    usual: Report | None = None
    peak: float | None = None

    def cluster(self, *settings: str) -> contextlib.AbstractContextManager[Path]:
        given = self.arguments
        options = [f"--set={it}" for it in (f"planned_streams={given.users}", *settings)]
        return local_cluster(given.moehub, *options, *given.up.split())

    def start(self, folder: Path, options: str) -> Load:
        argv = [self.arguments.client or self.arguments.moehub, "bench", "--dir", folder, "--quiet", "--json"]
        return Load(subprocess.Popen([*argv, *options.split()], stdout=subprocess.PIPE))

    def timed(self, folder: Path, options: str, at: float) -> Load:
        given = self.arguments
        return self.start(
            folder, f"{options} --measure-at {at} --seconds {given.seconds} --check {given.check}"
        )

    def beside_people(self, folder: Path, options: str, warmup_s: float) -> tuple[Report, Report]:
        """The other load joins once the people's is steady, and both are measured `warmup_s` later."""
        at = time.time() + SETTLING_S + warmup_s
        people = self.timed(folder, f"--users {self.arguments.people or self.arguments.users}", at)
        time.sleep(SETTLING_S)
        others = self.timed(folder, options, at)
        return people.report(), others.report()


def write_requests(path: Path, count: int, prompt: int, answer: Callable[[], int], **fields: str) -> Path:
    with path.open("w") as lines:
        for _ in range(count):
            body = {"prompt": random.choices(range(3, 4096), k=prompt), "max_tokens": answer(), **fields}
            print(json.dumps(body | {"ignore_eos": True, "temperature": 0.8, "top_p": 0.95}), file=lines)
    return path


def answer_length() -> int:
    """Exponential, so that a young crowd already asks for as many prompts for each token as an old one."""
    return 1 + min(int(random.expovariate(1 / 2000)), 20000)


def describe(report: Report) -> str:
    first = report["first_token_ms"]
    return (
        f"{report['tokens_per_second']:.0f}/s,"
        f" {report['streams_at_25']:.0f} of {report['streams']:.0f} at pace,"
        f" p99 gap {report['gap_ms']['p99']:.1f}, pause {report['longest_pause_ms']:.0f},"
        f" first {first['p50']:.0f}/{first['p99']:.0f} ms, {report['refusals']} refused,"
        f" {report['failed']} failed, {report['violations']} wrong"
    )


def usual(trial: Trial) -> str:
    """The people alone. Their rate gives the capacity, unless that was named."""
    given = trial.arguments
    with trial.cluster() as folder:
        report = trial.timed(
            folder, f"--users {given.people or given.users}", time.time() + SETTLING_S
        ).report()
    trial.usual = report
    given.capacity = given.capacity or round(report["tokens_per_second"] / PROMISED_PACE)
    return describe(report)


def overload(trial: Trial, times: int, *settings: str) -> str:
    crowd = times * trial.arguments.capacity - trial.arguments.users
    with trial.cluster(*settings) as folder:
        requests = write_requests(folder / "crowd.jsonl", min(2 * crowd, 20000), 1000, answer_length)
        options = f"--users {crowd} --workload {requests} --ramp 2"
        people, others = trial.beside_people(folder, options, trial.arguments.warmup)
    total = people["tokens_per_second"] + others["tokens_per_second"]
    share = f", {total / trial.peak:.0%} of the peak" if trial.peak else ""
    if times == 1:
        trial.peak = total
    return f"{total:.0f}/s in all{share}\n  people: {describe(people)}\n  {crowd} more: {describe(others)}"


def long_prompts(trial: Trial) -> str:
    given = trial.arguments
    with trial.cluster() as folder:

        def send_long_prompts(check: int) -> Report:
            requests = write_requests(folder / "long.jsonl", 8, given.long_tokens, lambda: 4)
            return trial.start(
                folder, f"--users 8 --requests 8 --ramp 0 --workload {requests} --check {check}"
            ).report()

        people = trial.timed(folder, f"--users {given.people or given.users}", time.time() + SETTLING_S)
        time.sleep(SETTLING_S)
        # The reference would take the cores while the people are still measured.
        busy = send_long_prompts(0)["first_token_ms"]
        report = people.report()
        idle = send_long_prompts(0)["first_token_ms"]
    times = ", ".join(
        f"{it} {busy[it] / 1000:.1f} s ({busy[it] / idle[it]:.1f}x idle)" for it in ("p50", "p99")
    )
    return f"{times}\n  people: {describe(report)}"


def flex(trial: Trial) -> str:
    flood = 5 * trial.arguments.capacity
    with trial.cluster() as folder:
        requests = write_requests(
            folder / "flex.jsonl", flood + 500, 1000, answer_length, service_tier="flex"
        )
        options = f"--users {flood} --workload {requests} --ramp 2"
        people, others = trial.beside_people(folder, options, trial.arguments.warmup)
    ratios = []
    if usual := trial.usual:
        ratios.append(f"first tokens {people['first_token_ms']['p50'] / usual['first_token_ms']['p50']:.1f}x")
        if trial.peak:
            ratios.append(f"{trial.peak - usual['tokens_per_second']:.0f}/s were idle")
    return f"{', '.join(ratios)}\n  people: {describe(people)}\n  {flood} flex: {describe(others)}"


CASES: dict[str, Callable[[Trial], str]] = {
    "usual": usual,
    "peak": lambda trial: overload(trial, 1, "kept_tokens_per_s=0"),
    "overload-3": lambda trial: overload(trial, 3),
    "overload-10": lambda trial: overload(trial, 10),
    "long-prompts": long_prompts,
    "flex": flex,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"any of {', '.join(CASES)} [all]")
    parser.add_argument("--client", type=Path, help="another moehub to send the load")
    parser.add_argument("--up", default="", help="more options for `moehub up`")
    parser.add_argument("--users", type=int, default=400, help="`planned_streams`; about 12 for each core")
    parser.add_argument("--people", type=int, help="the running streams, if fewer than that")
    parser.add_argument(
        "--capacity", type=int, help="in streams [from the case `usual`, which then goes first]"
    )
    parser.add_argument("--long-tokens", type=int, default=30000)
    parser.add_argument(
        "--warmup", type=float, default=30, help="seconds from a crowd's arrival until measuring"
    )
    parser.add_argument("--seconds", type=float, default=12, help="to measure")
    parser.add_argument(
        "--check", type=int, default=2, help="answers of each load to compare with the reference"
    )
    arguments = parser.parse_intermixed_args()
    cases = arguments.cases or list(CASES)
    if not arguments.capacity and cases != ["long-prompts"]:
        cases = ["usual", *(case for case in cases if case != "usual")]
    trial = Trial(arguments)
    for case in cases:
        print(f"{case}: {CASES[case](trial)}", flush=True)


if __name__ == "__main__":
    main()
