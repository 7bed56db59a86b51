#!/usr/bin/env python3
"""Runs 400 streams on `full` cut to a few layers: healthy, then with a slow, frozen or dead worker."""

import argparse
import contextlib
import json
import os
import random
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from local_cluster import SCRATCH, local_cluster

VICTIM = "w7"


def write_cut(moehub: Path, folder: Path, layers: int) -> None:
    synth = [str(moehub), "synth", "--preset", "full", "--no-weights", "--out", str(folder)]
    subprocess.run(synth, check=True, stdout=subprocess.DEVNULL)
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | {"num_hidden_layers": layers}))


def write_workload(folder: Path) -> Path:
    """Fresh prompts of eight tokens. The bench's own would be long, to put its users out of step."""
    asked = {"max_tokens": 2000, "temperature": 0.8, "top_p": 0.95, "ignore_eos": True}
    bodies = (asked | {"prompt": random.choices(range(10, 4096), k=8), "seed": seed} for seed in range(1000))
    (folder / "workload.jsonl").write_text("".join(json.dumps(body) + "\n" for body in bodies))
    return folder / "workload.jsonl"


def wait_until_loaded(moehub: Path, folder: Path) -> None:
    """The cluster answers with one copy of each part, while the others still load."""
    plan = json.loads(
        subprocess.check_output([moehub, "plan", "--config", folder / "cluster.toml", "--json"])
    )
    wanted = sum(len(worker["parts"]) for worker in plan["workers"])
    while sum(log.read_text().count("loaded part") for log in folder.glob("logs/*")) < wanted:
        time.sleep(0.2)
    print(f"{plan['layout']} {plan['spans']}/{plan['shards_per_layer']}:", end=" ", flush=True)


@contextlib.contextmanager
def at_half_speed(pid: int) -> Iterator[None]:
    """Stops the process for every other millisecond."""
    done = threading.Event()

    def throttle() -> None:
        while not done.is_set():
            for order in (signal.SIGSTOP, signal.SIGCONT):
                os.kill(pid, order)
                time.sleep(0.001)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


def run_case(arguments: argparse.Namespace, folder: Path, case: str) -> Any:
    nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
    argv = [str(arguments.moehub), "bench", "--dir", str(folder), "--json", "--quiet", "--ramp", "1"]
    argv += ["--users", str(arguments.users), "--workload", str(write_workload(folder))]
    argv += ["--seconds", str(arguments.seconds), "--warmup", "2", "--check", str(arguments.check)]
    pid = next(node["pid"] for node in nodes if node["name"] == VICTIM)
    if case == "frozen":
        argv += ["--fault", f"1:freeze:{VICTIM}", "--fault", f"3:wake:{VICTIM}"]
    if case == "killed":
        os.kill(pid, signal.SIGKILL)
    with at_half_speed(pid) if case == "slow" else contextlib.nullcontext():
        return json.loads(subprocess.run(argv, check=True, stdout=subprocess.PIPE).stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--cases", nargs="+", default=["healthy", "slow", "frozen", "killed"])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--layers", type=int, default=6)
    parser.add_argument("--users", type=int, default=400)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument(
        "--check", type=int, default=1, help="answers to compare with the reference in each case"
    )
    arguments = parser.parse_args()
    settings = ["workers.max_expert_share=1/1", "reader_grace_s=0", *arguments.set]
    with tempfile.TemporaryDirectory(dir=SCRATCH) as model:
        write_cut(arguments.moehub, Path(model), arguments.layers)
        with local_cluster(arguments.moehub, "--model", model, *(f"--set={it}" for it in settings)) as folder:
            wait_until_loaded(arguments.moehub, folder)
            for case in arguments.cases:
                report = run_case(arguments, folder, case)
                gaps = report["gap_ms"]
                print(
                    f"{case} {report['tokens_per_second']:.0f} tokens/s,"
                    f" gaps {gaps['p50']:.0f}/{gaps['p99']:.0f}/{gaps['max']:.0f} ms;",
                    end=" ",
                    flush=True,
                )
    print()


if __name__ == "__main__":
    main()
