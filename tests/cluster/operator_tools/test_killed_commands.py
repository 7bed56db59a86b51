"""The operator's commands and the manual's blocks, killed at each step, destroy nothing."""

import itertools
import shutil
import signal
import ssl
import subprocess
import tomllib

import pytest
from harness import MOEHUB, PATIENCE, SANITIZED, completion, moehub
from saved_streams.test_backup import Operator

pytestmark = pytest.mark.skipif(SANITIZED, reason="a sanitizer does not run under strace")


def kill_at_each(calls, *arguments):
    """Runs the command, killing it at a thread's first such system call, then its second, and so on.

    Yields after each kill, and ends when a run has succeeded.
    """
    for count in itertools.count(1):
        strace = ["strace", "-fqq", "-o", "/dev/null", "-e", f"inject={calls}:signal=KILL:when={count}"]
        argv = [*strace, MOEHUB, *map(str, arguments)]
        done = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE, check=False)
        if done.returncode != -signal.SIGKILL:
            assert done.returncode == 0 and count > 1, done.stderr
            return
        yield


@pytest.mark.parametrize("calls", ["write", "fsync", "/^rename"])
@pytest.mark.parametrize(
    ("command", "file"),
    [
        (("key", "add", "ana", "--file"), "keys.toml"),
        (("key", "revoke", "admin", "--offline", "--file"), "keys.toml"),
        (("plan", "--write", "--set", "stall_timeout_s=40", "--config"), "cluster.toml"),
        (("certify", "--config"), "cluster.toml"),
    ],
    ids=["add", "revoke", "plan", "certify"],
)
def test_a_killed_edit_leaves_its_files_whole_and_can_be_run_again(tmp_path, command, file, calls):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    (tmp_path / "hosts").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")
    folder, original = tmp_path / "cluster", tmp_path / "original"
    options = ("--hosts", tmp_path / "hosts", "--model", tmp_path / "model", "--memory", "4GiB")
    moehub("init", *options, "--out", folder)
    shutil.copytree(folder, original)

    def settings():
        keys, cluster = (tomllib.loads((folder / name).read_text()) for name in ("keys.toml", "cluster.toml"))
        return list(keys["keys"]), cluster

    seen = [settings()]
    for _ in kill_at_each(calls, *command, folder / file):
        seen.append(settings())
        for kept in ("secret", "authority.pem", "authority/key.pem"):
            assert (folder / kept).read_bytes() == (original / kept).read_bytes()
        for edited in ("keys.toml", "cluster.toml"):
            shutil.copy(original / edited, folder)
    ssl.create_default_context().load_cert_chain(folder / "cert.pem", folder / "key.pem")
    assert all(one in (seen[0], settings()) for one in seen)


@pytest.fixture
def lone(start_cluster, tmp_path):
    return Operator(start_cluster(coordinators=1, workers=2), tmp_path, "c0")


def test_a_backup_killed_before_each_command_leaves_a_whole_one(lone):
    stream = lone.node.stream(completion(1)).read()
    lone.back_up()
    good = lone.archive.read_bytes()
    for step in ("systemctl stop", "-chz", "mkdir", "restore --check", 'sync "', "ln -f", "mv "):
        lone.back_up(
            f"set -T; trap '[[ $BASH_COMMAND != *'\\''{step}'\\''* ]] || kill -9 $BASHPID' DEBUG", False
        )
        assert lone.archive.read_bytes() == good, step
    lone.back_up()
    lone.lose_disks("c0")
    lone.restore()
    assert lone.node.resume(stream.stream_id).read().chunks == stream.chunks


@pytest.mark.parametrize("calls", ["fdatasync", "/^rename"])
def test_a_restore_killed_at_each_step_can_be_run_again(start_cluster, tmp_path, calls):
    cluster = start_cluster(coordinators=1, workers=2)
    (node,) = cluster.coordinators
    backed_up = node.stream(completion(1)).read()
    node.kill()
    backup = shutil.copytree(node.data_dir, tmp_path / "backup")
    node.wipe()
    node.restart()
    cluster.wait_healthy()
    later = node.stream(completion(2)).read()
    node.kill()

    options = ("--config", cluster.dir / "cluster.toml", "--name", "c0", "--from", backup)
    for _ in kill_at_each(calls, "restore", "--accept-undone-erasures", *options):
        pass
    node.restart()
    cluster.wait_calm()
    for stream in (backed_up, later):
        assert node.resume(stream.stream_id).read().chunks == stream.chunks


def test_no_coordinator_starts_on_a_restore_that_was_cut_short(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1, workers=2)
    (node,) = cluster.coordinators
    backed_up = node.stream(completion(1)).read()
    node.kill()
    backup = node.data_dir.rename(cluster.dir / "backup")
    which = ("--config", cluster.dir / "cluster.toml", "--name", "c0")
    restore = ("restore", "--accept-undone-erasures", *which, "--from", backup)
    for _ in kill_at_each("syncfs", *restore):
        refused = moehub("node", *which, check=False)
        assert refused.returncode != 0 and "run that restore again" in refused.stderr
        half = shutil.copytree(node.data_dir, tmp_path / "half")
        assert "cut short" in moehub("restore", "--check", *which, "--from", half, check=False).stderr
    node.restart()
    cluster.wait_calm()
    assert node.resume(backed_up.stream_id).read().chunks == backed_up.chunks
