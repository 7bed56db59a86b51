"""`moehub trace` accounts for the time of every worker that answers."""

import json
import time

from harness import moehub


def zones_of(coordinator, worker, query="", **options):
    return coordinator.get(f"/admin/nodes/{worker}/zones{query}", **options)


def test_the_zones_add_up_to_the_time_that_has_passed(shared_cluster):
    node = shared_cluster.coordinators[0]
    first = zones_of(node, "w0").json()
    time.sleep(0.2)
    second = zones_of(node, "w0", f"?since_us={first['now_us']}").json()
    counted = sum(second["totals_us"].values()) - sum(first["totals_us"].values())
    assert abs(counted - (second["now_us"] - first["now_us"])) < 50_000 < counted
    assert first["events"] == []


def test_only_an_admin_gets_zones_and_only_of_a_worker(start_cluster):
    cluster = start_cluster("--keys")
    cluster.wait_calm()
    node = cluster.coordinators[0]
    assert zones_of(node, "w0", key=None).status == 401
    assert zones_of(node, "w0", "?since_us=soon").status == 400
    assert [zones_of(node, name).status for name in ("w0", "c1", "nobody")] == [200, 404, 404]


def test_a_frozen_worker_is_left_out(cluster, tmp_path):
    cluster.wait_calm()
    cluster.node("w1").freeze()
    done = moehub("trace", "--dir", cluster.dir, "--seconds", 0.2, "--out", tmp_path / "trace.json")
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    traced = {event["args"]["name"] for event in events if event["name"] == "process_name"}
    assert traced == {worker.name for worker in cluster.workers} - {"w1"}
    assert "between_rounds" in done.stdout
