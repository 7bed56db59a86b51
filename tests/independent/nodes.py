"""Starts a cluster with `moehub up`, and kills, freezes and restarts its nodes by way of nodes.json."""

import asyncio
import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable
from pathlib import Path

from .record import Period, Record

SIGNALS = {"dead": signal.SIGKILL, "frozen": signal.SIGSTOP, "draining": signal.SIGTERM}


async def until(condition: Callable[[], object], patience_s: float) -> bool:
    limit = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > limit:
            return False
        await asyncio.sleep(0.01)
    return True


def add_key(program: Path, folder: Path, name: str, *terms: str) -> str:
    command = [program, "key", "add", "--file", folder / "keys.toml", name, *terms]
    added = subprocess.run(command, text=True, capture_output=True)
    if added.returncode:
        raise RuntimeError(f"cannot add the key {name}: {added.stderr}")
    return next(word for word in added.stdout.split() if word.startswith("mh-"))


def environment_with(pages: Path) -> dict[str, str]:
    """Without core dumps, only root could flip a bit in a node's memory."""
    return os.environ | {"MOEHUB_RUNTIME_DIR": str(pages), "MOEHUB_ALLOW_CORE_DUMPS": "1"}


class Node:
    def __init__(self, entry: dict, record: Record, program: Path, pages: Path):
        self.name, self.argv, self.url = entry["name"], [program, *entry["argv"][1:]], entry.get("url")
        self.metrics_url = self.url or entry.get("metrics_url")
        self.data_dir, self.log = Path(entry["data_dir"]), Path(entry["log"])
        self.carriers: dict[str, list[subprocess.Popen]] = {"nodes": [], "gateway": []}  # see links.py
        self.old_copy = self.data_dir.with_suffix(".old")
        self.record, self.group = record, entry.get("group")
        self.fault: Period | None = None
        self.site: str | None = None
        self.environment = environment_with(pages)  # for its next start
        self.pages, self.reboots = pages, False
        self.child: subprocess.Popen | None = None
        if "pid" in entry:
            self._watch(entry["pid"])
        else:
            self._start()

    def _start(self) -> None:
        for page in self.pages.glob(f"{self.name}-*") if self.reboots else []:
            page.unlink()
        with self.log.open("ab") as log:
            self.child = subprocess.Popen(self.argv, stdout=log, stderr=log, cwd="/", env=self.environment)
        self._watch(self.child.pid)

    def _watch(self, pid: int) -> None:
        self.pid = pid
        self.handle = os.pidfd_open(pid)  # unlike a pid, it cannot come to name another process

    def exited(self) -> bool:
        return bool(select.select([self.handle], [], [], 0)[0])

    def is_frozen(self) -> bool:
        return self.fault is not None and self.fault.kind == "frozen"

    def note_crash(self) -> None:
        if self.exited() and (self.fault is None or self.fault.kind in ("frozen", "cut")):
            self.record.periods.append(Period("crashed", time.monotonic(), node=self.name))
            self._enter("dead")

    def _enter(self, kind: str | None) -> None:
        now = time.monotonic()
        if self.fault:
            self.fault.end = now
        self.fault = Period(kind, now, node=self.name) if kind else None
        if self.fault:
            self.record.periods.append(self.fault)

    def _signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.handle, number)

    def strike(self, kind: str, number: int | None = None) -> None:
        self.note_crash()
        if not self.exited():
            self._enter(kind)
            self._signal(number or SIGNALS[kind])

    def doom(self) -> None:
        """It may exit from now on, and revive() restarts it in any case."""
        self._enter("dead")

    def cut_off(self, sides: list[str]) -> None:
        self._enter("cut")
        self.fault.note = " and ".join(sides)
        self.signal_carriers(sides, signal.SIGSTOP)

    def signal_carriers(self, sides: list[str], number: int) -> None:
        for side in sides:
            for carrier in self.carriers[side]:
                carrier.send_signal(number)

    def is_still(self) -> bool:
        """Whether the signal has taken effect on every thread."""
        if self.exited() or not self.is_frozen():
            return self.exited()
        threads = Path(f"/proc/{self.pid}/task").glob("*/stat")
        return all(stat.read_text().rpartition(") ")[2][0] == "T" for stat in threads)

    def revive(self) -> None:
        self.note_crash()
        self.signal_carriers(list(self.carriers), signal.SIGCONT)
        if self.fault and self.fault.kind in ("frozen", "cut"):
            self._signal(signal.SIGCONT)
        elif self.fault:
            self.end()
            self._start()
        self._enter(None)

    def end(self) -> None:
        self._signal(signal.SIGKILL)
        select.select([self.handle], [], [])
        os.close(self.handle)
        if self.child:
            self.child.wait()

    def copy_disk(self) -> None:
        if not self.old_copy.exists():
            shutil.copytree(self.data_dir, self.old_copy)

    def lose_disk(self, roll_back: bool) -> None:
        shutil.rmtree(self.data_dir)
        if roll_back and self.old_copy.exists():
            self.old_copy.rename(self.data_dir)
        else:
            self.data_dir.mkdir()


class Cluster:
    def __init__(
        self, listing: dict, record: Record, strangers_key: str, program: Path, upgrades: bool, pages: Path
    ):
        self.program, self.upgrades, self.pages = program, upgrades, pages
        self.groups = {e["name"]: e["group"] for e in listing["nodes"] if e["role"] == "coordinator"}
        self.model, self.key, self.strangers_key = listing["model"], listing["api_key"], strangers_key
        self.nodes = {entry["name"]: Node(entry, record, program, pages) for entry in listing["nodes"]}
        # Clients call every group's coordinators. Faults that pick their victims strike group 0.
        self.entrances = [self.nodes[e["name"]] for e in listing["nodes"] if e["role"] == "coordinator"]
        group = [self.nodes[entry["name"]] for entry in listing["nodes"] if entry["group"] == 0]
        self.coordinators = [node for node in group if node in self.entrances]
        self.workers = [node for node in group if node not in self.entrances]
        self.all_workers = [node for node in self.nodes.values() if node not in self.entrances]
        self.gateways = []
        if "gateway" in listing:
            entry = listing["gateway"] | {
                "name": "gateway",
                "url": listing["gateway_url"],
                "data_dir": "none",
            }
            self.gateways.append(Node(entry, record, program, pages))
        self.processes = [*self.nodes.values(), *self.gateways]
        self.folder = self.entrances[0].data_dir.parent
        self.record, self.config = record, self.folder / "cluster.toml"
        self.layout = tomllib.loads(self.config.read_text()).get("layout")
        self.successor: Path | None = None  # the next release
        self.ever_started = list(self.processes)

    def start_new_nodes(self) -> list[Node]:
        """Those that the cluster file has gained. No client calls them until admit()."""
        started = []
        for table in tomllib.loads(self.config.read_text())["node"]:
            if (name := table["name"]) not in self.nodes:
                argv = [self.program, "node", "--config", self.config, "--name", name]
                url = f"http://{table['api']}" if table["role"] == "coordinator" else None
                entry = table | {"argv": argv, "url": url, "log": self.folder / f"logs/{name}.log"}
                started.append(Node(entry, self.record, self.program, self.pages))
                self.ever_started.append(started[-1])
        return started

    def admit(self, node: Node) -> None:
        self.nodes[node.name] = node
        self.processes.append(node)
        (self.entrances if node.url else self.all_workers).append(node)
        if node.url:
            self.groups[node.name] = node.group

    def forget(self, leaving: list[Node]) -> None:
        for nodes in (self.processes, self.all_workers, self.workers, self.entrances, self.coordinators):
            nodes[:] = [node for node in nodes if node not in leaving]
        self.nodes = {name: node for name, node in self.nodes.items() if node not in leaving}
        if not self.coordinators:  # faults now strike the group that is left
            self.coordinators, self.workers = list(self.entrances), list(self.all_workers)

    def end(self) -> None:
        for node in self.ever_started:
            node.end()


@contextlib.asynccontextmanager
async def running_cluster(first: Path, program: Path, folder: Path, options: list[str], record: Record):
    """`first` makes the cluster and starts it. A node that is restarted runs `program`."""
    command = [first, "up", "--dir", folder, "--port", "0", "--keys", *options]
    for name, value in record.settings.items():
        command += ["--set", f"{name}={value}"]
    listing, log = folder / "nodes.json", folder.with_suffix(".log")
    with contextlib.ExitStack() as cleanup:
        output = cleanup.enter_context(log.open("wb"))
        pages = Path(
            cleanup.enter_context(tempfile.TemporaryDirectory(prefix="moehub-test-", dir="/dev/shm"))
        )
        up = cleanup.enter_context(
            subprocess.Popen(command, stdout=output, stderr=output, env=environment_with(pages))
        )
        cleanup.callback(up.send_signal, signal.SIGINT)
        await until(lambda: listing.exists() or up.poll() is not None, 300)
        if not listing.exists():
            raise RuntimeError(f"the cluster did not start: {log.read_text()}")
        strangers_key = add_key(first, folder, "stranger")
        cluster = Cluster(
            json.loads(listing.read_text()), record, strangers_key, program, first != program, pages
        )
        cleanup.callback(cluster.end)
        yield cluster
        for node in cluster.processes:
            node.note_crash()
            if b"broken invariant" in node.log.read_bytes():  # a blow may have hidden that exit
                record.periods.append(Period("crashed", time.monotonic(), node=node.name))
