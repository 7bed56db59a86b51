#!/usr/bin/env python3
"""Fills a group's store with finished streams, and then times refills and restarts while 24 users stream.

    bench/large_store.py build/moehub [--streams 1000000]

Each disk is emptied in turn, so the answers that are read again at the end have been through every refill.
The times are until the files have been checked, until the node is current and serves, and until all say so.
"""

import argparse
import contextlib
import json
import os
import select
import shutil
import signal
import socket
import time
import urllib.parse
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from local_cluster import local_cluster
from plain_clients import Trial

Node = dict[str, Any]

SHAPE = ["--preset", "tiny", "--workers", "4", "--layout", "spans", "--set", "checkpoint_disk_mib=0"]
PARTS_OF_THE_FILL = 4
SAMPLES_OF_EACH_PART = 50
SECONDS_OF_LOAD = 10


def ask(url: str, body: object = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(
        urllib.request.Request(url, data, {"Content-Type": "application/json"})
    ) as reply:
        return json.load(reply)


def is_listening(node: Node) -> bool:
    url = urllib.parse.urlsplit(node["url"])
    with socket.socket() as probe:
        return probe.connect_ex((url.hostname, url.port)) == 0


def is_whole(node: Node) -> bool:
    try:
        status = ask(node["url"] + "/status")
    except OSError:
        return False
    all_up = all(one["state"] == "up" for one in status["nodes"])
    return bool(status["caught_up"] and status["health"]["serving"] and all_up)


def resident_mib(node: Node) -> int:
    return int(Path(f"/proc/{node['pid']}/status").read_text().partition("VmRSS:")[2].split()[0]) >> 10


class LargeStore(Trial):
    def load(self, options: str) -> Any:
        return json.loads(
            self.command("bench", "--dir", str(self.folder), *options.split(), "--quiet", "--json")
        )

    def fill(self, streams: int, traffic: str) -> list[Any]:
        """Gives a sample of the answers."""
        began, first, samples = time.monotonic(), self.coordinators[0], []
        for _ in range(PARTS_OF_THE_FILL):
            part = streams // PARTS_OF_THE_FILL
            self.load(
                f"--users 900 --ramp 0 --requests {part} --prompt-tokens 8 --max-tokens 2 --traffic {traffic}"
            )
            for number in range(SAMPLES_OF_EACH_PART):
                body = {"input": str(number), "max_output_tokens": 16}
                samples.append(ask(first["url"] + "/v1/responses", body))
        print(f"filled in {time.monotonic() - began:.0f} s, {resident_mib(first)} MiB", flush=True)
        return samples

    def bring_back(self, nodes: list[Node], emptied: bool) -> str:
        with ThreadPoolExecutor() as pool:
            options = f"--users 24 --ramp 0.5 --warmup 0 --prompt-tokens 50 --seconds {SECONDS_OF_LOAD}"
            load = pool.submit(self.load, options)
            time.sleep(2)
            for node in nodes:
                ended = os.pidfd_open(node["pid"])
                os.kill(node["pid"], signal.SIGKILL)
                select.select([ended], [], [])
                if emptied:
                    shutil.rmtree(node["data_dir"])
            began = time.monotonic()
            for node in nodes:
                node["pid"] = self.spawn(*node["argv"])
            steps = []
            for is_done, asked in ((is_listening, nodes), (is_whole, nodes), (is_whole, self.coordinators)):
                while not all(map(is_done, asked)):
                    time.sleep(0.02)
                steps.append(f"{time.monotonic() - began:.1f}")
            outcome = f"{' / '.join(steps)} s, {resident_mib(nodes[0])} MiB"
        report = load.result()
        return (
            f"{outcome} and later {resident_mib(nodes[0])}; users' p99 gap {report['gap_ms']['p99']:.1f} ms, "
            f"longest pause {report['longest_pause_ms']:.0f} ms, {report['failed']} failed"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--streams", type=int, default=1_000_000)
    parser.add_argument("--traffic", default="steady", help="keyed gives each stream an Idempotency-Key")
    arguments = parser.parse_args()
    with local_cluster(arguments.moehub, *SHAPE, rtt_ms="1") as folder, contextlib.ExitStack() as stack:
        trial = LargeStore(arguments.moehub, folder, stack)
        samples = trial.fill(arguments.streams, arguments.traffic)
        for name, emptied in (("empty disk", True), ("restart", False)):
            for node in trial.coordinators:
                print(f"{name:10} {trial.bring_back([node], emptied)}", flush=True)
        print(f"all three  {trial.bring_back(trial.coordinators, emptied=False)}")
        url = trial.coordinators[0]["url"]
        wrong = sum(ask(f"{url}/v1/responses/{one['id']}")["output"] != one["output"] for one in samples)
        print(f"{wrong} of {len(samples)} answers differ")


if __name__ == "__main__":
    main()
