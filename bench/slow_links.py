"""Puts a local cluster's links through `delay_relay`, so that any node's can be made to lag."""

import re
import subprocess
import tomllib
from collections.abc import Collection
from pathlib import Path


class SlowLinks:
    """Covers the links to and from the nodes that `may_lag`. Use it as a context manager."""

    def __init__(self, relay: Path, config: Path, may_lag: Collection[str]) -> None:
        self._config, self._may_lag = config, may_lag
        self._ends: dict[int, set[str]] = {}
        self._relay = subprocess.Popen([relay], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __enter__(self) -> "SlowLinks":
        return self

    def __exit__(self, *_: object) -> None:
        self._relay.communicate()

    def reroute(self, name: str, argv: list[str]) -> list[str]:
        """The arguments of a node or gateway, with a cluster file of its own in which it dials the relay."""
        text = self._config.read_text()
        relayed = {
            node["link"]: self._listen(node["link"], {name, node["name"]})
            for node in tomllib.loads(text)["node"]
            if node["name"] != name and (name in self._may_lag or node["name"] in self._may_lag)
        }
        path = self._config.with_name(f"{name}.toml")
        path.write_text(re.sub(r'"(.*)"', lambda old: f'"{relayed.get(old[1], old[1])}"', text))
        return [str(path) if word == str(self._config) else word for word in argv]

    def lag(self, names: Collection[str], milliseconds: float) -> None:
        """Delays those nodes' links each way, and no others."""
        self.harm(names, "delay", round(1000 * milliseconds))

    def harm(self, names: Collection[str], command: str, value: int) -> None:
        """Gives the relay's command for those nodes' links, and lifts it from all others."""
        for port, ends in self._ends.items():
            self._command(f"{command} {port} {0 if ends.isdisjoint(names) else value}")

    def _listen(self, link: str, ends: set[str]) -> str:
        self._command(f"listen {link.rpartition(':')[2]}")
        assert self._relay.stdout
        port = int(self._relay.stdout.readline())
        self._ends[port] = ends
        return f"127.0.0.1:{port}"

    def _command(self, line: str) -> None:
        print(line, file=self._relay.stdin, flush=True)
