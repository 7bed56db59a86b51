#!/usr/bin/env python3
"""Overloads several groups on real machines, loses some machines, and judges each group's p99 gap.

`prepare` makes a folder. Copy it to the same path on every machine, run `serve` on each host and `load` on
one more machine for each group, and give their reports to `judge`. The machines' clocks must agree.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

from crowds import PROMISED_GAP_MS, describe

# Few streams are owed, so that the measured budget decides. The threads suit machines of two cores.
SETTINGS = (
    "layout=spans spans=4 workers.max_expert_share=1/4 workers.threads=2 hub_lanes=1 api_lanes=1"
    " planned_streams=100"
)


def nodes_in(folder: Path) -> list[dict[str, Any]]:
    return list(tomllib.loads((folder / "cluster/cluster.toml").read_text())["node"])


def prepare(given: argparse.Namespace) -> None:
    given.folder.mkdir(parents=True)
    model = given.folder.resolve() / "model"
    subprocess.run([given.moehub, "synth", "--preset", "fernhollow", "--out", model], check=True)
    options = f"--groups {given.groups} --memory {given.memory} --plain-http".split()
    options += ["--hosts", given.hosts, "--data-dir", given.data_dir, "--out", given.folder / "cluster"]
    options += [f"--set={it}" for it in (*SETTINGS.split(), *given.set)]
    said = subprocess.check_output([given.moehub, "init", "--model", model, *options], text=True)
    table, key = said.rsplit(maxsplit=1)
    (given.folder / "key").touch(0o600)
    (given.folder / "key").write_text(key)
    print(table.split("\n\n")[0])


def serve(given: argparse.Namespace) -> None:
    argv = [given.moehub, "node", "--config", given.folder / "cluster/cluster.toml", "--name"]
    names = [node["name"] for node in nodes_in(given.folder) if node["machine"] == given.host]
    if not names:
        sys.exit(f"{given.host} is not among the hosts.")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    nodes = [subprocess.Popen([*argv, name]) for name in names]
    try:
        if given.lost_at:
            time.sleep(max(0, given.lost_at - time.time()))
            # Like a machine without power, they close no connection.
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
        for node in nodes:
            node.wait()
    finally:
        for node in nodes:
            node.kill()


def load(given: argparse.Namespace) -> None:
    options = [
        f"--url=http://{node['api']}"
        for node in nodes_in(given.folder)
        if node["role"] == "coordinator" and node.get("group", 0) == given.group
    ]
    options += f"--users {given.users} --measure-at {given.measure_at} --seconds {given.seconds}".split()
    options += ["--model", given.folder / "model", "--json", given.report, "--check", "2", "--quiet"]
    key = {"MOEHUB_API_KEY": (given.folder / "key").read_text()}
    sys.exit(subprocess.call([given.moehub, "bench", *options], env=os.environ | key))


def judge(given: argparse.Namespace) -> None:
    reports = {path: json.loads(path.read_text()) for path in given.reports}
    for path, report in reports.items():
        print(f"{path}: {describe(report)}")
    held = sum(
        0 < it["gap_ms"]["p99"] <= PROMISED_GAP_MS and it["failed"] + it["violations"] == 0
        for it in reports.values()
    )
    print(f"{held} of {len(reports)} groups held a p99 gap of {PROMISED_GAP_MS} ms.")
    sys.exit(held < len(reports))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--moehub", default="build/moehub")
    commands = parser.add_subparsers(required=True)
    of = {run: commands.add_parser(run.__name__) for run in (prepare, serve, load, judge)}
    for run, command in of.items():
        command.set_defaults(run=run)
        if run is not judge:
            command.add_argument("folder", type=Path)
    of[prepare].add_argument("--hosts", required=True, help="a file with one a line, without the generators")
    of[prepare].add_argument("--groups", type=int, default=4)
    of[prepare].add_argument("--memory", default="4GiB", help="of the smallest host")
    of[prepare].add_argument("--data-dir", default="/var/tmp/moehub-trial", help="on each host")
    of[prepare].add_argument("--set", action="append", default=[], help="as for `moehub init`")
    of[serve].add_argument("--host", required=True, help="this one, as in the list")
    of[serve].add_argument("--lost-at", type=float, help="the Unix time at which its nodes freeze for good")
    of[load].add_argument("--group", type=int, required=True)
    of[load].add_argument("--users", type=int, default=3000, help="well past the group's capacity")
    of[load].add_argument("--measure-at", type=float, required=True, help="a Unix time, a minute ahead")
    of[load].add_argument("--seconds", type=float, default=40)
    of[load].add_argument("--report", required=True, help="the JSON file to write")
    of[judge].add_argument("reports", type=Path, nargs="+")
    given = parser.parse_args()
    given.run(given)


if __name__ == "__main__":
    main()
