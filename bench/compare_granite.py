#!/usr/bin/env python3
"""Compares moehub with conda-forge's llama.cpp (Q8_0) on Granite, with each at the best of several settings.

moehub does its whole job: replicas, prompts, sampling, saving and HTTP. llama.cpp only computes.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from compare_llama_cpp import REPOSITORY, install_peer, run_copies
from granite_gguf import write_granite_gguf
from huggingface_hub import snapshot_download
from local_cluster import local_cluster

CHECKPOINT = "ibm-granite/granite-3.1-1b-a400m-instruct"
STREAMS, PROMPT_TOKENS, ANSWER_TOKENS, LONG_PROMPT_TOKENS = 64, 128, 256, 1000
# Threads in each copy, and then flags.
ATTENTION = ["--flash-attn off -ctk f32 -ctv f32", "--flash-attn on", "--flash-attn on -ctk q8_0 -ctv q8_0"]
PEER_MANY = [f"{threads} {flags}" for threads in (1, 2, 4) for flags in ATTENTION]
PEER_ONE = [f"{threads} {flags}" for threads in (16, 32) for flags in ATTENTION]
OURS = [f"--workers {workers} --layout spans" for workers in (2, 4)]


def prepare(options: argparse.Namespace) -> None:
    if not (options.work / "granite/manifest.json").exists():
        options.work.mkdir(exist_ok=True)
        checkpoint = Path(snapshot_download(CHECKPOINT, allow_patterns=["*.json", "*.safetensors"]))
        write_granite_gguf(checkpoint, options.work / "granite.gguf")
        argv = [options.moehub, "import", checkpoint, "--out", options.work / "granite"]
        subprocess.run(argv, check=True, stdout=sys.stderr)


def run_peer(setting: str, streams: int, context: int, options: argparse.Namespace) -> list[Any]:
    threads, *flags = setting.split()
    copies = min(streams, max(1, len(os.sched_getaffinity(0)) // int(threads)))
    each, steps = streams // copies, 16 if streams > 1 else 64
    argv = [str(install_peer(options.peer)), "--model", str(options.work / "granite.gguf"), "-pps", *flags]
    argv += f"-npl {each} -npp {context} -ntg {steps} --ctx-size {each * (context + steps)}".split()
    return run_copies(argv, copies, int(threads))


def run_ours(setting: str, options: argparse.Namespace) -> str:
    flags = f"--worker-memory 8GiB --set planned_streams={STREAMS} {setting}".split()
    flags += ["--set", f"planned_context={PROMPT_TOKENS + ANSWER_TOKENS}"]
    with local_cluster(
        options.moehub, "--model", str(options.work / "granite"), *flags, rtt_ms="0"
    ) as folder:

        def bench(load: str) -> Any:
            argv = [options.moehub, "bench", "--dir", folder, "--json", "--quiet", *load.split()]
            return json.loads(subprocess.check_output([*argv, "--max-tokens", str(ANSWER_TOKENS)]))

        many = bench(
            f"--users {STREAMS} --prompt-tokens {PROMPT_TOKENS} --seconds {options.seconds} --ramp 2"
            f" --check {options.check}"
        )
        one = bench(f"--users 1 --prompt-tokens {LONG_PROMPT_TOKENS} --requests 2 --check 0")
    return (
        f"{many['tokens_per_second']:.0f} tokens/s for {STREAMS} streams, "
        f"{one['stream_rate']['mean']:.0f} for one; first token in {one['first_token_ms']['max']:.0f} ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--moehub", type=Path, default=REPOSITORY / "build/moehub")
    add("--peer", type=Path, default=REPOSITORY / "build-peer", help="llama.cpp's prefix")
    add("--work", type=Path, default=REPOSITORY / "build-granite", help="keeps both converted models")
    add("--peer-many", nargs="*", default=PEER_MANY, help="settings to try for many streams")
    add("--peer-one", nargs="*", default=PEER_ONE, help="and for one stream with a long prompt")
    add("--ours", nargs="*", default=OURS, help="options of `moehub up` to try")
    add("--seconds", type=float, default=10)
    add("--check", type=int, default=1, help="moehub's answers to compare with its reference")
    options = parser.parse_args()
    prepare(options)
    # With the rotation, an 8-bit cache makes this build abort on Granite.
    os.environ["LLAMA_ATTN_ROT_DISABLE"] = "1"
    for setting in options.peer_many:
        reports = run_peer(setting, STREAMS, PROMPT_TOKENS + ANSWER_TOKENS // 2, options)
        rate = sum(report["speed_tg"] for report in reports)
        prompt_rate = sum(report["speed_pp"] for report in reports)
        with_prompts = 1 / (1 / rate + PROMPT_TOKENS / ANSWER_TOKENS / prompt_rate)
        print(f"llama.cpp {setting}: {with_prompts:.0f} tokens/s, {rate:.0f} without prompts", flush=True)
    for setting in options.peer_one:
        [one] = run_peer(setting, 1, LONG_PROMPT_TOKENS, options)
        rate, wait_ms = one["speed_tg"], 1000 * one["t_pp"]
        print(f"llama.cpp {setting}: {rate:.0f} for one; first token in {wait_ms:.0f} ms", flush=True)
    for setting in options.ours:
        print(f"moehub {setting}: {run_ours(setting, options)}", flush=True)


if __name__ == "__main__":
    main()
