"""Passes nodes' links through HAProxy. While that is stopped nothing passes or closes."""

import contextlib
import re
import socket
import subprocess
import tomllib
from pathlib import Path

from .nodes import Cluster, Node

DEFAULTS = "defaults\n mode tcp\n timeout connect 1h\n timeout client 1h\n timeout server 1h\n"


class Links:
    def __init__(self, cluster: Cluster, config: Path, cleanup: contextlib.AsyncExitStack):
        self.cluster, self.config, self.cleanup, self.text = cluster, config, cleanup, config.read_text()
        entries = tomllib.loads(self.text)["node"]
        self.links = {entry["name"]: entry["link"] for entry in entries}
        for entry in entries:
            cluster.nodes[entry["name"]].site = entry.get("site") or (
                rack if (rack := entry.get("machine", "")).startswith("rack") else None
            )

    def reroute(self, carried: list[Node]) -> None:
        """Links within a site stay as they are. Every node and the gateway must then be restarted."""
        cluster, links = self.cluster, self.links
        fronts = {node.name: self._carry(node, "nodes", links[node.name]) for node in carried}
        for node in cluster.nodes.values():
            near = {n.name for n in cluster.nodes.values() if n is node or (n.site and n.site == node.site)}
            others = {name: fronts.get(name, link) for name, link in links.items() if name not in near}
            if node in carried:
                others = dict(zip(others, self._carry_all(node, "nodes", list(others.values())), strict=True))
            self._configure(node, others)
        fronts = {node.name: self._carry(node, "gateway", links[node.name]) for node in cluster.entrances}
        for gateway in cluster.gateways:
            self._configure(gateway, fronts)

    def _configure(self, node: Node, addresses: dict[str, str]) -> None:
        changes = {self.links[name]: address for name, address in addresses.items()}
        path = self.config.with_name(f"{node.name}.toml")
        path.write_text(re.sub(r'"(.*)"', lambda old: f'"{changes.get(old[1], old[1])}"', self.text))
        node.argv[node.argv.index("--config") + 1] = path

    def _carry(self, node: Node, side: str, target: str) -> str:
        return self._carry_all(node, side, [target])[0]

    def _carry_all(self, node: Node, side: str, targets: list[str]) -> list[str]:
        fronts = [self.cleanup.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in targets]
        path = self.config.with_name(f"carrier-{fronts[0].fileno()}.cfg")
        path.write_text(
            f"global\n nbthread 1\n maxconn 500\n{DEFAULTS}"
            + "".join(
                f"listen link{front.fileno()}\n bind fd@{front.fileno()}\n server node {target}\n"
                for front, target in zip(fronts, targets, strict=True)
            )
        )
        carrier = subprocess.Popen(["/usr/sbin/haproxy", "-f", path], pass_fds=[f.fileno() for f in fronts])
        self.cleanup.enter_context(carrier)
        self.cleanup.callback(carrier.kill)
        node.carriers[side].append(carrier)
        return [f"127.0.0.1:{front.getsockname()[1]}" for front in fronts]
