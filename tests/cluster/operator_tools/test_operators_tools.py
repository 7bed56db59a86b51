"""Checking a backup, changing the cut, a gateway's secret and `make chat`."""

import os
import subprocess
import sys
import tarfile
import tomllib
from pathlib import Path

import pytest
from harness import PATIENCE, REPOSITORY, completion, moehub, wait_until


def contents_of(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


def test_checking_or_restoring_a_backup_leaves_it_as_it_was(cluster, tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "old_stores/7f1c8bc.tar.xz") as archive:
        archive.extractall(tmp_path)
    before = contents_of(tmp_path)
    options = ("--config", cluster.dir / "cluster.toml", "--name", "c0", "--from", tmp_path / "c0")
    assert "is whole" in moehub("restore", "--check", *options).stdout
    assert contents_of(tmp_path) == before
    cluster.node("c0").kill()
    moehub("restore", "--accept-undone-erasures", "--accept-unmarked-backup", *options)
    assert contents_of(tmp_path) == before


def test_a_new_layout_is_written_with_its_whole_cut(tmp_path):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    (tmp_path / "hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")
    options = ("--hosts", tmp_path / "hosts", "--model", tmp_path / "model", "--memory", "4GiB")

    def cut_in(folder):
        written = tomllib.loads((folder / "cluster.toml").read_text())
        return [written.get(key) for key in ("layout", "spans", "shards_per_layer")], written["settings"]

    moehub("init", *options, "--set", "layout=spans", "--out", tmp_path)
    for layout in ("per-layer", "mixed", "spans"):
        moehub("plan", "--config", tmp_path / "cluster.toml", "--write", "--layout", layout)
        moehub("init", *options, "--set", f"layout={layout}", "--out", tmp_path / layout)
        assert cut_in(tmp_path) == cut_in(tmp_path / layout)
    for change in ("hub_lanes=3", "layout=mixed"):
        moehub("plan", "--config", tmp_path / "cluster.toml", "--write", "--set", change)
    assert cut_in(tmp_path)[1]["hub_lanes"] == 3
    change = ("--write", "--set", "settings.model=nope")
    assert moehub("plan", "--config", tmp_path / "cluster.toml", *change, check=False).returncode == 1


@pytest.mark.parametrize("stale", ["gateway-secret", "secret"])
def test_a_gateway_passes_over_a_secret_that_is_left_over(start_cluster, stale):
    cluster = start_cluster("--gateway", coordinators=1, workers=2)
    printed = moehub("gateway", "--config", cluster.dir / "cluster.toml", "--print-secret").stdout
    (cluster.dir / "gateway-secret").write_text(printed)
    (cluster.dir / stale).write_text("a secret from before the change")
    os.utime(cluster.dir / stale, (0, 0))
    cluster.gateway.restart()
    wait_until(cluster.gateway.healthy, "the gateway")
    assert cluster.finish(cluster.gateway.stream(completion(1))) == cluster.expected(completion(1))


def test_the_chat_goes_on_after_a_line_that_is_not_utf8(shared_cluster):
    program = "import chat, sys; chat.SETTINGS['max_output_tokens'] = 3; chat.converse(sys.argv[1:])"
    paths = os.pathsep.join(str(REPOSITORY / folder) for folder in ("scripts", "bench", "examples"))
    done = subprocess.run(
        [sys.executable, "-c", program, shared_cluster.coordinators[0].url],
        input=b"caf\xe9\nHello\n",
        env=os.environ | {"PYTHONPATH": paths, "PYTHONIOENCODING": "utf-8"},
        capture_output=True,
        timeout=PATIENCE,
        check=False,
    )
    assert done.stdout.count(b"was not sent") == 1 and done.stdout.count(b"\n> ") >= 3
    assert done.stderr.splitlines()[-1].startswith(b"EOFError")
