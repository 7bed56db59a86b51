#!/usr/bin/env python3
"""Runs the real job, shrunk to this machine, and prints the share of the roofline that it reaches.

`scale` is all 15 workers at a sixteenth of their size, and `slice` two of them at their real width.
Each worker gets cores of its own. They are meant for 32 cores, and `slice` needs 40 GB of memory.
"""

import argparse
import contextlib
import json
import os
import random
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import local_cluster
from roofline import Round, loopback_round_trip_s, roofline


@dataclass(frozen=True)
class Shape:
    workers: int
    users: int
    up_options: str = ""


SHAPES = {
    "scale": Shape(workers=15, users=400),
    # Its experts stay split, as the real job's must.
    "slice": Shape(2, 54, "--worker-memory 20GiB --layout mixed --set spans=1 --set planned_streams=54"),
}
FAULTS = {"kill": "--fault 5:kill:w1", "freeze": "--fault 5:freeze:w1", "slow": "--slow-worker w1"}
PROMPT_TOKENS = 250
ANSWER_TOKENS = 500
HISTORIES = 5
ADDED_RTT_MS = 0.3
CORES_FOR_THE_REST = 2


def ask(*argv: object) -> Any:
    done = subprocess.run([str(word) for word in argv], stdout=subprocess.PIPE, check=False)
    if not done.stdout:
        raise SystemExit(f"{argv[0]} {argv[1]} failed.")
    return json.loads(done.stdout)


def write_requests(path: Path, requests: list[tuple[list[int], int]]) -> Path:
    with path.open("w") as lines:
        for prompt, answer in requests:
            body = {"prompt": prompt, "max_tokens": answer, "ignore_eos": True}
            print(json.dumps({**body, "temperature": 0.8, "top_p": 0.95}), file=lines)
    return path


def draw_tokens(draw: random.Random, count: int) -> list[int]:
    return draw.choices(range(10, 4096), k=count)


def draw_histories(draw: random.Random, longest: int) -> list[list[int]]:
    """Each is half of the next, so that computing the longest puts them all in the cache."""
    text = draw_tokens(draw, longest)
    return [[], *(text[: longest >> halvings] for halvings in reversed(range(HISTORIES)) if longest)]


def draw_requests(draw: random.Random, users: int, histories: list[list[int]]) -> list[tuple[list[int], int]]:
    """First answers need no prompt, and end one after another: so the load is steady from the start."""
    sizes = [(4, 3 + ANSWER_TOKENS * user // users) for user in range(users)]
    draw.shuffle(sizes)
    sizes += [(round(PROMPT_TOKENS * draw.uniform(0.9, 1.1)), ANSWER_TOKENS) for _ in range(10 * users)]
    odds = [0.5**index for index in range(len(histories))]
    return [
        (draw.choices(histories, odds)[0] + draw_tokens(draw, prompt), answer) for prompt, answer in sizes
    ]


def run_load(
    moehub: Path, folder: Path, cores: list[int], requests: list[tuple[list[int], int]], load: str
) -> Any:
    workload = write_requests(folder / "requests.jsonl", requests)
    return ask(
        *on_cores(cores),
        moehub,
        "bench",
        "--dir",
        folder,
        "--workload",
        workload,
        "--quiet",
        "--json",
        *load.split(),
    )


def give_each_worker_its_cores(folder: Path, cores: list[int], threads: int) -> None:
    """The coordinators and the load share what is left."""
    nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
    workers = [node["name"] for node in nodes if node["role"] == "worker"]
    shares = {name: set(cores[i * threads :][:threads]) for i, name in enumerate(workers)}
    for node in nodes:
        share = shares.get(node["name"], set(cores[len(workers) * threads :]))
        for thread in Path(f"/proc/{node['pid']}/task").iterdir():
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(
                    int(thread.name), share & os.sched_getaffinity(int(thread.name)) or share
                )


def on_cores(cores: list[int]) -> list[str]:
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def wait_until_loaded(moehub: Path, folder: Path) -> None:
    while True:
        status = ask(moehub, "status", "--dir", folder, "--json")
        states = {node["state"] for node in status["nodes"]}
        if "failed" in states:
            raise SystemExit("A worker could not load its weights.")
        if states == {"up"}:
            return
        time.sleep(0.5)


def mean_round(report: Any, warm_up_s: float, history: float) -> Round:
    counters = report["raw"]["server"]["counters"]
    made = min(report["stream_rate"]["mean"] * (warm_up_s + report["seconds"] / 2), ANSWER_TOKENS)
    with_prompts = made / ANSWER_TOKENS
    return Round(
        streams=report["streams"],
        prompt_rows=report["streams"] * counters["/prompt_tokens"] / counters["/tokens"],
        context=history + with_prompts * (PROMPT_TOKENS + made / 2) + (1 - with_prompts) * made,
    )


def describe(report: Any, work: Round, config: Any, limits: Any, round_trip_s: float) -> str:
    least = roofline(config, work, limits, round_trip_s)
    rate, best = report["tokens_per_second"], work.streams / least.seconds
    gap, first = report["gap_ms"], report["first_token_ms"]
    return (
        f"{rate:.0f} tokens/s, {rate / best:.0%} of the roofline's {best:.0f}\n"
        f"  gap p50 {gap['p50']:.0f}, p99 {gap['p99']:.0f}, longest {gap['max']:.0f} ms"
        f" ({gap['max'] / gap['p50']:.1f} usual gaps); first token p50 {first['p50']:.0f},"
        f" p99 {first['p99']:.0f} ms\n"
        f"  {report['refusals']} refused, {report['failed']} failed, {report['checked_answers']} checked,"
        f" {report['violations']} wrong\n"
        f"  limits with {limits['isa']}: {limits['multiply_adds'] / 1e9:.0f} G multiply-adds/s,"
        f" {limits['bytes'] / 1e9:.0f} GB/s, round trip {round_trip_s * 1e3:.2f} ms\n"
        f"  {work.streams:.0f} streams and {work.prompt_rows:.0f} prompt rows need"
        f" {least.arithmetic * 1e3:.0f} ms of arithmetic, {least.reading * 1e3:.0f} of reading and"
        f" {least.round_trips * 1e3:.0f} of round trips"
    )


def measure(arguments: argparse.Namespace, name: str, model: Path) -> bool:
    """Prints a run's figures, and says whether every stream was served rightly."""
    shape, moehub, server = SHAPES[name], arguments.moehub, arguments.server or arguments.moehub
    cores = sorted(os.sched_getaffinity(0))
    threads = (len(cores) - CORES_FOR_THE_REST) // shape.workers
    if threads < 1:
        raise SystemExit(f"{name} needs {shape.workers + CORES_FOR_THE_REST} cores.")
    busy = threads * shape.workers
    machine_limits = [*on_cores(cores[:busy]), moehub.resolve().with_name("machine_limits")]
    before = ask(*machine_limits)
    round_trip_s = ADDED_RTT_MS / 1e3 + loopback_round_trip_s()
    synth = [moehub, "synth", "--preset", name, "--expert-bits", arguments.expert_bits, "--no-weights"]
    subprocess.run([*synth, "--out", model], stdout=subprocess.DEVNULL, check=True)

    settings = [f"--set={setting}" for setting in [f"workers.threads={threads}", *arguments.set]]
    options = [f"--model={model}", f"--workers={shape.workers}", *shape.up_options.split(), *settings]
    draw = random.Random(arguments.seed)
    histories = draw_histories(draw, arguments.history)
    with local_cluster(server, *options, rtt_ms=str(ADDED_RTT_MS)) as folder:
        wait_until_loaded(server, folder)
        give_each_worker_its_cores(folder, cores, threads)
        for history in histories[1:]:
            alone = run_load(
                moehub,
                folder,
                cores[busy:],
                [(history + [10], 1)],
                "--users 1 --requests 1 --check 0 --patience 900",
            )
            print(
                f"alone, up to {len(history)} tokens: {alone['first_token_ms']['max'] / 1e3:.1f} s",
                flush=True,
            )
        users = arguments.users or shape.users
        load = f"--users {users} --ramp 0.3 --warmup {arguments.warmup} --seconds {arguments.seconds}"
        load += f" --seed {arguments.seed} --check {arguments.check} {FAULTS.get(arguments.fault, '')}"
        requests = draw_requests(draw, users, histories)
        report = run_load(moehub, folder, cores[busy:], requests, load)
    if report["gap_ms"]["p50"] == 0:
        raise SystemExit("Too few tokens arrived: give more --seconds.")
    # A host's other work only ever lowers a limit, and would flatter the share.
    limits = {key: max(before[key], after) for key, after in ask(*machine_limits).items()}
    config = json.loads((model / "config.json").read_text())
    work = mean_round(report, arguments.warmup, sum(len(prompt) for prompt, _ in requests[:users]) / users)
    print(f"{name}: {describe(report, work, config, limits, round_trip_s)}", flush=True)
    return not (report["refusals"] or report["failed"] or report["violations"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path, help="with the program machine_limits beside it")
    parser.add_argument("--shape", choices=SHAPES, help="[both]")
    parser.add_argument("--expert-bits", choices=["4", "8"], default="8")
    parser.add_argument("--fault", choices=FAULTS, help="what happens to one worker")
    parser.add_argument("--server", type=Path, help="another moehub to run the cluster, such as an older one")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `moehub up`")
    parser.add_argument("--users", type=int, help="[400 for scale, 54 for slice]")
    parser.add_argument(
        "--history",
        type=int,
        default=0,
        metavar="TOKENS",
        help="half of the requests follow a cached text of up to this length",
    )
    parser.add_argument("--warmup", type=float, default=6, help="seconds")
    parser.add_argument("--seconds", type=float, default=20, help="to measure")
    parser.add_argument("--check", type=int, default=1, help="answers to compare with the reference")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="repeats the requests")
    arguments = parser.parse_args()
    processor = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[0]
    print(f"{processor}, seed {arguments.seed}")
    for name in [arguments.shape] if arguments.shape else SHAPES:
        with tempfile.TemporaryDirectory() as model:
            if not measure(arguments, name, Path(model)):
                raise SystemExit(1)


if __name__ == "__main__":
    main()
