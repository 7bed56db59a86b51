#!/usr/bin/env python3
"""Shows what grows with the number of groups: the start, a group's idle cost, and each kind of request.

Each group has three coordinators and two workers of `tiny`. All share this machine's cores and disk, so trust
the processor times and the bytes more than the delays.
"""

import argparse
import json
import statistics
import time
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

from local_cluster import local_cluster

IDLE_S = 3
REQUESTS = 20


def processor_s(nodes: list[Any]) -> float:
    files = [file for node in nodes for file in Path(f"/proc/{node['pid']}/task").glob("*/schedstat")]
    return sum(int(file.read_text().split()[0]) for file in files) / 1e9


class Client:
    """Calls one coordinator."""

    def __init__(self, url: str, key: str | None) -> None:
        self.url, self.key = url, key
        self.streams: list[str] = []

    def call(self, method: str, path: str, body: object = None, idempotency_key: str = "") -> Any:
        headers = {"Authorization": f"Bearer {self.key}", "Content-Type": "application/json"}
        if idempotency_key:
            headers["Idempotency-Key"] = idempotency_key
        data = None if body is None else json.dumps(body).encode()
        with urllib.request.urlopen(
            urllib.request.Request(self.url + path, data, headers, method=method)
        ) as reply:
            return reply.headers, reply.read().decode()

    def complete(self, idempotency_key: str = "") -> None:
        headers, _ = self.call(
            "POST", "/v1/completions", {"prompt": [5, 6], "max_tokens": 2}, idempotency_key
        )
        self.streams.append(headers["X-Stream-Id"])

    def bytes_sent(self) -> float:
        """By its whole group."""
        return float(json.loads(self.call("GET", "/status")[1])["counters"]["link_bytes"])


def time_requests(label: str, request: Callable[[], object], nodes: list[Any], idle_cores: float) -> None:
    delays = []
    before = processor_s(nodes)
    for _ in range(REQUESTS):
        began = time.monotonic()
        request()
        delays.append(time.monotonic() - began)
    work = processor_s(nodes) - before - idle_cores * sum(delays)
    print(
        f"  {label}: the first {delays[0] * 1e3:.0f} ms, median {statistics.median(delays) * 1e3:.1f} ms,"
        f" {work / REQUESTS * 1e3:.1f} ms of processor time in all"
    )


def measure(moehub: Path, groups: int) -> None:
    began = time.monotonic()
    options = ["--preset=tiny", f"--groups={groups}", f"--workers={2 * groups}", "--set=planned_streams=20"]
    with local_cluster(moehub, *options, rtt_ms="0") as folder:
        listed = json.loads((folder / "nodes.json").read_text())
        nodes = listed["nodes"]
        print(
            f"{groups} groups started in {time.monotonic() - began:.1f} s,"
            f" with {processor_s(nodes) / len(nodes):.2f} s of processor time a node"
        )
        coordinators = [node for node in nodes if node["role"] == "coordinator"]
        clients = [Client(node["url"], listed["api_key"]) for node in coordinators[:12]]
        time.sleep(IDLE_S)
        sent = sum(client.bytes_sent() for client in clients)
        began, before = time.monotonic(), processor_s(nodes)
        time.sleep(IDLE_S)
        idle_cores = (processor_s(nodes) - before) / (time.monotonic() - began)
        rate = (sum(client.bytes_sent() for client in clients) - sent) / len(clients) / IDLE_S
        print(f"  idle: a group takes {idle_cores / groups:.1%} of a core and sends {rate / 1e3:.0f} kB/s")
        client = clients[0]
        requests: dict[str, Callable[[], object]] = {
            "plain": client.complete,
            "keyed": lambda: client.complete(str(uuid.uuid4())),
            "DELETE": lambda: client.call("DELETE", f"/v1/streams/{client.streams.pop()}"),
        }
        for label, request in requests.items():
            time_requests(label, request, nodes, idle_cores)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("groups", type=int, nargs="+")
    arguments = parser.parse_args()
    for groups in arguments.groups:
        measure(arguments.moehub, groups)


if __name__ == "__main__":
    main()
