#!/usr/bin/env python3
"""Measures the total tokens a second of moehub and of llama.cpp, on models of the same shape, in one run.

moehub does its whole job: 18 processes, added round trips, prompts, sampling, saving and HTTP. llama.cpp is
timed on decoding alone, with no network, at the same mean context, and is given its best of two settings.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import SCRATCH, local_cluster
from same_shape_gguf import write_gguf

REPOSITORY = Path(__file__).resolve().parents[1]
PEER_PACKAGE = "llama.cpp=9222=cpu*"
# With and without flash attention, from the trials in journal/peer.md.
# An 8-bit cache needs heads of at least 32 values.
PLAIN_ATTENTION = "--flash-attn off --cache-type-k f32 --cache-type-v f32"
PEER_SETTINGS = {
    "fernhollow": [PLAIN_ATTENTION, "--flash-attn on --cache-type-k f16 --cache-type-v f16"],
    "medium": [PLAIN_ATTENTION, "--flash-attn on --cache-type-k q8_0 --cache-type-v q8_0"],
}


@dataclass(frozen=True)
class Load:
    streams: int
    prompt_tokens: int
    answer_tokens: int

    @property
    def mean_context(self) -> int:
        return self.prompt_tokens + self.answer_tokens // 2


def install(prefix: Path, package: str) -> Path:
    """The folder with the programs of a package from conda-forge."""
    if not (prefix / "bin").exists():
        create = ["micromamba", "create", "--yes", "--quiet", "--channel", "conda-forge"]
        subprocess.run([*create, "--prefix", str(prefix), package], check=True, stdout=sys.stderr)
    return prefix / "bin"


def run_copies(argv: list[str], copies: int, threads: int) -> list[Any]:
    """Each copy's report."""
    argv = [*argv, "--threads", str(threads), "--output-format", "jsonl"]
    environment = os.environ | {"MKL_NUM_THREADS": str(threads)}
    running = [
        subprocess.Popen(argv, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        for _ in range(copies)
    ]
    reports = []
    for output in [copy.communicate()[0] for copy in running]:
        lines = [line for line in output.splitlines() if line.startswith("{")]
        if not lines:
            sys.exit(f"llama.cpp failed:\n{output}")
        reports.append(json.loads(lines[0]))
    return reports


def measure_peer(program: Path, model: Path, settings: str, load: Load, options: argparse.Namespace) -> float:
    """Runs whole copies side by side, which beats one process with many threads, and adds up their rates."""
    copies = max(1, len(os.sched_getaffinity(0)) // options.peer_threads)
    streams = math.ceil(load.streams / copies)
    argv = [str(program), "--model", str(model)]
    argv += ["-npl", str(streams), "-npp", str(load.mean_context), "-ntg", str(options.peer_steps)]
    argv += ["--ctx-size", str(streams * (load.mean_context + options.peer_steps))]
    # One prompt is copied to every stream. Small micro-batches keep the window layers' caches small.
    argv += ["-pps", "--ubatch-size", "128", *settings.split()]
    return sum(float(report["speed_tg"]) for report in run_copies(argv, copies, options.peer_threads))


def measure_moehub(model: Path, load: Load, options: argparse.Namespace) -> Any:
    with local_cluster(options.moehub, "--model", str(model)) as folder:
        argv = [options.moehub, "bench", "--dir", folder, "--json", "--seconds", options.seconds]
        argv += ["--users", load.streams, "--prompt-tokens", load.prompt_tokens]
        argv += ["--max-tokens", load.answer_tokens, "--check", options.check]
        return json.loads(subprocess.check_output([str(argument) for argument in argv]))


def compare(preset: str, peer: Path, options: argparse.Namespace) -> dict[str, Any]:
    load = Load(options.streams, options.prompt_tokens, options.max_tokens)
    with tempfile.TemporaryDirectory(prefix="moehub-", dir=SCRATCH) as scratch:
        model, gguf = Path(scratch, "model"), Path(scratch, "model.gguf")
        subprocess.run(
            [options.moehub, "synth", "--preset", preset, "--out", model], check=True, stdout=sys.stderr
        )
        write_gguf(json.loads((model / "config.json").read_text()), gguf)
        peer_rates = {}
        for settings in PEER_SETTINGS[preset]:
            peer_rates[settings] = measure_peer(peer, gguf, settings, load, options)
            print(f"llama.cpp {settings}: {peer_rates[settings]:.0f} tokens/s", file=sys.stderr)
        ours = measure_moehub(model, load, options)
    return {
        "moehub": {key: ours[key] for key in ("tokens_per_second", "gap_ms", "checked_answers")},
        "llama.cpp": peer_rates,
        "ratio": ours["tokens_per_second"] / max(peer_rates.values()),
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--moehub", type=Path, default=REPOSITORY / "build/moehub")
    add(
        "--peer", type=Path, default=REPOSITORY / "build-peer", help="llama.cpp's prefix; micromamba fills it"
    )
    add("--presets", nargs="+", choices=PEER_SETTINGS, default=list(PEER_SETTINGS))
    add("--streams", type=int, default=400)
    add("--prompt-tokens", type=int, default=1000)
    add("--max-tokens", type=int, default=2000)
    add("--seconds", type=float, default=20, help="for which moehub is measured")
    add("--check", type=int, default=1, help="moehub's answers to compare with its reference")
    add("--peer-threads", type=int, default=1, help="in each copy of llama.cpp")
    add("--peer-steps", type=int, default=48, help="tokens that llama.cpp decodes for each stream")
    add("--json", type=Path, help="write every figure here too")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    peer = install(options.peer, PEER_PACKAGE) / "llama-batched-bench"
    results = {preset: compare(preset, peer, options) for preset in options.presets}
    print(f"Total tokens/s, {options.streams} streams on {len(os.sched_getaffinity(0))} cores")
    print(f"{'':12}{'moehub':>10}{'llama.cpp':>12}{'ratio':>9}")
    for preset, result in results.items():
        ours, theirs = result["moehub"]["tokens_per_second"], max(result["llama.cpp"].values())
        print(f"{preset:12}{ours:>10.0f}{theirs:>12.0f}{result['ratio']:>8.1f}x")
    if options.json:
        options.json.write_text(json.dumps(results, indent=2) + "\n")


if __name__ == "__main__":
    main()
