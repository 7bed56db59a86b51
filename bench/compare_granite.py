#!/usr/bin/env python3
"""Compares moehub with llama.cpp (Q8_0) and with 0.13.1 on Granite, in turns and with the same requests.

The peer is the llama.cpp inside conda-forge's Ollama, which chooses kernels for this processor. conda-forge's
own build of llama.cpp uses only SSE. Nobody guesses tokens. It fails if the two releases' answers differ.
"""

import argparse
import contextlib
import json
import os
import random
import socket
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
CONTEXT = 2304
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
    prompt_tokens: int
    tokens: int
    text: str


@dataclass(frozen=True)
class Turn:
    lone: Answer
    long_prompt: Answer
    many: list[Answer]

    def texts(self) -> list[str]:
        return [it.text for it in (self.lone, self.long_prompt, *self.many)]

    def describe(self) -> str:
        lone, long, many = self.lone, self.long_prompt, self.many
        seconds = max(it.last_at for it in many) - min(it.asked_at for it in many)
        return (
            f"{(lone.tokens - 1) / (lone.last_at - lone.first_at):.1f};"
            f" {long.prompt_tokens / (long.first_at - long.asked_at):.0f} (of {long.prompt_tokens});"
            f" {sum(it.tokens for it in many) / seconds:.0f}"
        )


def prepare(options: argparse.Namespace) -> None:
    options.work.mkdir(exist_ok=True)
    checkpoint = Path(snapshot_download(CHECKPOINT, allow_patterns=["*.json", "*.safetensors"]))
    if not options.no_peer and not (options.work / "granite.gguf").exists():
        write_granite_gguf(checkpoint, options.work / "granite.gguf")
    if not (options.work / NAME).exists():
        argv = [options.other or options.moehub, "import", checkpoint, "--out", options.work / NAME]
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
def serve_ours(moehub: Path, more: list[str], options: argparse.Namespace) -> Iterator[str]:
    settings = [
        f"workers.threads={options.threads}",
        f"planned_streams={options.streams}",
        f"planned_context={CONTEXT}",
        "layout=spans",
        "smoothing_s=0",
        *more,
    ]
    flags = [f"--model={options.work / NAME}", "--workers=1", "--coordinators=1", "--worker-memory=8GiB"]
    with local_cluster(moehub, *flags, *(f"--set={it}" for it in settings), rtt_ms="0") as folder:
        wait_until_loaded(moehub, folder)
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
    texts = [(at, event["choices"][0]["text"]) for at, event in events if event["choices"]]
    times, usage = [at for at, text in texts if text] or [texts[-1][0]], events[-1][1]["usage"]
    whole = "".join(text for _, text in texts)
    return Answer(asked_at, times[0], times[-1], usage["prompt_tokens"], usage["completion_tokens"], whole)


def take_turn(url: str, seed: int, options: argparse.Namespace) -> Turn:
    lone = ask(url, seed, options.words, options.tokens)
    long_prompt = ask(url, seed - 1, options.long_words, 1)
    with ThreadPoolExecutor(options.streams) as users:
        seeds = range(seed + 1, seed + 1 + options.streams)
        return Turn(
            lone, long_prompt, list(users.map(lambda own: ask(url, own, 8, options.tokens // 2), seeds))
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--moehub", type=Path, default=REPOSITORY / "build/moehub")
    add("--other", type=Path, help="the program of 0.13.1")
    add("--no-peer", action="store_true", help="leave llama.cpp out")
    add("--peer", type=Path, default=REPOSITORY / "build-ollama", help="Ollama's prefix; micromamba fills it")
    add("--work", type=Path, default=REPOSITORY / "build-granite", help="keeps both converted models")
    add("--threads", type=int, default=max(len(os.sched_getaffinity(0)) - 2, 1), help="[all cores but two]")
    add("--flash-attention", action="store_true", help="for the peer")
    add("--streams", type=int, default=32)
    add("--words", type=int, default=400, help="in the lone stream's prompt")
    add("--long-words", type=int, default=1500, help="in the long prompt, which has about 2,000 tokens")
    add("--tokens", type=int, default=96, help="in its answer; the many streams get half as many")
    add("--turns", type=int, default=3)
    options = parser.parse_args()
    prepare(options)
    with contextlib.ExitStack() as stack:
        urls = {} if options.no_peer else {"llama.cpp": stack.enter_context(serve_peer(options))}
        if options.other:
            urls["0.13.1"] = stack.enter_context(serve_ours(options.other, [], options))
        urls["moehub"] = stack.enter_context(serve_ours(options.moehub, ["speculation=off"], options))
        for url in urls.values():
            ask(url, 0, 8, 8)
        print("Tokens/s: one stream; a long prompt;", options.streams, "streams")
        for seed in random.sample(range(1000, 10**6, 1000), options.turns):
            turns = {}
            for name, url in urls.items():
                turns[name] = take_turn(url, seed, options)
                print(f"{name}: {turns[name].describe()}", flush=True)
            if options.other and turns["0.13.1"].texts() != turns["moehub"].texts():
                raise SystemExit("The releases' answers differ.")


if __name__ == "__main__":
    main()
