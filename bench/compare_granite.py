#!/usr/bin/env python3
"""Compares moehub with llama.cpp (Q8_0) on Granite. They take turns, with the same client and requests.

The peer is the llama.cpp inside conda-forge's Ollama, which chooses kernels for this processor. conda-forge's
own build of llama.cpp uses only SSE. Neither side guesses tokens.
"""

import argparse
import contextlib
import json
import os
import random
import socket
import statistics
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from compare_llama_cpp import REPOSITORY, install
from granite_gguf import write_granite_gguf
from huggingface_hub import snapshot_download
from local_cluster import local_cluster
from real_size import wait_until_loaded

CHECKPOINT = "ibm-granite/granite-3.1-1b-a400m-instruct"
PEER_PACKAGE = "ollama=0.24.0=cpu*"
NAME = "granite"
CONTEXT = 1024
NOUNS = [
    "river",
    "lamp",
    "king",
    "garden",
    "ship",
    "letter",
    "wolf",
    "market",
    "bridge",
    "winter",
    "island",
    "clock",
]


@dataclass(frozen=True)
class Answer:
    asked_at: float
    first_at: float
    last_at: float
    tokens: int


def prepare(options: argparse.Namespace) -> None:
    options.work.mkdir(exist_ok=True)
    checkpoint = Path(snapshot_download(CHECKPOINT, allow_patterns=["*.json", "*.safetensors"]))
    if not (options.work / "granite.gguf").exists():
        write_granite_gguf(checkpoint, options.work / "granite.gguf")
    if not (options.work / NAME).exists():
        argv = [options.moehub, "import", checkpoint, "--out", options.work / NAME]
        subprocess.run(argv, check=True, stdout=sys.stderr)


@contextlib.contextmanager
def serve_peer(options: argparse.Namespace) -> Iterator[str]:
    ollama = install(options.peer, PEER_PACKAGE) / "ollama"
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    environment = os.environ | {
        "HOME": str(options.work.resolve()),
        "OLLAMA_HOST": address,
        "OLLAMA_NO_CLOUD": "1",
        "OLLAMA_NUM_PARALLEL": str(options.streams),
        "OLLAMA_FLASH_ATTENTION": str(int(options.flash_attention)),
    }
    recipe = options.work / "Modelfile"
    recipe.write_text(
        f"FROM ./granite.gguf\nPARAMETER num_thread {options.threads}\nPARAMETER num_ctx {CONTEXT}\n"
    )
    with (
        (options.work / "ollama.log").open("w") as log,
        subprocess.Popen([ollama, "serve"], env=environment, stdout=log, stderr=log) as server,
    ):
        try:
            while subprocess.run([ollama, "list"], env=environment, stdout=log, stderr=log).returncode != 0:
                if server.poll() is not None:
                    raise SystemExit(f"Ollama did not start: see {log.name}.")
                time.sleep(0.1)
            subprocess.run([ollama, "create", NAME, "-f", recipe], env=environment, stderr=log, check=True)
            yield f"http://{address}"
        finally:
            server.terminate()


@contextlib.contextmanager
def serve_ours(options: argparse.Namespace) -> Iterator[str]:
    settings = [
        f"workers.threads={options.threads}",
        f"planned_streams={options.streams}",
        f"planned_context={CONTEXT}",
        "layout=spans",
        "speculation=off",
        "smoothing_s=0",
    ]
    flags = [f"--model={options.work / NAME}", "--workers=1", "--coordinators=1", "--worker-memory=8GiB"]
    with local_cluster(options.moehub, *flags, *(f"--set={it}" for it in settings), rtt_ms="0") as folder:
        wait_until_loaded(options.moehub, folder)
        nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
        yield next(node["url"] for node in nodes if "url" in node)


def ask(url: str, seed: int, words: int, tokens: int) -> Answer:
    with urllib.request.urlopen(f"{url}/v1/models") as models:
        model = json.load(models)["data"][0]["id"]
    nouns = " ".join(random.Random(seed).choices(NOUNS, k=words))
    body = {
        "model": model,
        "prompt": f"{seed} {nouns}\n\nA long story with all of these words:\n\nOnce upon a time,",
        "max_tokens": tokens,
        "temperature": 0.8,
        "top_p": 0.95,
        "seed": seed,
        "stream": True,
        "stream_options": {"include_usage": True},
    }
    request = urllib.request.Request(
        f"{url}/v1/completions", json.dumps(body).encode(), {"Content-Type": "application/json"}
    )
    asked_at = time.monotonic()
    with urllib.request.urlopen(request) as lines:
        events = [(time.monotonic(), json.loads(line[6:])) for line in lines if line.startswith(b"data: {")]
    times = [at for at, event in events if event["choices"] and event["choices"][0]["text"]]
    return Answer(asked_at, times[0], times[-1], events[-1][1]["usage"]["completion_tokens"])


def measure(url: str, seed: int, options: argparse.Namespace) -> tuple[float, float, float]:
    """A lone stream's tokens a second and its first token's seconds, and many streams' tokens a second."""
    one = ask(url, seed, options.words, options.tokens)
    with ThreadPoolExecutor(options.streams) as users:
        seeds = range(seed + 1, seed + 1 + options.streams)
        many = list(users.map(lambda own: ask(url, own, 8, options.tokens // 2), seeds))
    seconds = max(it.last_at for it in many) - min(it.asked_at for it in many)
    return (
        (one.tokens - 1) / (one.last_at - one.first_at),
        one.first_at - one.asked_at,
        sum(it.tokens for it in many) / seconds,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--moehub", type=Path, default=REPOSITORY / "build/moehub")
    add("--peer", type=Path, default=REPOSITORY / "build-ollama", help="Ollama's prefix; micromamba fills it")
    add("--work", type=Path, default=REPOSITORY / "build-granite", help="keeps both converted models")
    add("--threads", type=int, default=max(len(os.sched_getaffinity(0)) - 2, 1), help="[all cores but two]")
    add("--flash-attention", action="store_true", help="for the peer")
    add("--streams", type=int, default=32)
    add("--words", type=int, default=400, help="in the lone stream's prompt")
    add("--tokens", type=int, default=96, help="in its answer; the many streams get half as many")
    add("--turns", type=int, default=3)
    options = parser.parse_args()
    prepare(options)
    with serve_peer(options) as theirs, serve_ours(options) as ours:
        urls = {"llama.cpp": theirs, "moehub": ours}
        for url in urls.values():
            ask(url, 0, 8, 8)
        seeds = random.sample(range(1000, 10**6, 1000), options.turns)
        turns = [[measure(url, seed, options) for url in urls.values()] for seed in seeds]
    titles = ["One stream's tokens/s", "Its first token, s", f"{options.streams} streams' tokens/s"]
    for name, figures in zip(urls, zip(*turns, strict=True), strict=True):
        for title, values in zip(titles, zip(*figures, strict=True), strict=True):
            print(
                f"{name}: {title}: {statistics.median(values):.4g} ({min(values):.4g} to {max(values):.4g})"
            )


if __name__ == "__main__":
    main()
