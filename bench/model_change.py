#!/usr/bin/env python3
"""What the stock OpenAI SDK sees through a gateway during all steps of docs/operating/changing-the-model.md.

The clients are those of large_losses.py. Every answer must equal the reference of the old model or the new.
"""

import argparse
import contextlib
import json
import os
import signal
import time
from pathlib import Path

from large_losses import describe, serve_through, unlike_reference
from local_cluster import local_cluster
from plain_clients import Trial, free_port

NEW_HOSTS = [f"127.0.1.{host}" for host in range(1, 8)]
CUT = ["--set=workers.max_expert_share=24/48", "--set=layout=spans"]
SECONDS_TO_READ_THE_FILE = 2
RETENTION_S = 10


class ModelChange(Trial):
    def group(self, *arguments: str) -> list[str]:
        """Gives the nodes that `moehub group` lists."""
        return self.command("group", *arguments, "--config", str(self.config)).split()[1::2]

    def change_to(self, model: str) -> None:
        hosts = self.folder / "new-hosts.txt"
        hosts.write_text("\n".join(NEW_HOSTS))
        options = [f"--hosts={hosts}", f"--model={model}", f"--data-dir={self.folder}", "--memory=4GiB", *CUT]
        added = self.group("add", *options, f"--port={free_port()}", f"--link-port={free_port()}")
        for name in added:
            self.spawn(self.moehub, "node", "--config", str(self.config), "--name", name)
        for name in added:
            self.command("wait", "--config", str(self.config), name)
        self.group("switch", "--from", "0", "--to", "1")
        time.sleep(SECONDS_TO_READ_THE_FILE)
        self.remove_old_nodes()
        time.sleep(RETENTION_S)
        self.remove_old_nodes("--and-saved-streams", "--lose-streams")

    def remove_old_nodes(self, *options: str) -> None:
        removed = self.group("remove", "0", *options)
        time.sleep(SECONDS_TO_READ_THE_FILE)
        for node in self.nodes:
            if node["name"] in removed:
                os.kill(node["pid"], signal.SIGTERM)

    def measure(self, users: int, prompt_tokens: int) -> str:
        old, new = (
            json.loads((self.folder / "nodes.json").read_text())["model"],
            str(self.folder / "new-model"),
        )
        self.command("synth", "--preset", "fernhollow", "--seed", "99", "--out", new)
        exchanges, began = serve_through(
            lambda: self.change_to(new), self.start_gateway(), users, prompt_tokens
        )
        not_old = unlike_reference(self, old, exchanges)
        wrong = len(unlike_reference(self, new, not_old))
        return f"{len(not_old) - wrong} from the new model, {describe(exchanges, wrong, began)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("--users", type=int, default=60)
    parser.add_argument("--prompt-tokens", type=int, default=50)
    parser.add_argument("--rtt-ms", default="8")
    arguments = parser.parse_args()
    shape = ["--workers=6", *CUT, f"--set=retention_s={RETENTION_S}"]
    with (
        local_cluster(arguments.moehub, *shape, rtt_ms=arguments.rtt_ms) as folder,
        contextlib.ExitStack() as stack,
    ):
        print(ModelChange(arguments.moehub, folder, stack).measure(arguments.users, arguments.prompt_tokens))


if __name__ == "__main__":
    main()
