"""The manual's `push`, with the real rsync. Each host is a folder."""

import os
import subprocess
from pathlib import Path

import pytest
from harness import MOEHUB, moehub
from procedures import commands_of

(PUSH,) = (block for block in commands_of("operations.md") if "rsync -" in block)
SSH = """#!/bin/bash
[ "$1" != -l ] || shift 2
folder=hosts/${1#*@}
shift
[ -d "$folder" ] || exit 255
[ "$1" != sync ] || exit 0
exec bash -c "$(sed "s|^sudo ||; s|/etc/moehub|$PWD/$folder|" <<< "$*")"
"""


@pytest.mark.parametrize(
    ("prefix", "linked"), [("192.0.2.", False), ("2001:db8::", False), ("192.0.2.", True)]
)
def test_every_host_gets_its_files(tmp_path, prefix, linked):
    hosts, cluster = [f"{prefix}{number}" for number in (1, 2, 3)], tmp_path / "cluster"
    (tmp_path / "hosts.txt").write_text("\n".join(hosts) + "\n")
    (tmp_path / "gateways.txt").write_text("operator@gateway\n")
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    options = ("--model", tmp_path / "model", "--memory", "4GiB", "--out", cluster)
    moehub("init", "--hosts", tmp_path / "hosts.txt", *options)
    if linked:
        (cluster / "cluster.toml").symlink_to((cluster / "cluster.toml").rename(cluster / "current.toml"))
    folders = [tmp_path / "hosts" / host for host in [*hosts, "gateway"]]
    for folder in folders:
        folder.mkdir(parents=True)
    ssh = tmp_path / "ssh"
    ssh.write_text(SSH)
    ssh.chmod(0o755)

    path = f"{tmp_path}:{Path(MOEHUB).parent}:{os.environ['PATH']}"
    block = PUSH.replace("moehub:moehub", f"{os.getuid()}:{os.getgid()}")
    env = os.environ | {"PATH": path, "RSYNC_RSH": str(ssh)}
    assert "NOT UPDATED" not in subprocess.check_output(
        ["bash", "-c", block], cwd=tmp_path, env=env, text=True
    )
    for folder in folders:
        assert not (folder / "cluster.toml").is_symlink()
        assert (folder / "cluster.toml").read_bytes() == (cluster / "cluster.toml").read_bytes()
