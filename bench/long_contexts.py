#!/usr/bin/env python3
"""Times short streams in step beside one long context, while its prompt is read and while it is answered.

The model has the shapes of `scale`, with fewer layers and experts. Each worker gets a core of its own, and
everything else shares the rest. Figures are multiples of those of the short streams by themselves.
"""

import argparse
import json
import os
import random
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import local_cluster
from real_size import (
    REAL_LAYOUT,
    Shape,
    ask,
    draw_requests,
    draw_tokens,
    give_each_worker_its_cores,
    on_cores,
    wait_until_loaded,
    write_requests,
)

LONGEST_CONTEXT = 131_072
ANSWER_TOKENS = 400
WARM_UP_S = 1


class Trial:
    def __init__(self, arguments: argparse.Namespace, moehub: Path, folder: Path) -> None:
        self.arguments, self.moehub, self.folder = arguments, moehub, folder
        self.draw = random.Random(arguments.seed)
        self.cores = sorted(os.sched_getaffinity(0))
        wait_until_loaded(moehub, folder)
        give_each_worker_its_cores(folder, self.cores, 1)
        self.healthy = self.short_streams()

    def load(self, name: str, requests: list[tuple[list[int], int]], options: str) -> Any:
        workload = write_requests(self.folder / f"{name}.jsonl", requests)
        bench = [*on_cores(self.cores[self.arguments.workers :]), self.moehub, "bench", "--dir", self.folder]
        report = ask(*bench, "--workload", workload, "--quiet", "--json", *options.split())
        if report["refusals"] or report["failed"] or report["violations"]:
            raise SystemExit(f"A {name} request was refused, failed or got a wrong answer.")
        return report

    def short_streams(self) -> Any:
        given = self.arguments
        shape = Shape("scale", given.workers, given.users, prompt_tokens=250)
        requests = [(prompt[:50], answer) for prompt, answer in draw_requests(self.draw, shape, [[]])]
        timing = f"--ramp 0.3 --warmup {WARM_UP_S} --seconds {given.seconds} --check 0"
        return self.load("short", requests, f"--users {given.users} {timing}")

    def long_request(self, prompt: list[int], answer: int) -> Any:
        return self.load("long", [(prompt, answer)], "--users 1 --requests 1 --check 0 --patience 900")

    def beside(self, prompt: list[int], answer: int) -> tuple[str, Any]:
        """The short streams go on until the long request has ended. Their worst period counts."""
        with ThreadPoolExecutor() as threads:
            first = threads.submit(self.short_streams)
            time.sleep(WARM_UP_S)
            long = threads.submit(self.long_request, prompt, answer)
            reports = [first.result()]
            while not long.done():
                reports.append(self.short_streams())

        def worst(kind: str, quantile: str) -> float:
            return float(max(report[kind][quantile] for report in reports) / self.healthy[kind]["p50"])

        return (
            f"gap p50 {worst('gap_ms', 'p50'):.1f}, p99 {worst('gap_ms', 'p99'):.1f},"
            f" longest {worst('gap_ms', 'max'):.1f}; first token p50 {worst('first_token_ms', 'p50'):.1f}"
        ), long.result()

    def run(self, length: int) -> None:
        prompt = draw_tokens(self.draw, length)
        figures, long = self.beside(prompt, 1)
        print(f"  while {length} tokens are read, in {long['first_token_ms']['max'] / 1e3:.1f} s: {figures}")
        print(f"  while they are answered: {self.beside(prompt, ANSWER_TOKENS)[0]}", flush=True)


def write_model(moehub: Path, model: Path, layers: int) -> None:
    synth = [moehub, "synth", "--preset", "scale", "--no-weights", "--out", model]
    subprocess.run([str(word) for word in synth], stdout=subprocess.DEVNULL, check=True)
    config = json.loads((model / "config.json").read_text())
    config |= {"num_hidden_layers": layers, "num_experts": 16, "max_position_embeddings": LONGEST_CONTEXT}
    (model / "config.json").write_text(json.dumps(config))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, metavar="MOEHUB", help="they take turns")
    parser.add_argument("--tokens", nargs="+", type=int, default=[32_000, 128_000], help="[32000 128000]")
    parser.add_argument("--layers", type=int, default=8, help="every eighth attends to everything [8]")
    parser.add_argument("--workers", type=int, default=7, help="[7]")
    parser.add_argument("--users", type=int, default=28, help="with short prompts [28]")
    parser.add_argument("--seconds", type=float, default=5, help="of each period that is measured [5]")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="repeats the requests")
    arguments = parser.parse_args()
    if len(os.sched_getaffinity(0)) <= arguments.workers:
        parser.error("it needs more cores than workers")
    settings = [*REAL_LAYOUT, "workers.threads=1", "workers.memory=4GiB", "planned_context=800"]
    settings.append(f"planned_streams={arguments.users}")
    with tempfile.TemporaryDirectory() as model:
        write_model(arguments.programs[0], Path(model), arguments.layers)
        options = [f"--model={model}", f"--workers={arguments.workers}", *(f"--set={it}" for it in settings)]
        for moehub in arguments.programs:
            with local_cluster(moehub, *options) as folder:
                trial = Trial(arguments, moehub, folder)
                gap, first = trial.healthy["gap_ms"], trial.healthy["first_token_ms"]
                print(
                    f"{moehub}: gap p50 {gap['p50']:.1f} ms, p99 {gap['p99'] / gap['p50']:.1f} times that;"
                    f" first token p50 {first['p50']:.0f} ms"
                )
                for length in arguments.tokens:
                    trial.run(length)


if __name__ == "__main__":
    main()
