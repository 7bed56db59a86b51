#!/usr/bin/env python3
"""Measures what the nodes of a running `moehub up` cost: sockets, memory, processor time and traffic."""

import argparse
import json
import os
import statistics
import time
import urllib.request
from pathlib import Path
from typing import Any

Node = dict[str, Any]


def sockets(node: Node) -> int:
    descriptors = Path(f"/proc/{node['pid']}/fd").iterdir()
    return sum("socket:" in os.path.realpath(path) for path in descriptors)


def private_mib(node: Node) -> float:
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(status.partition("RssAnon:")[2].split()[0]) / 1024


def processor_seconds(node: Node) -> float:
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def bytes_sent_by_group(coordinator: Node) -> float:
    with urllib.request.urlopen(coordinator["url"] + "/status") as response:
        return float(json.load(response)["counters"]["link_bytes"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path)
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    nodes = json.loads((arguments.dir / "nodes.json").read_text())["nodes"]
    one_of_each_group = {node["group"]: node for node in nodes if node["role"] == "coordinator"}.values()

    def totals() -> dict[str, float]:
        sent = {f"group {node['group']}": bytes_sent_by_group(node) for node in one_of_each_group}
        return sent | {node["name"]: processor_seconds(node) for node in nodes}

    def spread(values: list[float]) -> str:
        return f"{statistics.median(values):.1f} (most {max(values):.1f})"

    before = totals()
    time.sleep(arguments.seconds)
    rates = {name: (total - before[name]) / arguments.seconds for name, total in totals().items()}
    print(f"{len(nodes)} nodes in {len(one_of_each_group)} groups; medians")
    for role in ("coordinator", "worker"):
        chosen = [node for node in nodes if node["role"] == role]
        print(
            f"{role}: sockets {spread([sockets(node) for node in chosen])},",
            f"private MiB {spread([private_mib(node) for node in chosen])},",
            f"% of a core {spread([100 * rates[node['name']] for node in chosen])}",
        )
    sent = [rates[f"group {node['group']}"] / 1000 for node in one_of_each_group]
    print(f"kB/s sent by all of a group's nodes: {spread(sent)}")


if __name__ == "__main__":
    main()
