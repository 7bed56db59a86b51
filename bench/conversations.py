#!/usr/bin/env python3
"""Measures what cached rows save, each case on a fresh cluster with the `fernhollow` model."""

import argparse
import contextlib
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from local_cluster import SCRATCH, local_cluster

USERS = {"conversations": 200, "agents": 48}
CONTEXTS = [500, 2000, 8000, 24000]


@dataclass
class Answer:
    prompt: list[int]
    tokens: list[int] = field(default_factory=list)
    times: list[float] = field(default_factory=list)
    cached_tokens: int = 0

    def body(self, max_tokens: int) -> dict[str, object]:
        return {"prompt": self.prompt, "max_tokens": max_tokens, "seed": 1, "ignore_eos": True}

    def read(
        self, url: str, max_tokens: int, is_enough: Callable[["Answer"], bool] = lambda _: False
    ) -> None:
        shown = {"stream": True, "return_token_ids": True, "stream_options": {"include_usage": True}}
        data = json.dumps(self.body(max_tokens) | shown).encode()
        request = urllib.request.Request(f"{url}/v1/completions", data, {"Content-Type": "application/json"})
        response: http.client.HTTPResponse
        with urllib.request.urlopen(request) as response:
            for chunk in (json.loads(line[6:]) for line in response if line.startswith(b"data: {")):
                if not chunk["choices"]:
                    self.cached_tokens = chunk["usage"]["prompt_tokens_details"]["cached_tokens"]
                    continue
                self.tokens += chunk["choices"][0]["token_ids"]
                self.times.append(time.monotonic())
                if is_enough(self):
                    return

    def longest_pause(self) -> float:
        return max(later - earlier for earlier, later in itertools.pairwise(self.times))


def random_tokens(count: int) -> list[int]:
    return random.choices(range(3, 4096), k=count)


def count_wrong(moehub: Path, model: Path, answers: list[Answer]) -> str:
    bodies = "".join(json.dumps(it.body(len(it.tokens))) + "\n" for it in answers)
    lines = subprocess.check_output([moehub, "reference", "--model", model], input=bodies, text=True)
    expected = [json.loads(line)["token_ids"] for line in lines.splitlines()]
    wrong = sum(it.tokens != tokens for it, tokens in zip(answers, expected, strict=True))
    return f"{wrong} of {len(answers)} wrong"


def dialogues(arguments: argparse.Namespace, kinds: str, groups: str = "1") -> str:
    users = max(1, round(USERS[kinds.partition(",")[0]] * arguments.load))
    with local_cluster(arguments.moehub, "--gateway", "--groups", groups, *arguments.up) as folder:
        argv = [
            arguments.client or arguments.moehub,
            "bench",
            "--dir",
            folder,
            "--gateway",
            "--quiet",
            "--json",
        ]
        argv += ["--traffic", kinds, "--users", str(users), "--seconds", arguments.seconds]
        argv += ["--check", arguments.check, "--seed", str(arguments.seed)]
        report = json.loads(subprocess.run(argv, stdout=subprocess.PIPE, check=False).stdout)
    reuse = report["reuse"]
    first_token = reuse["mostly_cached_first_token_ms"]
    return (
        f"{reuse['computed_over_least']:.2f} times the least, p99 gap {report['gap_ms']['p99']:.1f} ms,"
        f" mostly cached first token {first_token['p50']:.0f} and {first_token['p99']:.0f} ms,"
        f" {report['requests']} requests, {report['failed']} failed,"
        f" {report['violations']} of {report['checked_answers']} wrong"
    )


def long_turns(arguments: argparse.Namespace) -> str:
    """A prompt of 100,000 tokens, and three turns of 1,000 more, each at the next coordinator."""
    with tempfile.TemporaryDirectory(dir=SCRATCH) as scratch:
        model = Path(scratch) / "model"
        synth = [arguments.moehub, "synth", "--preset", "fernhollow", "--no-weights", "--out", model]
        subprocess.run(synth, check=True, stdout=subprocess.DEVNULL)
        config = json.loads((model / "config.json").read_text()) | {"max_position_embeddings": 131_072}
        (model / "config.json").write_text(json.dumps(config))
        results = []
        answer = Answer(random_tokens(99_000))
        with local_cluster(arguments.moehub, "--model", str(model), *arguments.up) as folder:
            urls = [
                node["url"]
                for node in json.loads((folder / "nodes.json").read_text())["nodes"]
                if "url" in node
            ]
            for turn in range(4):
                answer = Answer(answer.prompt + answer.tokens + random_tokens(1000))
                began = time.monotonic()
                answer.read(urls[turn % len(urls)], 20)
                results.append(f"{answer.times[0] - began:.2f} s with {answer.cached_tokens} cached")
        return ", ".join(
            [*results, count_wrong(arguments.moehub, model, [answer] if int(arguments.check) else [])]
        )


def restart_workers(arguments: argparse.Namespace, disks: str) -> str:
    """All workers are dead for half a second, under streams with contexts of several lengths."""
    answers = [
        Answer(random_tokens(size)) for size in CONTEXTS for _ in range(max(1, round(12 * arguments.load)))
    ]
    back_at = float("inf")
    options = ["--set=queue_timeout_s=600", *arguments.up]
    with contextlib.ExitStack() as stack:
        threads = stack.enter_context(ThreadPoolExecutor(len(answers)))
        # The round trip keeps the short contexts from growing long meanwhile.
        folder = stack.enter_context(local_cluster(arguments.moehub, *options, rtt_ms="5"))
        cluster = json.loads((folder / "nodes.json").read_text())
        urls = itertools.cycle(node["url"] for node in cluster["nodes"] if "url" in node)
        reads = [
            threads.submit(it.read, next(urls), 8000, lambda it: it.times[-100:][0] > back_at)
            for it in answers
        ]
        while any(len(it.tokens) < 100 for it in answers) and not any(read.done() for read in reads):
            time.sleep(0.1)
        workers = [node for node in cluster["nodes"] if node["role"] == "worker"]
        for worker in workers:
            os.kill(worker["pid"], signal.SIGKILL)
        back_at = time.monotonic() + 0.5
        for worker in workers if disks == "empty" else []:
            shutil.rmtree(Path(worker["data_dir"]) / "checkpoints")
        time.sleep(max(0, back_at - time.monotonic()))
        for worker in workers:
            process = subprocess.Popen(worker["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            stack.callback(stack.enter_context(process).kill)
        for read in reads:
            read.result()
        wrong = count_wrong(arguments.moehub, cluster["model"], answers[:: len(answers) // len(CONTEXTS)])
    pauses = {size: [it.longest_pause() for it in answers if len(it.prompt) == size] for size in CONTEXTS}
    return ", ".join(
        [*(f"{size} tokens {min(it):.1f} to {max(it):.1f} s" for size, it in pauses.items()), wrong]
    )


CASES: dict[str, Callable[..., str]] = {
    "traffic": dialogues,
    "long-turns": long_turns,
    "restart": restart_workers,
}
DEFAULT_CASES = [
    *(f"traffic:{kind}{rest}" for kind in USERS for rest in ("", ":3", ",keyed:3")),
    *("long-turns", "restart:kept", "restart:empty"),
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument(
        "cases", nargs="*", help="traffic:KINDS[:GROUPS], long-turns or restart:kept|empty [all]"
    )
    parser.add_argument("--client", type=Path, help="another moehub to send the traffic")
    parser.add_argument(
        "--up", action="append", default=[], help="an option of `moehub up`: --up=--layout=mixed"
    )
    parser.add_argument("--load", type=float, default=1, help="times the usual number of users")
    parser.add_argument("--seconds", default="20", help="of traffic")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32), help="repeats the requests")
    parser.add_argument("--check", default="16", help="answers to compare with the reference")
    arguments = parser.parse_intermixed_args()
    random.seed(arguments.seed)
    for case in arguments.cases or DEFAULT_CASES:
        name, *details = case.split(":")
        print(f"{case}: {CASES[name](arguments, *details)}", flush=True)


if __name__ == "__main__":
    main()
