"""Runs the commands of a page in docs/operating as written, with every host being this machine."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import MOEHUB, PATIENCE, REPOSITORY

# What is said to systemd goes to the harness, which answers with an empty line. Like the real one, ssh
# without -n uses up a file that a loop is reading. These clusters have no certificate, and
# test_deploy.py has the real `deploy`.
STAND_INS = r"""
sudo() { if [ "$1" = systemctl ]; then echo "$*" >&8; read -r _ <&9; else "$@"; fi; }
ssh() {
  if [ "$1" = -n ]; then "${@:3}" </dev/null; else "${@:2}" && { [ ! -f /dev/stdin ] || cat >/dev/null; }; fi
}
moehub() {
  case $1 in
    deploy) push && { [ "$2" = --files-only ] || sudo systemctl deploy "$2" $(command moehub nodes); } ;;
    certify) ;;
    *) command moehub "$@" ;;
  esac
}
push() { :; }
journalctl() { unit=${*: -1}; cat "$LOGS/up/logs/${unit#*@}.log" "$LOGS/${unit#*@}"-*.log || true; }
exec 8>&1 9<&0
"""
# What `moehub deploy --restart` does, as an operator with another supervisor would write it.
ROLL = """
nodes=$(moehub nodes)
while read -r -u 3 host node; do
  moehub drain "$node"
  ssh -n "$host" sudo systemctl restart "moehub@$node"
  moehub wait "$node"
done 3<<< "$nodes"
"""
TIMED_OUT = 124
SIGNALS = {"kill --signal=INT": signal.SIGINT, "stop": signal.SIGTERM, "restart": signal.SIGTERM}
SIGNALS["disable --now"] = SIGNALS["stop"]


def commands_of(page, section=None):
    """The text of each shell block."""
    text = (REPOSITORY / "docs/operating" / page).read_text()
    if section:
        text = text.split(f"\n## {section}\n")[1].partition("\n## ")[0]
    return re.findall(r"```sh\n(.*?) *```", text, flags=re.S)


def deploy(cluster, option, listed):
    """Stops the nodes that are not listed and starts those that are new, or else all at once."""
    nodes = [node for node in cluster.nodes if node.role != "gateway"]
    strays = [node for node in nodes if node.expected_alive and node.name not in listed]
    time.sleep(2 * bool(strays))
    for node in strays:
        node.kill(signal.SIGTERM)
    starting = [node for node in nodes if node.name in listed and (option == "--all-at-once" or not node.pid)]
    for node in starting:
        if node.expected_alive:
            node.kill(signal.SIGINT)
    for node in reversed(starting):
        node.restart()


def follow(cluster, commands, folder, succeeds=True, **variables):
    variables = {"LOGS": str(cluster.folder)} | variables
    variables["PATH"] = f"{Path(MOEHUB).parent}:{os.environ['PATH']}"
    argv = ["timeout", str(PATIENCE), "bash", "-ec", STAND_INS + commands]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(argv, cwd=folder, env=os.environ | variables, **pipes) as shell:
        for line in shell.stdout:
            sys.stdout.write(line)
            if order := re.fullmatch(r"systemctl deploy (\S+) (.*)\n", line):
                deploy(cluster, order[1], order[2].split()[1::2])
                print(file=shell.stdin, flush=True)
            elif order := re.fullmatch(r"systemctl (.*) moehub@(\w+)\n", line):
                node = cluster.node(order[2])
                if order[1] in SIGNALS and node.expected_alive:
                    node.kill(SIGNALS[order[1]])
                if order[1] in ("start", "enable --now", "restart") and not node.expected_alive:
                    node.restart()
                print(file=shell.stdin, flush=True)
    assert shell.returncode != TIMED_OUT and (shell.returncode == 0) == succeeds
