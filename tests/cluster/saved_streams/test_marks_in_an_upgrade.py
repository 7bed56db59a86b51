"""While a group can go back to the last release, a restore can use every coordinator's log."""

import subprocess

import pytest
from availability.test_rolling_upgrade import REBUILDS, install, last_program, patched_program  # noqa: F401
from harness import MOEHUB, completion, moehub, wait_until
from operator_tools.test_killed_commands import kill_at_each


@REBUILDS
def test_a_coordinator_that_is_wiped_in_mid_upgrade_marks_no_more_than_its_peers(start_cluster, last_program):  # noqa: F811
    cluster = start_cluster(program=last_program)
    node = cluster.coordinators[0]
    node.kill()
    node.wipe()
    install(node, MOEHUB)
    cluster.wait_calm()
    stream = node.stream(completion(1)).read().stream_id
    wait_until(lambda: not (node.data_dir / "cluster-marks").exists(), "a backup that needs no marked logs")
    assert node.request("DELETE", f"/v1/streams/{stream}").status == 200
    log = cluster.folder / f"{node.name}-restarted.log"
    wait_until(lambda: f"erased stream={stream}" in log.read_text(), "its line")
    assert not any("erased stream" in line and "cluster=" in line for line in log.read_text().splitlines())


@REBUILDS
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.13.0 leaves the file restore-unfinished")
def test_a_restore_that_an_earlier_release_finished_counts_as_finished(start_cluster, patched_program):  # noqa: F811
    cluster = start_cluster(coordinators=1, workers=2)
    (node,) = cluster.coordinators
    node.stream(completion(1)).read()
    node.kill()
    backup = node.data_dir.rename(cluster.dir / "backup")
    which = ("--config", cluster.dir / "cluster.toml", "--name", "c0")
    restore = ("restore", "--accept-undone-erasures", *which, "--from", backup)
    next(kill_at_each("syncfs", *restore))
    subprocess.run([patched_program, *restore], check=True)
    finished = node.data_dir.rename(cluster.dir / "finished")
    assert "cut short" not in moehub("restore", "--check", *which, "--from", finished, check=False).stderr
