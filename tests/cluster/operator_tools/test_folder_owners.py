"""What root has made or unpacked, while the service is another user."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest
from harness import MOEHUB, SANITIZED, Cluster, completion, moehub

SERVICE = 65534
AS_SERVICE = ["setpriv", f"--reuid={SERVICE}", f"--regid={SERVICE}", "--clear-groups"]


@pytest.fixture
def stopped():
    """A lone coordinator that has served a stream and now belongs to the service."""
    if os.geteuid() != 0 or SANITIZED:
        pytest.skip("it takes root, and a sanitizer cannot follow a change of user")
    # Only root can enter pytest's folders.
    with (
        tempfile.TemporaryDirectory(dir="/tmp") as folder,
        Cluster(folder, coordinators=1, workers=2) as cluster,
    ):
        [node] = cluster.coordinators
        stream = node.stream(completion(1)).read()
        node.kill()
        node.argv = [*AS_SERVICE, shutil.copy(MOEHUB, folder), *node.argv[1:]]
        for path in (Path(folder), *Path(folder).rglob("*")):
            if not any(path.is_relative_to(worker.data_dir) for worker in cluster.workers):
                os.lchown(path, SERVICE, SERVICE)
        yield cluster, node, stream


def test_root_restores_from_a_folder_that_the_service_cannot_read(stopped, tmp_path):
    cluster, node, stream = stopped
    backup = shutil.copytree(node.data_dir, tmp_path / "backup")
    shutil.rmtree(node.data_dir)
    which = ["--config", cluster.dir / "cluster.toml", "--name", node]
    moehub("restore", *which, "--from", backup, "--accept-undone-erasures")
    assert {path.stat().st_uid for path in node.data_dir.rglob("*")} == {SERVICE}
    assert len(list(node.data_dir.rglob("CURRENT"))) == 1
    node.restart()
    cluster.wait_calm()
    assert node.resume(stream.stream_id).read().chunks == stream.chunks


@pytest.mark.parametrize("roots", [".", "records", "records/LOCK"])
def test_preflight_names_what_the_service_does_not_own(stopped, roots):
    cluster, node, _ = stopped
    node.data_dir.chmod(0o770)
    os.chown(node.data_dir / roots, 0, SERVICE)
    program = node.argv[: len(AS_SERVICE) + 1]
    argv = [
        *program,
        "preflight",
        "--config",
        cluster.dir / "cluster.toml",
        "--name",
        node.name,
        "--wait",
        "0",
    ]
    done = subprocess.run(argv, capture_output=True, text=True, check=False)
    assert done.returncode == 1 and ("this user owns" in done.stdout or "LOCK: Permission" in done.stdout)


def test_preflight_names_an_empty_takeover_note(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    (cluster.dir / "group-0.takeover").touch()
    done = moehub(
        "preflight", "--config", cluster.dir / "cluster.toml", "--name", "c0", "--wait", 0, check=False
    )
    assert "does not begin with a positive number" in done.stdout


def test_preflight_names_a_peers_store(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.wait_calm()
    cluster.stop()
    first, second, _ = cluster.coordinators
    command = ("preflight", "--config", cluster.dir / "cluster.toml", "--name", first, "--wait", 0)
    assert "another coordinator" not in moehub(*command, check=False).stdout
    shutil.rmtree(first.data_dir)
    second.data_dir.rename(first.data_dir)
    assert "another coordinator" in moehub(*command, check=False).stdout
