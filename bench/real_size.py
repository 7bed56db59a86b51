#!/usr/bin/env python3
"""Runs the real job, shrunk to this machine, and prints the share of the roofline that it reaches.

`scale` is all 15 workers at a sixteenth of their size. `wire` is the same with round trips of 2.4 ms, which
is the real job in slow motion. `slice` is two of the workers at their real width. `latent` is `scale` for a
model like GLM-5. Each worker gets cores of its own. They are meant for 32 cores, and `slice` needs 40 GB of
memory.

Several programs take turns on the same requests. The first also makes the model and sends the load.
"""

import argparse
import contextlib
import json
import os
import random
import re
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from emulation import PROPORTIONS, Emulation, measure_experts
from local_cluster import local_cluster
from roofline import Round, loopback_round_trip_s, roofline


@dataclass(frozen=True)
class Shape:
    preset: str
    workers: int
    users: int
    worker_memory: str = "4GiB"
    rtt_ms: float = 0.3
    prompt_tokens: int = 250
    prompt_spread: float = 0.06  # of a length's logarithm

    @property
    def answer_tokens(self) -> int:
        return 2 * self.prompt_tokens


@dataclass(frozen=True)
class Program:
    """A moehub, and the settings of its cluster file."""

    name: str

    @property
    def path(self) -> Path:
        return Path(self.name.split(",")[0])

    @property
    def settings(self) -> list[str]:
        return self.name.split(",")[1:]


SHAPES = {
    "scale": Shape("scale", workers=15, users=400),
    "wire": Shape("scale", workers=15, users=400, rtt_ms=2.4),
    "slice": Shape("slice", workers=2, users=54, worker_memory="20GiB"),
    "latent": Shape("latent", workers=15, users=400),
}
REAL_LAYOUT = ["layout=mixed", "spans=1", "workers.max_expert_share=1/1"]
QUICK = {"layers": 12, "warmup": 1, "seconds": 3, "check": 0}
FAULTS = {"kill": "--fault 5:kill:w1", "freeze": "--fault 5:freeze:w1", "slow": "--slow-worker w1"}
HISTORIES = 5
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


def draw_requests(
    draw: random.Random, shape: Shape, histories: list[list[int]]
) -> list[tuple[list[int], int]]:
    """First answers need no prompt, and end one after another: so the load is steady from the start."""
    sizes = [(4, 3 + shape.answer_tokens * user // shape.users) for user in range(shape.users)]
    draw.shuffle(sizes)
    for _ in range(4 * shape.users):
        unevenness = draw.lognormvariate(-(shape.prompt_spread**2) / 2, shape.prompt_spread)
        sizes.append((round(shape.prompt_tokens * unevenness), shape.answer_tokens))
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
        time.sleep(0.1)


def mean_round(report: Any, shape: Shape, warm_up_s: float, history: float) -> Round:
    counters = report["raw"]["server"]["counters"]
    made = min(report["stream_rate"]["mean"] * (warm_up_s + report["seconds"] / 2), shape.answer_tokens)
    with_prompts = made / shape.answer_tokens
    return Round(
        streams=report["streams"],
        prompt_rows=report["streams"] * counters["/prompt_tokens"] / counters["/tokens"],
        context=history + with_prompts * (shape.prompt_tokens + made / 2) + (1 - with_prompts) * made,
        runners=shape.workers,
    )


def describe(report: Any, work: Round) -> str:
    gap, first = report["gap_ms"], report["first_token_ms"]
    return (
        f"{report['tokens_per_second']:.0f} tokens/s; gap p50 {gap['p50']:.1f}, p99 {gap['p99']:.1f},"
        f" longest {gap['max']:.0f} ms; first token p50 {first['p50']:.0f}, p99 {first['p99']:.0f} ms\n"
        f"  {work.streams:.0f} streams and {work.prompt_rows:.0f} prompt rows a round;"
        f" {report['refusals']} refused, {report['failed']} failed, {report['checked_answers']} checked,"
        f" {report['violations']} wrong"
    )


def describe_roofline(report: Any, work: Round, config: Any, limits: Any, round_trip_s: float) -> str:
    least = roofline(config, work, limits, round_trip_s)
    best = work.streams / least.seconds
    return (
        f"{report['tokens_per_second'] / best:.0%} of the roofline's {best:.0f} tokens/s:"
        f" {least.arithmetic * 1e3:.0f} ms of arithmetic, {least.reading * 1e3:.0f} of reading and"
        f" {least.round_trips * 1e3:.0f} of round trips\n"
        f"  limits with {limits['isa']}: {limits['multiply_adds'] / 1e9:.0f} G multiply-adds/s,"
        f" {limits['bytes'] / 1e9:.0f} GB/s, round trip {round_trip_s * 1e3:.2f} ms"
    )


def describe_ratios(reports: list[Any], baseline: list[Any]) -> str:
    """Each turn's figure over the baseline's in that turn: the median, and the range."""

    def ratio(*keys: str) -> str:
        pairs = list(zip(reports, baseline, strict=True))
        for key in keys:
            pairs = [(ours[key], theirs[key]) for ours, theirs in pairs]
        ratios = [ours / theirs for ours, theirs in pairs if theirs] or [float("nan")]
        return f"{statistics.median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})"

    return (
        f"tokens/s {ratio('tokens_per_second')}, p99 gap {ratio('gap_ms', 'p99')},"
        f" first token {ratio('first_token_ms', 'p50')}"
    )


class Bench:
    """One shape of one model, on which the programs take turns."""

    def __init__(self, arguments: argparse.Namespace, model: Path) -> None:
        self.arguments, self.model, self.moehub = arguments, model, arguments.programs[0].path
        whole = SHAPES[arguments.shape]
        self.part = (arguments.workers or whole.workers) / whole.workers
        self.shape = replace(
            whole, workers=arguments.workers or whole.workers, users=round(whole.users * self.part)
        )
        self.cores = sorted(os.sched_getaffinity(0))
        self.threads = (len(self.cores) - CORES_FOR_THE_REST) // self.shape.workers
        if self.threads < 1:
            raise SystemExit(f"{arguments.shape} needs {self.shape.workers + CORES_FOR_THE_REST} cores.")
        self.busy = self.threads * self.shape.workers
        self.config = self.write_model()
        self.emulation = self.emulate() if arguments.emulate else None
        self.shape = replace(self.shape, users=arguments.users or self.shape.users)
        self.limits = None if arguments.quick else ask(*self.tool("machine_limits"))

    def tool(self, name: str) -> list[Any]:
        return [*on_cores(self.cores[: self.busy]), self.moehub.resolve().with_name(name)]

    def write_model(self) -> Any:
        synth = f"synth --preset {self.shape.preset} --expert-bits {self.arguments.expert_bits} --no-weights"
        subprocess.run(
            [self.moehub, *synth.split(), "--out", self.model], stdout=subprocess.DEVNULL, check=True
        )
        config = json.loads((self.model / "config.json").read_text())
        if self.arguments.emulate:
            config |= PROPORTIONS[self.arguments.emulate].shrunken
        config["num_experts"] = round(config["num_experts"] * self.part)
        if self.arguments.layers:
            config["num_hidden_layers"] = self.arguments.layers
        (self.model / "config.json").write_text(json.dumps(config))
        return config

    def emulate(self) -> Emulation:
        rate_here = measure_experts(self.tool("kernel_shapes"), self.config, self.busy)
        emulation = Emulation(self.arguments.emulate, self.config, rate_here, self.arguments.server_t * 1e12)
        print(emulation.describe_servers())
        self.shape = replace(self.shape, rtt_ms=emulation.rtt_ms, prompt_tokens=1000, prompt_spread=0.4)
        return emulation

    def up_options(self, program: Program) -> list[str]:
        settings = [
            *([] if self.arguments.planned_layout else REAL_LAYOUT),
            f"workers.threads={self.threads}",
            f"workers.memory={self.shape.worker_memory}",
            f"planned_streams={self.shape.users}",
            "planned_context=800",
            *self.arguments.set,
            *program.settings,
        ]
        return [
            f"--model={self.model}",
            f"--workers={self.shape.workers}",
            *(f"--set={it}" for it in settings),
        ]

    def serve(
        self, program: Program, histories: list[list[int]], requests: list[tuple[list[int], int]]
    ) -> Any:
        arguments, rest = self.arguments, self.cores[self.busy :]
        with local_cluster(program.path, *self.up_options(program), rtt_ms=str(self.shape.rtt_ms)) as folder:
            wait_until_loaded(program.path, folder)
            give_each_worker_its_cores(folder, self.cores, self.threads)
            for history in histories[1:]:
                load = "--users 1 --requests 1 --check 0 --patience 900"
                alone = run_load(self.moehub, folder, rest, [(history + [10], 1)], load)
                print(f"alone, up to {len(history)} tokens: {alone['first_token_ms']['max'] / 1e3:.1f} s")
            load = f"--users {self.shape.users} --ramp 0.3 --warmup {arguments.warmup}"
            load += f" --seconds {arguments.seconds} --seed {arguments.seed} --check {arguments.check}"
            load += f" {FAULTS.get(arguments.fault, '')}"
            with self.tracing(program, folder):
                return run_load(self.moehub, folder, rest, requests, load)

    @contextlib.contextmanager
    def tracing(self, program: Program, folder: Path) -> Iterator[None]:
        """Records two seconds from the middle of the run, if asked to."""
        trace = [program.path, "trace", "--dir", folder, "--out", self.arguments.trace]
        timer = threading.Timer(
            self.arguments.warmup + self.arguments.seconds / 2 - 0.5,
            subprocess.run,
            [[*on_cores(self.cores[self.busy :]), *trace]],
        )
        if self.arguments.trace and program == self.arguments.programs[0]:
            timer.start()
        try:
            yield
        finally:
            timer.cancel()
            if timer.is_alive():
                timer.join()

    def run(self, program: Program, turn: int) -> Any:
        """Prints a run's figures, and ends the script unless every stream was served rightly."""
        shape, draw = self.shape, random.Random(self.arguments.seed + turn)
        histories = draw_histories(draw, self.arguments.history)
        requests = draw_requests(draw, shape, histories)
        report = self.serve(program, histories, requests)
        if self.arguments.json and program == self.arguments.programs[0]:
            self.arguments.json.write_text(json.dumps(report))
        if report["gap_ms"]["p50"] == 0:
            raise SystemExit("Too few tokens arrived: give more --seconds.")
        history = statistics.mean(len(prompt) for prompt, _ in requests[: shape.users])
        work = mean_round(report, shape, self.arguments.warmup, history)
        print(f"{program.name}: {describe(report, work)}")
        if self.limits:
            # A host's other work only ever lowers a limit, and would flatter the share.
            after = ask(*self.tool("machine_limits"))
            self.limits = {key: max(before, after[key]) for key, before in self.limits.items()}
            round_trip_s = shape.rtt_ms / 1e3 + loopback_round_trip_s()
            print(f"  {describe_roofline(report, work, self.config, self.limits, round_trip_s)}")
        if self.emulation:
            print(f"  {self.emulation.describe_run(report)}")
        sys.stdout.flush()
        if report["refusals"] or report["failed"] or report["violations"]:
            raise SystemExit(1)
        return report


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add(
        "programs",
        nargs="+",
        type=Program,
        metavar="MOEHUB[,KEY=VALUE...]",
        help="machine_limits must be beside the first",
    )
    add("--shape", choices=SHAPES, default="wire", help="[wire]")
    add("--turns", type=int, default=1, help="runs of each program")
    add(
        "--quick",
        action="store_true",
        help="12 layers for 3 s, with no roofline or check. The head and the hub weigh four times too much",
    )
    add(
        "--emulate",
        choices=PROPORTIONS,
        help="set the delay from this machine's speed, and report what 16 real servers would make of"
        " this model. kernel_shapes must be beside the first program",
    )
    add("--server-t", type=float, default=15, help="an emulated server's T multiply-adds/s [15]")
    add("--expert-bits", choices=["4", "8"], default="4")
    add("--layers", type=int, help="[the model's]")
    add("--workers", type=int, help="for a smaller machine. Experts and users shrink in proportion")
    add("--fault", choices=FAULTS, help="what happens to one worker")
    add("--trace", metavar="FILE", help="run the first program's `moehub trace`, and keep its events here")
    add("--json", type=Path, metavar="FILE", help="keep the first program's last report here, for plot.py")
    add("--planned-layout", action="store_true", help="let the planner choose [mixed, in one stage]")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `moehub up`")
    add("--users", type=int, help="[400, or 54 for slice]")
    add(
        "--history",
        type=int,
        default=0,
        metavar="TOKENS",
        help="half of the requests follow a cached text of up to this length",
    )
    add("--warmup", type=float, default=6, help="seconds")
    add("--seconds", type=float, default=20, help="to measure")
    add("--check", type=int, default=1, help="answers to compare with the reference")
    add("--seed", type=int, default=random.randrange(10**6), help="repeats the requests")
    if parser.parse_args().quick:
        parser.set_defaults(**QUICK)
    arguments = parser.parse_args()
    if arguments.emulate and arguments.shape != "wire":
        parser.error("--emulate needs the shape wire")
    if arguments.emulate and (arguments.layers or arguments.workers):
        parser.error("--emulate needs the whole shape, so it takes none of --quick, --layers and --workers")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    processor = re.findall(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())[0]
    print(f"{arguments.shape} on {processor}, seed {arguments.seed}", flush=True)
    with tempfile.TemporaryDirectory() as model:
        bench = Bench(arguments, Path(model))
        turns = [
            [bench.run(program, turn) for program in arguments.programs] for turn in range(arguments.turns)
        ]
    *others, baseline = map(list, zip(*turns, strict=True))
    for program, reports in zip(arguments.programs, others, strict=False):
        print(f"{program.name} over {arguments.programs[-1].name}: {describe_ratios(reports, baseline)}")


if __name__ == "__main__":
    main()
