"""A coordinator's process restarts while a peer stays away, and its host's page proves its disk."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from access.test_usage_faults import Clients, usage_of
from erasure.test_follow_ups import ask, delete, statuses, turn
from harness import PAGES, moehub, wait_until

from saved_streams.test_old_disks import ENDLESS, restart


def usage(node):
    reading = node.get("/usage")
    assert reading.status == 200, reading.text()
    return list(reading.json()["keys"].values())


@pytest.mark.parametrize(("how", "both"), [(signal.SIGKILL, False), (signal.SIGINT, True)])
def test_cancels_erasures_follow_ups_and_usage_need_no_absent_peer(start_cluster, how, both):
    cluster = start_cluster(workers=3, rtt_ms=2)
    cluster.wait_calm()
    first, second, absent = cluster.coordinators
    running = first.stream(ENDLESS | {"background": True}, headers={"Idempotency-Key": "k"}).read(10)
    running.close()
    erased, continued = turn(first, "Hi"), turn(first, "Hello")
    absent.kill()
    restarted = [second, first] if both else [second]
    for node in restarted:
        node.kill(how)
    restart(*restarted)
    wait_until(lambda: first.status()["caught_up"] and second.status()["caught_up"], "both to catch up")

    cancel = second.cancel(running.stream_id)
    assert cancel.status == 200
    ended = first.resume(running.stream_id).read()
    assert (ended.error["code"], len(ended.tokens)) == ("cancelled", cancel.json()["length"])
    assert ended.tokens[: len(running.tokens)] == running.tokens
    assert delete(second, erased).status == 200
    assert statuses([first, second], erased) == {404}
    assert ask(second, "So?", continued).status == 200
    assert delete(first, continued).status == 409
    counted = usage(second)
    assert [key["requests"] for key in counted] == [4]
    assert moehub("usage", "--dir", cluster.dir).stdout

    restart(absent)
    cluster.wait_calm()
    assert statuses([absent], erased) == {404}
    assert absent.resume(running.stream_id).read().tokens == ended.tokens
    assert usage(second) == counted


def test_two_that_are_killed_in_turn_under_load_cancel_erase_and_count_exactly(start_cluster):
    cluster = start_cluster(rtt_ms=1)
    cluster.wait_calm()
    clients = Clients(cluster)
    *survivors, absent = cluster.coordinators
    absent.kill()
    with ThreadPoolExecutor(9) as threads:
        working = [threads.submit(clients.work, number) for number in range(8)]
        working.append(threads.submit(clients.watch))
        try:
            for node in survivors * 4:
                enough = len(clients.got) + 20
                wait_until(lambda enough=enough: len(clients.got) > enough, "more answers")
                restart(node)
        finally:
            clients.stopping.set()
        for work in working:
            work.result()
    counted = usage_of(cluster)
    assert counted in clients.possible_counts()
    restart(absent)
    cluster.wait_calm()
    assert usage_of(cluster) == counted


def test_a_worker_that_moves_up_to_the_first_five_proves_a_restart(start_cluster):
    cluster = start_cluster(workers=5)
    heir = cluster.add_node("heir", "worker")
    first, restarted, absent = cluster.coordinators
    config = cluster.dir / "cluster.toml"
    wait_until(lambda: first.states().get(heir.name) == "up", "it to join")
    removed = cluster.workers
    for worker in removed:
        worker.kill()
    tables = config.read_text().split("[[node]]")
    kept = [table for table in tables if not any(f'name = "{worker}"' in table for worker in removed)]
    config.write_text("[[node]]".join(kept))
    wait_until((heir.data_dir / "coordinators").exists, "it to become a witness")
    cluster.wait_calm()
    older = turn(first, "Hi")
    absent.kill()
    restart(restarted)
    wait_until(lambda: restarted.status()["caught_up"], "it to catch up")
    assert delete(restarted, older).status == 200


def test_a_background_follow_up_runs_and_gives_its_keys_slot_back(start_cluster):
    cluster = start_cluster("--keys")
    key = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ann", "--max-streams", 1).stdout.strip()
    cluster.wait_calm()
    node, restarted, absent = cluster.coordinators
    anns = {"Authorization": f"Bearer {key}"}
    older = turn(node, "Hi", headers=anns)
    absent.kill()
    restart(restarted)
    wait_until(lambda: restarted.status()["caught_up"], "it to catch up")
    wait_until(lambda: ask(node, "Hi", headers=anns).status == 200, "a new conversation")
    assert ask(node, "So?", older, anns, background=True).status == 200
    wait_until(lambda: ask(node, "Hi", headers=anns).status == 200, "the slot")


def test_without_a_page_a_coordinator_warns_and_serves_as_after_a_reboot(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, env={"MOEHUB_RUNTIME_DIR": str(tmp_path / "missing" / "pages")})
    cluster.wait_calm()
    assert "each restart will count as a reboot" in cluster.logs(1000)
    first, restarted, absent = cluster.coordinators
    older = turn(first, "Hi")
    absent.kill()
    restart(restarted)
    wait_until(lambda: statuses([restarted], older) == {200}, "a majority")
    for refused in (delete(first, older), first.get("/usage")):
        assert (refused.status, "moehub declare-lost" in refused.text()) == (503, True)


def test_up_takes_its_pages_with_it(start_cluster):
    before = set(PAGES.iterdir())
    cluster = start_cluster(workers=2)
    assert len(set(PAGES.iterdir()) - before) == 3
    cluster.stop()
    assert set(PAGES.iterdir()) == before
