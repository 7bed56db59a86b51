"""Runs the commands of a page under docs/ as written, with every host being this machine."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from harness import MOEHUB, PATIENCE, REPOSITORY

# What is said to systemd goes to the harness, which answers with an empty line. Like the real one, ssh
# without -n uses up a file that a loop is reading.
STAND_INS = r"""
sudo() { if [ "$1" = systemctl ]; then echo "$*" >&8; read -r _ <&9; else "$@"; fi; }
ssh() {
  if [ "$1" = -n ]; then "${@:3}" </dev/null; else "${@:2}" && { [ ! -f /dev/stdin ] || cat >/dev/null; }; fi
}
push() { :; }
journalctl() { unit=${*: -1}; cat "$LOGS/up/logs/${unit#*@}.log" "$LOGS/${unit#*@}"-*.log || true; }
exec 8>&1 9<&0
"""
TIMED_OUT = 124
SIGNALS = {"kill --signal=INT": signal.SIGINT, "stop": signal.SIGTERM, "restart": signal.SIGTERM}
SIGNALS["disable --now"] = SIGNALS["stop"]


def commands_of(page, section=None):
    """The text of each shell block."""
    text = (REPOSITORY / "docs" / page).read_text()
    if section:
        text = text.split(f"\n## {section}\n")[1].partition("\n## ")[0]
    return re.findall(r"```sh\n(.*?) *```", text, flags=re.S)


def follow(cluster, commands, folder, succeeds=True, **variables):
    variables = {"LOGS": str(cluster.folder)} | variables
    variables["PATH"] = f"{Path(MOEHUB).parent}:{os.environ['PATH']}"
    argv = ["timeout", str(PATIENCE), "bash", "-ec", STAND_INS + commands]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(argv, cwd=folder, env=os.environ | variables, **pipes) as shell:
        for line in shell.stdout:
            sys.stdout.write(line)
            if order := re.fullmatch(r"systemctl (.*) moehub@(\w+)\n", line):
                node = cluster.node(order[2])
                if order[1] in SIGNALS and node.expected_alive:
                    node.kill(SIGNALS[order[1]])
                if order[1] in ("start", "enable --now", "restart") and not node.expected_alive:
                    node.restart()
                print(file=shell.stdin, flush=True)
    assert shell.returncode != TIMED_OUT and (shell.returncode == 0) == succeeds
