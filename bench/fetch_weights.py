#!/usr/bin/env python3
"""Times a worker that returns with an empty disk: on an idle cluster, and by what it costs running streams.

Five hosts are network namespaces on one switch, each with a link of --mbit in both directions and a model
folder of its own. It needs `ip`, `tc` and user namespaces.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HOSTS = [f"10.77.0.{number}" for number in range(1, 6)]
RETURNING = "w3"
UNITS = {"kB": 1e3, "MB": 1e6, "GB": 1e9}


def run(*argv: object) -> str:
    return subprocess.run(list(map(str, argv)), stdout=subprocess.PIPE, text=True, check=True).stdout


def build_network(mbit: int) -> None:
    steps = ["mount -t tmpfs none /run", "ip link add switch type bridge", "ip link set switch up"]
    steps += ["ip addr add 10.77.0.100/24 dev switch"]
    for number, host in enumerate(HOSTS):
        steps += [f"ip netns add {host}", f"ip link add port{number} type veth peer name eth0 netns {host}"]
        steps += [f"ip link set port{number} master switch up", f"ip -n {host} addr add {host}/24 dev eth0"]
        steps += [f"ip -n {host} link set eth0 up", f"ip -n {host} link set lo up"]
        # One deep queue for all connections, which is the worst case for steps.
        limit = f"root tbf rate {mbit}mbit burst {max(70_000, 25 * mbit)} latency 50ms"
        if mbit:
            steps += [f"tc qdisc add dev port{number} {limit}", f"tc -n {host} qdisc add dev eth0 {limit}"]
    for step in steps:
        run(*step.split())


def disk_bytes_per_second(folder: Path, size: int) -> float:
    block = os.urandom(1 << 20)
    began = time.monotonic()
    with tempfile.TemporaryFile(dir=folder, buffering=0) as file:
        for _ in range(size >> 20):
            file.write(block)
        os.fsync(file.fileno())
        return size / (time.monotonic() - began)


class Cluster:
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        self.options, self.folder = options, folder
        self.config, self.model = folder / "cluster/cluster.toml", folder / HOSTS[0]
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        run(options.program, "synth", "--preset", options.preset, "--out", self.model)
        for host in HOSTS[1:]:
            shutil.copytree(self.model, folder / host, copy_function=os.link)
        (folder / "hosts").write_text("\n".join(HOSTS))
        settings = [f"layout={options.layout}", "restore_after_s=3600", f"planned_streams={options.users}"]
        said = run(
            *(options.program, "init", "--hosts", folder / "hosts", "--model", self.model, "--plain-http"),
            *(
                "--memory",
                "16GiB",
                "--threads",
                3,
                "--data-dir",
                folder / "data",
                "--out",
                self.config.parent,
            ),
            *(word for setting in settings + options.set for word in ("--set", setting)),
        )
        os.environ.update(MOEHUB_CONFIG=str(self.config), MOEHUB_API_KEY=said.split()[-1])
        self.hosts = {name: host for host, name in map(str.split, run(options.program, "nodes").splitlines())}

    def start(self, name: str) -> None:
        host = self.hosts[name]
        own = self.config.with_name(f"{name}.toml")
        own.write_text(self.config.read_text().replace(str(self.model), str(self.folder / host)))
        argv = ["ip", "netns", "exec", host, self.options.program, "node", "--config", own, "--name", name]
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(argv, stderr=log)

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def stop(self) -> None:
        for name in list(self.processes):
            self.kill(name)

    def wait_for(self, name: str) -> None:
        subprocess.run([self.options.program, "wait", name], capture_output=True, check=True)

    def take_away_the_worker(self) -> None:
        self.kill(RETURNING)
        shutil.rmtree(self.folder / self.hosts[RETURNING], ignore_errors=True)
        os.sync()

    def fetched(self) -> tuple[float, float]:
        """The bytes and seconds of the returning worker's finished fetches."""
        log = (self.folder / f"{RETURNING}.log").read_text()
        found = re.findall(r"fetched ([\d.]+) (\w+) of weights .* in (\d+) ms", log)
        return sum(float(n) * UNITS[unit] for n, unit, _ in found), sum(int(ms) for *_, ms in found) / 1e3

    def p99_gap_ms(self, while_fetching: bool) -> float:
        options, begins = self.options, time.time() + 1.5
        argv = [
            options.program,
            "bench",
            "--json",
            "--quiet",
            "--users",
            options.users,
            "--model",
            self.model,
        ]
        argv += ["--prompt-tokens", 16, "--max-tokens", 8000, "--ramp", 0.2, "--check", 0]
        argv += ["--measure-at", begins, "--seconds", options.seconds]
        argv += [word for host in HOSTS[:3] for word in ("--url", f"http://{host}:8000")]
        with subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE) as load:
            time.sleep(begins - 0.2 - time.time())
            if while_fetching:
                self.start(RETURNING)
            return float(json.loads(load.communicate()[0])["gap_ms"]["p99"])


def time_idle_fetches(cluster: Cluster) -> None:
    for _ in range(cluster.options.turns):
        cluster.take_away_the_worker()
        cluster.start(RETURNING)
        cluster.wait_for(RETURNING)
        size, seconds = cluster.fetched()
        disk = disk_bytes_per_second(cluster.folder, int(size))
        limit = min(disk, cluster.options.mbit * 1e6 / 8 or disk)
        print(
            f"idle: {size / 1e6:.0f} MB at {size / seconds / 1e6:.0f} MB/s; the disk writes {disk / 1e6:.0f};"
            f" {size / seconds / limit:.0%} of the slower of link and disk"
        )


def time_gaps(cluster: Cluster) -> None:
    for _ in range(cluster.options.turns):
        cluster.take_away_the_worker()
        away, fetching = cluster.p99_gap_ms(False), cluster.p99_gap_ms(True)
        size = sum(file.stat().st_size for file in (cluster.folder / HOSTS[-1]).glob("*.safetensors"))
        print(
            f"load: p99 gap {away:.1f} ms with the worker away, {fetching:.1f} while it fetched"
            f" {size / 1e6:.0f} MB: {fetching / away - 1:+.0%}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=os.path.abspath)
    parser.add_argument("cases", nargs="+", choices=["idle", "load"])
    parser.add_argument("--mbit", type=int, default=10_000, help="0 for no limit")
    parser.add_argument("--preset", default="medium")
    parser.add_argument("--layout", default="spans")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--users", type=int, default=24)
    parser.add_argument("--seconds", type=float, default=2)
    parser.add_argument("--turns", type=int, default=3)
    options = parser.parse_args()
    if "IN_NAMESPACES" not in os.environ:
        more = {"IN_NAMESPACES": "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
        os.execvpe("unshare", ["unshare", "-Urnm", sys.executable, *sys.argv], os.environ | more)
    build_network(options.mbit)
    with tempfile.TemporaryDirectory() as folder, contextlib.ExitStack() as stack:
        os.environ["MOEHUB_RUNTIME_DIR"] = "/run"
        cluster = Cluster(options, Path(folder))
        stack.callback(cluster.stop)
        for name in reversed(cluster.hosts):
            cluster.start(name)
        for name in cluster.hosts:
            cluster.wait_for(name)
        for case in options.cases:
            {"idle": time_idle_fetches, "load": time_gaps}[case](cluster)


if __name__ == "__main__":
    main()
