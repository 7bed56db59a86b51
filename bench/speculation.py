#!/usr/bin/env python3
"""Measures speculative decoding with a trained model: on, off, and in another release, by turns.

It fails if their answers differ, or a figure misses its floor. The floors are against 0.13.1, with Granite.
"""

import argparse
import contextlib
import itertools
import json
import os
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import local_cluster
from speculation_requests import REQUESTS


@dataclass
class Shape:
    users: int
    workers: int
    layout: str
    rtt_ms: str
    keys: list[str]  # of the cluster file
    floors: dict[str, float]  # of a stream's rate, by the kind of request


SHAPES = {
    "lone": Shape(1, 1, "spans", "0", [], {"all": 1.4, "edit": 2, "prose": 1.1}),
    "far": Shape(1, 2, "mixed", "2", ["shards_per_layer=2"], {"all": 1.4, "prose": 1}),
    "crowd": Shape(40, 1, "spans", "0", [], {"all": 1.1, "prose": 1}),
}


@dataclass
class Answer:
    kind: str
    tokens: list[int]
    times: list[float]  # by token


class Cluster:
    def __init__(self, folder: Path) -> None:
        nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
        self.url = next(node["url"] for node in nodes if node.get("url"))
        self.answers: list[Answer] = []

    def ask(self, request: dict[str, Any]) -> Answer:
        body = {"stream": True, "return_token_ids": True, "temperature": 0.7, **request}
        answer = Answer(body.pop("kind"), [], [])
        headers = {"Content-Type": "application/json"}
        call = urllib.request.Request(f"{self.url}/v1/chat/completions", json.dumps(body).encode(), headers)
        with urllib.request.urlopen(call) as response:
            for event in (json.loads(line[6:]) for line in response if line.startswith(b"data: {")):
                for choice in event["choices"]:
                    tokens = choice.get("token_ids") or choice["delta"].get("token_ids", [])
                    answer.tokens += tokens
                    answer.times += [time.monotonic()] * len(tokens)
        return answer

    def run(self, requests: list[dict[str, Any]], users: int) -> list[Answer]:
        with ThreadPoolExecutor(users) as pool:
            return list(pool.map(self.ask, requests))

    def rate(self, kind: str) -> float:
        """After the first token."""
        times = [it.times for it in self.answers if kind in ("all", it.kind) and it.times]
        return sum(len(it) - 1 for it in times) / sum(it[-1] - it[0] for it in times)

    def p99_gap_ms(self) -> float:
        gaps = sorted(b - a for it in self.answers for a, b in itertools.pairwise(it.times))
        return 1000 * gaps[len(gaps) * 99 // 100]

    def guesses(self) -> str:
        with urllib.request.urlopen(f"{self.url}/status") as response:
            counters = json.load(response)["counters"]
        names = ("tokens", "guessed_tokens", "accepted_tokens")
        return "{} tokens, {} guessed, {} accepted".format(*(counters.get(name, 0) for name in names))


def start(
    moehub: Path, setting: list[str], options: argparse.Namespace, stack: contextlib.ExitStack
) -> Cluster:
    shape = SHAPES[options.shape]
    threads = max(1, (len(os.sched_getaffinity(0)) - 1) // shape.workers)
    flags = (
        f"--model {options.model} --coordinators 1 --workers {shape.workers} --layout {shape.layout}".split()
    )
    for key in [
        *setting,
        *shape.keys,
        "spans=1",
        "min_copies=1",
        "planned_streams=40",
        "planned_context=1000",
        "queue_timeout_s=60",
        f"workers.threads={threads}",
        f"workers.max_expert_share=1/{shape.workers}",
        "workers.memory=16GiB",
    ]:
        flags += ["--set", key]
    return Cluster(stack.enter_context(local_cluster(moehub, *flags, rtt_ms=shape.rtt_ms)))


def report(clusters: dict[str, Cluster], floors: dict[str, float]) -> bool:
    kinds = ["all", *sorted({it.kind for it in clusters["auto"].answers})]
    print("Tokens/s", *(f"{kind:>8}" for kind in kinds), " p99 gap")
    for name, cluster in clusters.items():
        rates = (f"{cluster.rate(kind):8.1f}" for kind in kinds)
        print(f"{name:8}", *rates, f"{cluster.p99_gap_ms():5.1f} ms ", cluster.guesses())
    if "other" not in clusters:
        return True
    ours, other = clusters["auto"], clusters["other"]
    gains = {kind: ours.rate(kind) / other.rate(kind) for kind in floors if kind in kinds}
    for kind, gain in gains.items():
        print(f"{kind}: {gain:.2f} times the other release's rate; the floor is {floors[kind]}")
    return (
        all(gain >= floors[kind] for kind, gain in gains.items()) and ours.p99_gap_ms() <= other.p99_gap_ms()
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("shape", choices=SHAPES, help="one stream; one in `mixed` at a round trip of 2 ms; or 40")
    add("--model", type=Path, required=True, help="an imported model's folder")
    add("--moehub", type=Path, default=Path(__file__).parent.parent / "build/moehub")
    add("--other", type=Path, help="the program of another release")
    add("--requests", type=Path, help="a JSON line for each, with its `kind`; default the built-in ones")
    add("--first", type=int, default=0, help="the first request to send")
    add("--count", type=int, default=len(REQUESTS), help="requests, which repeat with other seeds")
    add("--max-tokens", type=int, default=300)
    add("--seed", type=int, default=1)
    options = parser.parse_args()
    shape = SHAPES[options.shape]
    known = [json.loads(line) for line in options.requests.open()] if options.requests else REQUESTS
    requests = [
        known[index % len(known)] | {"seed": 1000 * options.seed + index, "max_tokens": options.max_tokens}
        for index in range(options.first, options.first + options.count)
    ]
    with contextlib.ExitStack() as stack:
        clusters = {"other": start(options.other, [], options, stack)} if options.other else {}
        for name in ("off", "auto"):
            clusters[name] = start(options.moehub, [f"speculation={name}"], options, stack)
        for turn in [[it] for it in requests] if shape.users == 1 else [requests]:
            for cluster in clusters.values():
                cluster.answers += cluster.run(turn, shape.users)
        if len({tuple(tuple(it.tokens) for it in cluster.answers) for cluster in clusters.values()}) > 1:
            raise SystemExit("The answers differ.")
        if not report(clusters, shape.floors):
            raise SystemExit("A floor is missed.")


if __name__ == "__main__":
    main()
