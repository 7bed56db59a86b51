"""Revocations and lost roles that some or all of the nodes' keys files do not have."""

import contextlib
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from harness import completion, free_port, moehub, wait_until
from saved_streams.test_restore_with_less import ACCEPTED, BACK_UP, RESTORE, lose_disks, run


def own_keys_for(cluster, node):
    """Restarts it with a copy of the keys file, which it returns. The others keep the original."""
    keys = cluster.dir / "keys.toml"
    own = Path(shutil.copy(keys, cluster.dir / "own-keys.toml"))
    config = cluster.dir / "own.toml"
    config.write_text((cluster.dir / "cluster.toml").read_text().replace(str(keys), str(own)))
    node.argv[node.argv.index("--config") + 1] = str(config)
    node.restart()
    cluster.wait_calm()
    return own


def unpushed_copy(cluster):
    """The keys file as the operator has it, with a cluster file beside it. No node reads it."""
    folder = cluster.folder / "operator"
    folder.mkdir(exist_ok=True)
    text = (cluster.dir / "cluster.toml").read_text()
    (folder / "cluster.toml").write_text(text.replace(str(cluster.dir / "keys.toml"), "keys.toml"))
    return Path(shutil.copy(cluster.dir / "keys.toml", folder))


def add_key(file, name, *options):
    return moehub("key", "add", "--file", file, name, *options).stdout.strip()


def status_at(node, key):
    answer = node.get("/v1/models", key=key)
    answer.close()
    return answer.status


def first_status_at(node, key):
    """Of a node that is starting."""

    def attempt():
        with contextlib.suppress(ConnectionRefusedError):
            return status_at(node, key)

    return wait_until(attempt, "its port", interval=0.002)


def wait_for(status, nodes, key):
    for node in nodes:
        wait_until(lambda node=node: status_at(node, key) == status, f"{status} at {node}")


def test_a_key_that_one_coordinator_has_revoked_works_nowhere(start_cluster):
    cluster = start_cluster("--keys", "--gateway", rtt_ms=20)
    first, _, last = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    before = own.read_text()
    reading = first.stream(completion(1, max_tokens=30000), key=key).read(1)

    moehub("key", "revoke", "--file", own, "ana")
    assert reading.read().error["code"] == "invalid_api_key"
    everywhere = [*cluster.coordinators, cluster.gateway]
    assert [status_at(node, key) for node in everywhere] == [401] * 4

    own.write_text(before)
    for node in everywhere:
        node.kill()
    last.wipe()
    for node in everywhere:
        node.restart()
    assert [first_status_at(node, key) for node in everywhere] == [401] * 4

    moehub("key", "revoke", "--file", cluster.dir / "keys.toml", "ana")
    replacement = add_key(cluster.dir / "keys.toml", "ana", "--same-user")
    assert first.resume(reading.stream_id, key=replacement).read(1).tokens == reading.tokens[:1]


def test_a_key_that_was_revoked_while_a_coordinator_was_down_does_not_work_as_it_starts(start_cluster):
    cluster = start_cluster("--keys", workers=2, rtt_ms=20)
    *informed, stale = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own_keys_for(cluster, stale)
    stale.kill()
    moehub("key", "revoke", "--file", cluster.dir / "keys.toml", "ana")
    wait_for(401, informed, key)
    stale.restart()
    assert first_status_at(stale, key) == 401


def test_other_groups_refuse_it_too_and_no_other_key(start_cluster):
    cluster = start_cluster("--keys", groups=2, coordinators=1)
    first, last = cluster.coordinators
    revoked = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    only_here, only_there = add_key(cluster.dir / "keys.toml", "bob"), add_key(own, "cy")
    moehub("key", "revoke", "--file", own, "ana")
    replacement = moehub("key", "add", "--file", own, "ana", "--same-user").stdout.strip()
    wait_for(401, [first], revoked)
    assert [status_at(first, key) for key in (only_here, cluster.api_key)] == [200, 200]
    assert [status_at(last, key) for key in (only_there, replacement, cluster.api_key)] == [200, 200, 200]


def test_a_key_that_is_deleted_by_hand_at_one_coordinator_works_nowhere(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    first, _, last = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    own.write_text(re.sub(r"\[keys\.ana\][^\[]*", "", own.read_text()))
    wait_for(401, [last, first], key)
    assert "another coordinator" in first.get("/v1/models", key=key).json()["error"]["message"]


def test_a_key_that_only_a_stopped_coordinators_file_revokes_works_nowhere(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    first, _, last = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    own = own_keys_for(cluster, last)
    last.kill()
    moehub("key", "revoke", "--file", own, "ana")
    assert status_at(first, key) == 401
    first.restart()
    assert first_status_at(first, key) == 401


def test_a_lost_role_holds_at_every_node_and_after_a_change_of_a_stale_file(start_cluster):
    cluster = start_cluster("--keys", "--gateway", workers=2)
    key = add_key(cluster.dir / "keys.toml", "ana", "--admin")
    everywhere = [*cluster.coordinators, cluster.gateway]

    def undrains():
        return [node.post("/admin/nodes/w0/undrain", key=key).status for node in everywhere]

    assert undrains() == [200] * 4
    moehub("key", "set", "--file", unpushed_copy(cluster), "ana", "--no-admin")
    assert undrains() == [403] * 4
    assert all(list(node.get("/usage", key=key).json()["keys"]) == ["ana"] for node in cluster.coordinators)

    moehub("key", "set", "--file", cluster.dir / "keys.toml", "ana", "--max-streams", 4)
    for node in everywhere:
        node.restart()
    assert [first_status_at(node, key) for node in everywhere] == [200] * 4
    assert undrains() == [403] * 4
    moehub("key", "set", "--file", cluster.dir / "keys.toml", "ana", "--admin")
    wait_until(lambda: undrains() == [200] * 4, "the role to return")


def test_a_role_is_lost_although_it_was_given_where_the_clock_is_ahead(start_cluster):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    file = cluster.dir / "keys.toml"
    key = add_key(file, "ana", "--admin")
    behind = unpushed_copy(cluster)
    file.write_text(re.sub(r"admin = \d+", f"admin = {2**62}", file.read_text()))
    moehub("key", "set", "--file", file, "ana", "--admin")
    moehub("key", "set", "--file", behind, "ana", "--no-admin")
    assert cluster.coordinators[0].post("/admin/nodes/w0/undrain", key=key).status == 403


@pytest.mark.parametrize("change", [("revoke",), ("set", "--no-admin")])
def test_a_command_that_no_majority_confirms_fails_and_can_be_repeated(start_cluster, tmp_path, change):
    cluster = start_cluster("--keys", workers=2)
    key = add_key(cluster.dir / "keys.toml", "ana", "--admin")
    file = unpushed_copy(cluster)
    astray = moehub("key", *change, "--file", shutil.copy(file, tmp_path), "ana", check=False)
    assert astray.returncode == 1 and "--config" in astray.stderr
    moehub("key", *change, "--file", tmp_path / "keys.toml", "ana", "--offline")

    first, *others = cluster.coordinators
    for node in others:
        node.kill()
    failed = moehub("key", *change, "--file", file, "ana", check=False)
    assert failed.returncode == 1 and "has not confirmed" in failed.stderr
    others[0].restart()
    wait_until(
        lambda: moehub("key", *change, "--file", file, "ana", check=False).returncode == 0, "a majority"
    )
    for node in (first, others[0]):
        assert node.post("/admin/nodes/w0/undrain", key=key).status in (401, 403)


def test_a_lone_coordinator_need_not_answer_if_it_reads_that_very_file(start_cluster):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    node = cluster.coordinators[0]
    key = add_key(cluster.dir / "keys.toml", "ana")
    node.kill()
    assert moehub("key", "revoke", "--file", unpushed_copy(cluster), "ana", check=False).returncode == 1
    moehub("key", "revoke", "--file", cluster.dir / "keys.toml", "ana")
    node.restart()
    assert first_status_at(node, key) == 401


def test_a_wiped_disk_and_one_that_missed_the_revocation_do_not_bring_the_key_back(start_cluster):
    cluster = start_cluster("--keys", "--gateway", workers=2)
    cluster.wait_calm()
    wiped, away, unaware = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    unaware.kill()
    moehub("key", "revoke", "--file", unpushed_copy(cluster), "ana")
    for node in (wiped, away, cluster.gateway):
        node.kill()
    wiped.wipe()
    running = (wiped, unaware, cluster.gateway)
    for node in running:
        node.restart()
    assert [first_status_at(node, key) for node in running] == [503] * 3
    assert not unaware.healthy()
    assert moehub("status", "--dir", cluster.dir, check=False).stdout.count("c1") > 0
    away.restart()
    wait_for(401, running, key)
    wait_for(200, running, cluster.api_key)


@pytest.mark.parametrize("workers_with_them", [0, 2])
def test_a_coordinator_that_was_cut_off_does_not_vouch_with_a_wiped_one(start_cluster, workers_with_them):
    cluster = start_cluster("--keys", workers=4)
    cluster.wait_calm()
    wiped, away, unaware = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    file = unpushed_copy(cluster)
    config = file.with_name("cluster.toml")
    unreachable = config.read_text().replace(unaware.url.removeprefix("http://"), f"127.0.0.1:{free_port()}")
    config.write_text(unreachable)
    # The cut: these go on with other ports for every link.
    other_side = cluster.dir / "other-side.toml"
    text = (cluster.dir / "cluster.toml").read_text()
    other_side.write_text(re.sub("link = .*", lambda _: f'link = "127.0.0.1:{free_port()}"', text))
    usual = list(wiped.argv)
    for node in (wiped, away, *cluster.workers[:workers_with_them]):
        node.argv[node.argv.index("--config") + 1] = str(other_side)
        node.restart()
    wait_until(lambda: first_status_at(wiped, key) == 200, "their majority")
    revoke = ("key", "revoke", "--file", file, "ana")
    if workers_with_them == 0:
        assert "most of its workers" in moehub(*revoke, check=False).stderr
        return
    wait_until(lambda: moehub(*revoke, check=False).returncode == 0, "the confirmation")
    for node in (wiped, away):
        node.kill()
    wiped.wipe()
    wiped.argv = usual
    wiped.restart()
    wait_until(lambda: unaware.states()["c0"] == "up", "the wiped one")
    assert [first_status_at(node, key) for node in (wiped, unaware)] == [503, 503]


def test_only_the_secret_opens_a_route_while_nobody_vouches_for_keys(start_cluster):
    cluster = start_cluster("--keys", "--gateway", workers=2)
    cluster.wait_calm()
    wiped, away, unaware = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "eve", "--admin")
    unaware.kill()
    moehub("key", "revoke", "--file", unpushed_copy(cluster), "eve")
    for node in (wiped, away, cluster.gateway):
        node.kill()
    wiped.wipe()
    running = (wiped, unaware, cluster.gateway)
    for node in running:
        node.restart()
    assert [first_status_at(node, key) for node in running] == [503] * 3

    table = (Path(__file__).parents[3] / "src/api/routes.cc").read_text()
    routes = re.findall(r'{"([A-Z]+)", "(/[^"]*)", Access::k(?!Anyone)', table)
    assert len(routes) > 25
    routes.remove(("GET", "/metrics"))

    def answer_to(node, method, path):
        with contextlib.closing(HTTPConnection(urlsplit(node.url).netloc, timeout=30)) as link:
            link.request(method, path.replace("*", "c1"), headers={"Authorization": f"Bearer {key}"})
            answer = link.getresponse()
            return answer.status, answer.read().decode()

    for node in (unaware, cluster.gateway):
        with ThreadPoolExecutor(len(routes)) as pool:
            answers = {route: pool.submit(answer_to, node, *route) for route in routes}
        assert {route: answer.result()[0] for route, answer in answers.items()} == dict.fromkeys(routes, 503)
        assert re.findall(r"^\w+", answer_to(node, "GET", "/metrics")[1], re.M) == ["moehub_serving"]

    give_up = ("declare-lost", "--accept-loss", "c1", "--dir", cluster.dir)
    assert "secret" in moehub(*give_up, "--api-key", key, check=False).stderr
    assert status_at(unaware, key) == 503
    shutil.copy(cluster.folder / "operator/keys.toml", cluster.dir)
    wait_until(lambda: moehub(*give_up, check=False).returncode == 0, "the declaration")
    wait_for(200, running, cluster.api_key)
    assert [status_at(node, key) for node in running] == [401] * 3


def test_a_wiped_disk_serves_at_once_beside_one_that_can_have_missed_nothing(start_cluster):
    cluster = start_cluster("--keys", workers=3)
    cluster.wait_calm()
    wiped, away, _ = cluster.coordinators
    key = add_key(cluster.dir / "keys.toml", "ana")
    away.kill()
    moehub("key", "revoke", "--file", unpushed_copy(cluster), "ana")
    cluster.workers[0].kill()
    wiped.kill()
    wiped.wipe()
    wiped.restart()
    assert [first_status_at(wiped, one) for one in (key, cluster.api_key)] == [401, 200]


def test_service_returns_once_the_only_other_disk_is_given_up(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    cluster.wait_calm()
    for node in cluster.coordinators:
        node.kill()
    cluster.node("c0").wipe()
    for name in ("c0", "c1"):
        cluster.node(name).restart()
    give_up = ("declare-lost", "--accept-loss", "c2", "--dir", cluster.dir)
    wait_until(lambda: moehub(*give_up, check=False).returncode == 0, "the declaration")
    cluster.wait_healthy()
    assert cluster.node("c0").stream(completion(1)).read().done


def test_a_coordinator_whose_group_is_down_goes_by_another_groups_word(start_cluster):
    cluster = start_cluster("--keys", groups=2)
    alone, *peers = cluster.coordinators[:3]
    revoked, kept = (add_key(cluster.dir / "keys.toml", name) for name in ("ana", "bob"))
    file = unpushed_copy(cluster)
    alone.kill()
    moehub("key", "revoke", "--file", file, "ana")
    for node in peers:
        node.kill()
    alone.restart()
    wait_until(lambda: (status := first_status_at(alone, revoked)) != 503 and status, "a verdict")
    assert status_at(alone, revoked) == 401
    assert (
        wait_until(lambda: (sent := alone.stream(completion(1), key=kept)).status == 200 and sent).read().done
    )
    failed = moehub("key", "revoke", "--file", file, "bob", check=False)
    assert failed.returncode == 1 and "group 0" in failed.stderr


def test_a_new_group_serves_nobody_until_it_has_the_revocations_and_then_keeps_them(start_cluster):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    old = cluster.coordinators[0]
    key = add_key(cluster.dir / "keys.toml", "ana")
    moehub("key", "revoke", "--file", unpushed_copy(cluster), "ana")
    old.kill()
    new = cluster.add_node("c1", "coordinator", group=1, api=free_port(), start=False)
    cluster.add_node("w2", "worker", group=1)
    for _ in range(2):
        new.restart()
        assert first_status_at(new, key) == 503
    old.restart()
    wait_for(401, [new], key)
    wait_until(lambda: new.stream(completion(1)).status == 200, "the new group to serve")
    outdated = moehub("key", "revoke", "--file", cluster.folder / "operator/keys.toml", "ana", check=False)
    assert outdated.returncode == 1 and "lacks group 1" in outdated.stderr
    old.kill()
    new.restart()
    assert [first_status_at(new, one) for one in (key, cluster.api_key)] == [401, 200]


def test_a_restore_brings_back_what_the_backup_and_the_logs_have_taken_away(start_cluster, tmp_path):
    cluster = start_cluster("--keys", workers=2, env={"SPDLOG_LEVEL": "warn"})
    cluster.wait_calm()
    keys = {name: add_key(cluster.dir / "keys.toml", name, "--admin") for name in ("ana", "bob", "cy")}
    file = unpushed_copy(cluster)
    moehub("key", "revoke", "--file", file, "ana")
    as_admin = f"export MOEHUB_API_KEY={cluster.api_key}\n"
    run(cluster, as_admin + BACK_UP, tmp_path)
    cluster.wait_calm()
    for log in [*cluster.dir.glob("logs/c?.log"), *cluster.folder.glob("c?-*.log")]:
        log.write_text("")
    moehub("key", "revoke", "--file", file, "bob")
    moehub("key", "set", "--file", file, "cy", "--no-admin")
    lose_disks(cluster)
    run(cluster, as_admin + RESTORE, tmp_path)
    cluster.wait_calm()
    for node in cluster.coordinators:
        assert [node.post("/admin/nodes/w0/undrain", key=key).status for key in keys.values()] == [
            401,
            401,
            403,
        ]


def test_a_restored_group_waits_for_a_group_that_one_of_its_files_lacks(start_cluster):
    cluster = start_cluster("--keys", groups=2, workers=4, set="key_groups=1")
    restored = [node for node in cluster.coordinators if node.status()["group"] == 0]
    first, _, stale = restored
    keys, config, own = (cluster.dir / name for name in ("keys.toml", "cluster.toml", "own.toml"))
    key = add_key(keys, "ana")
    tables = re.split(r"(?m)^(?=\[)", config.read_text())
    own.write_text("".join(table for table in tables if not re.search(r"(?m)^\s*group = 1$", table)))
    stale.argv[stale.argv.index("--config") + 1] = str(own)
    stale.restart()
    cluster.wait_calm()
    first.kill(signal.SIGINT)
    backup, older_keys = shutil.copytree(first.data_dir, cluster.folder / "backup"), keys.read_text()
    first.restart()
    cluster.wait_calm()
    moehub("key", "revoke", "--file", keys, "ana")
    for node in cluster.coordinators:
        node.kill()
    for node in restored:
        node.wipe()
    keys.write_text(older_keys)
    moehub("restore", "--config", config, "--name", first.name, "--from", backup, *ACCEPTED)
    for node in restored:
        node.restart()
    assert [first_status_at(node, key) for node in restored] == [503] * 3

    config.write_text(own.read_text())
    for node in restored:
        node.restart()
    assert first_status_at(first, key) == 503
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", config)
    wait_until(lambda: all(status_at(node, cluster.api_key) == 200 for node in restored), "service")


def test_an_outage_longer_than_the_lease_cuts_no_stream(start_cluster):
    cluster = start_cluster("--keys", "--gateway", rtt_ms=20)
    first, *others = cluster.coordinators
    body = completion(1, max_tokens=60)
    readers = [node.stream(body).read(1) for node in (first, cluster.gateway)]
    for node in others:
        node.freeze()
    wait_until(lambda: status_at(first, cluster.api_key) == 503, "the lease to end")
    assert (first.get("/status").status, first.get("/metrics").status) == (503, 200)
    for node in others:
        node.wake()
    assert [reader.read().tokens for reader in readers] == [cluster.expected(body)] * 2


def test_a_file_from_before_a_key_was_replaced_confirms_no_change_to_it(start_cluster):
    cluster = start_cluster("--keys", workers=2)
    latest = cluster.dir / "keys.toml"
    add_key(latest, "ana", "--admin")
    stale = unpushed_copy(cluster)
    moehub("key", "revoke", "--file", latest, "ana")
    replacement = add_key(latest, "ana", "--admin", "--same-user")
    for change in (["set", "--no-admin"], ["revoke"], ["revoke"]):
        done = moehub("key", *change, "--file", stale, "ana", check=False)
        assert done.returncode == 1 and "has another key for ana" in done.stderr
    moehub("key", "revoke", "--file", latest, "ana")
    assert [status_at(node, replacement) for node in cluster.coordinators] == [401] * 3
    moehub("key", "revoke", "--file", stale, "ana")


def test_a_gateway_is_healthy_from_its_first_answer(start_cluster):
    gateway = start_cluster("--keys", "--gateway", workers=2).gateway

    def first_status():
        with contextlib.suppress(OSError):
            return gateway.get("/health").status

    for _ in range(8):
        gateway.restart()
        assert wait_until(first_status, interval=0.001) == 200
