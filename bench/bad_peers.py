#!/usr/bin/env python3
"""Harms a group in step, and prints its gaps as multiples of the healthy median gap just before.

Seven workers have a core each, so it needs eight cores. With `--wide`, it counts a layer's messages instead.
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from lagging import describe_cluster, gaps_between, running, status, wait_until_all_are_up
from large_experts import write_workload
from local_cluster import SCRATCH
from slow_links import SlowLinks

VICTIM = "w3"
LINK_FAULTS = {"loss": ("lose", 10_000), "lag": ("delay", 900), "large-packets": ("narrow", 1500)}
WARMUP, HEALTHY, TIME_TO_ADAPT = 4, 4, 5
# The smallest shapes with which workers keep in step.
SHAPES = {
    "hidden_size": 640,
    "moe_intermediate_size": 640,
    "num_attention_heads": 8,
    "num_key_value_heads": 1,
    "sliding_window": 32,
}


def write_model(moehub: str, folder: Path, changes: dict[str, int]) -> None:
    synth = [moehub, "synth", "--preset", "full", "--no-weights", "--out", str(folder)]
    subprocess.run(synth, check=True, stdout=subprocess.DEVNULL)
    config = json.loads((folder / "config.json").read_text())
    (folder / "config.json").write_text(json.dumps(config | SHAPES | changes))


def describe(
    moehub: str, folder: Path, workers: int, users: int, changes: dict[str, int], ports: Sequence[int] = ()
) -> Any:
    write_model(moehub, folder / "model", changes)
    settings = ["spans=1", "workers.max_expert_share=1/1", "smoothing_s=0", "speculation=off"]
    settings += [f"planned_streams={users}", "planned_context=800", "checkpoint_disk_mib=0"]
    settings += [f"w{index}.api=127.0.0.1:{port}" for index, port in enumerate(ports)]
    options = ["--model", str(folder / "model"), "--workers", str(workers), "--layout", "mixed"]
    return describe_cluster(moehub, folder / "up", [*options, *(f"--set={it}" for it in settings)])


def coordinator_urls(cluster: Any) -> list[str]:
    return [node["url"] for node in cluster["nodes"] if node["role"] == "coordinator"]


def load_argv(moehub: str, folder: Path, cluster: Any, users: int, start: float, seconds: float) -> list[str]:
    load = f"--url {','.join(coordinator_urls(cluster))} --model {cluster['model']} --users {users} --ramp 1"
    load += f" --workload {write_workload(folder)} --measure-at {start} --seconds {seconds} --check 2"
    return [moehub, "bench", *load.split(), "--json", str(folder / "report.json")]


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


@contextlib.contextmanager
def hiccups(pids: list[int], mean_run_s: float) -> Iterator[None]:
    """Stops each process for 20 ms, at random."""
    done = threading.Event()

    def strike(pid: int) -> None:
        while not done.wait(random.expovariate(1 / mean_run_s)):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.02)
            os.kill(pid, signal.SIGCONT)

    threads = [threading.Thread(target=strike, args=[pid]) for pid in pids]
    for thread in threads:
        thread.start()
    try:
        yield
    finally:
        done.set()
        for thread in threads:
            thread.join()


def measure_gaps(arguments: argparse.Namespace, folder: Path, case: str) -> str:
    moehub, users = str(arguments.moehub), 28
    cluster = describe(moehub, folder, 7, users, {"num_experts": 16})
    cores = sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as stack:
        os.sched_setaffinity(0, cores[7:])
        stack.callback(os.sched_setaffinity, 0, cores)
        relayed = [VICTIM] if case in LINK_FAULTS else []
        links = stack.enter_context(SlowLinks(arguments.relay, Path(cluster["config"]), relayed))
        workers: list[int] = []
        for node in cluster["nodes"]:
            argv = links.reroute(node["name"], node["argv"])
            if node["role"] == "coordinator":
                stack.enter_context(running(argv))
            else:
                workers.append(
                    stack.enter_context(running(["taskset", "-c", str(cores[len(workers)]), *argv])).pid
                )
        url = coordinator_urls(cluster)[0]
        wait_until_all_are_up(url)
        start, end = time.time() + WARMUP, HEALTHY + TIME_TO_ADAPT + arguments.seconds
        bench = stack.enter_context(running(load_argv(moehub, folder, cluster, users, start, end)))
        sleep_until(start + HEALTHY)
        if case in LINK_FAULTS:
            links.harm([VICTIM], *LINK_FAULTS[case])
        # A worker then stops in 1% of its 48 layers.
        mean_run_s = 100 / 48 * users / status(url)["groups"][0]["tokens_per_second"]
        with hiccups(workers if case == "hiccups" else [], mean_run_s):
            sleep_until(start + end)
        now = status(url)
        os.sched_setaffinity(bench.pid, cores)
        bench.wait()
    report = json.loads((folder / "report.json").read_text())
    healthy = gaps_between(report, 0, HEALTHY, 0.5)[0]
    median, _ = gaps_between(report, HEALTHY + TIME_TO_ADAPT, end, 0.5)
    p99, _ = gaps_between(report, HEALTHY + TIME_TO_ADAPT, end)
    longest = gaps_between(report, HEALTHY, end)[1]
    said = [f"{it['node']}: {it['reason']}" for it in now["slow"]] + now["at_risk"]
    return (
        f"healthy {healthy:.0f} ms; median {median / healthy:.2f}, p99 {p99 / healthy:.2f},"
        f" longest {longest / healthy:.1f}; {report['failed']} failed, {report['violations']} wrong; {said}"
    )


@contextlib.contextmanager
def reserved_port() -> Iterator[int]:
    with socket.socket() as holder:
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        yield holder.getsockname()[1]


def messages_sent(ports: list[int]) -> float:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    pages = (opener.open(f"http://127.0.0.1:{port}/metrics").read().decode() for port in ports)
    return sum(
        float(re.findall(r"^moehub_link_messages_total (.*)", page, re.MULTILINE)[0]) for page in pages
    )


def count_messages(arguments: argparse.Namespace, folder: Path, workers: int) -> str:
    moehub, users, layers = str(arguments.moehub), 128, 4
    with contextlib.ExitStack() as stack:
        ports = [stack.enter_context(reserved_port()) for _ in range(workers)]
        cluster = describe(moehub, folder, workers, users, {"num_hidden_layers": layers}, ports)
        for node in cluster["nodes"]:
            stack.enter_context(running(node["argv"]))
        wait_until_all_are_up(coordinator_urls(cluster)[0])
        # Every pair of workers shakes hands first.
        start = time.time() + WARMUP + workers**2 / 100 / len(os.sched_getaffinity(0))
        bench = stack.enter_context(
            running(load_argv(moehub, folder, cluster, users, start, arguments.seconds))
        )
        sleep_until(start - 1)
        began, before = time.time(), messages_sent(ports)
        sleep_until(start + arguments.seconds - 1)
        rate = (messages_sent(ports) - before) / (start + arguments.seconds - 1 - began)
        slow = [f"{it['node']}: {it['reason']}" for it in status(coordinator_urls(cluster)[0])["slow"]]
        bench.wait()
    report = json.loads((folder / "report.json").read_text())
    tokens = report["tokens_per_second"]
    return (
        f"{tokens:.0f} tokens/s, {rate * users / layers / tokens:.0f} messages a layer;"
        f" {report['failed']} failed, {report['violations']} wrong; {slow}"
    )


def main() -> None:
    cases = [*LINK_FAULTS, "hiccups"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--relay", type=Path, default="build/delay_relay")
    parser.add_argument("--cases", nargs="+", choices=cases, default=cases)
    parser.add_argument("--wide", nargs="+", type=int, metavar="WORKERS")
    parser.add_argument("--seconds", type=int, default=8, help="to measure, from 5 s after the fault begins")
    arguments = parser.parse_args()
    for case in arguments.wide or arguments.cases:
        with tempfile.TemporaryDirectory(prefix="moehub-", dir=SCRATCH) as folder:
            measure = count_messages if arguments.wide else measure_gaps
            print(f"{case}: {measure(arguments, Path(folder), case)}", flush=True)


if __name__ == "__main__":
    main()
