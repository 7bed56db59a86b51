"""While a group can go back to the last release, a restore can use every coordinator's log."""

from availability.test_rolling_upgrade import REBUILDS, install, last_program  # noqa: F401
from harness import MOEHUB, completion, wait_until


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
