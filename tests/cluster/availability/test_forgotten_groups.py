"""A group that was taken for lost too soon shows nothing that may have been erased meanwhile."""

import os
import re
import shutil
import signal
import time
import tomllib

import pytest
from harness import MOEHUB, completion, moehub, wait_until
from one_ending.test_keyed_retries import with_key_groups

from availability.test_missed_pushes import (
    Files,
    key_of_second_group,
    lose_second_group,
    respond_in,
    send_keyed,
    states_of_others,
)

ENTERS_UNLISTED = pytest.mark.xfail(
    reason="former-group-that-boots-empty-stops-keyed-requests-and-erasures",
    raises=AssertionError,
    strict=True,
)


def forget_second_group(start_cluster, *settings):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set=["key_groups=1", *settings]))
    (staying,), (returning,) = files.first_group, files.others
    saved = respond_in(1, returning)
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", lose_second_group(files))
    return files, staying, returning, saved


def has_stopped(node):
    try:
        return "forgotten" in node.get("/health").text()
    except OSError:
        return False


def test_its_streams_stay_hidden_and_the_others_need_nothing_from_it(start_cluster):
    files, staying, returning, saved = forget_second_group(start_cluster)
    returning.restart()
    wait_until(lambda: has_stopped(returning), "the forgotten group to stop")
    assert returning.get(f"/v1/responses/{saved}").status == 503
    assert staying.get(f"/v1/responses/{saved}").status == 404
    assert staying.stream(completion(1), headers={"Idempotency-Key": "k"}).read().done

    files.give(staying, files.whole)
    wait_until(lambda: len(staying.status()["groups"]) == 2, "it to be listed again")
    assert staying.get(f"/v1/responses/{saved}").status == 503
    opening = {"group": 1, "version": 1, "state": "open"}
    assert "forgotten" in returning.post("/admin/closure", opening).text()

    staying.kill()
    returning.restart()
    wait_until(lambda: has_stopped(returning), "it to remember")


def test_it_counts_again_once_its_streams_have_expired_and_it_is_listed(start_cluster):
    settings = ("retention_s=15", "max_clock_skew_s=1")
    files, staying, returning, saved = forget_second_group(start_cluster, *settings)
    returning.restart()
    wait_until(lambda: has_stopped(returning), "the forgotten group to stop")
    files.give(staying, files.whole)
    wait_until(returning.healthy, "it to serve again")
    assert returning.get(f"/v1/responses/{saved}").status == 404
    later = respond_in(1, returning)
    wait_until(lambda: staying.get(f"/v1/responses/{later}").status == 200, "the others to ask it again")


def test_one_without_streams_stays_out_until_it_is_listed(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set="key_groups=1"))
    (staying,), (returning,) = files.first_group, files.others
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", lose_second_group(files))
    returning.restart()
    log = files.cluster.folder / f"{returning.name}-restarted.log"
    wait_until(lambda: has_stopped(returning) or "counts again" in log.read_text(), "it to hear the census")
    for key in range(20):
        answer = send_keyed(staying, key)
        assert answer.status == 200
        assert staying.request("DELETE", f"/v1/streams/{answer.stream_id}").status == 200
    assert has_stopped(returning)
    files.give(staying, files.whole)
    wait_until(returning.healthy, "it to serve again")


@ENTERS_UNLISTED
@pytest.mark.parametrize("coordinators", [1, 3])
def test_one_with_empty_folders_stays_out_until_it_is_listed(start_cluster, coordinators):
    files = Files(start_cluster(groups=2, workers=4, coordinators=coordinators, set="key_groups=1"))
    staying, returning = files.first_group[0], files.others[0]
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", lose_second_group(files))
    for node in files.others:
        node.wipe()
    for node in files.others:
        node.restart()
    log = files.cluster.folder / f"{returning.name}-restarted.log"
    wait_until(lambda: has_stopped(returning) or "counts again" in log.read_text(), "it to hear the census")
    for key in range(20):
        answer = send_keyed(staying, key)
        assert answer.status == 200
        assert staying.request("DELETE", f"/v1/streams/{answer.stream_id}").status == 200
    assert has_stopped(returning)
    for node in files.first_group:
        files.give(node, files.whole)
    wait_until(returning.healthy, "it to serve again")
    later = respond_in(1, returning)
    wait_until(lambda: staying.get(f"/v1/responses/{later}").status == 200, "the others to ask it again")


@ENTERS_UNLISTED
def test_a_removed_one_with_empty_folders_is_not_needed_by_the_others(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set="key_groups=1"))
    (staying,), (returning,) = files.first_group, files.others
    moehub("group", "switch", "--from", 1, "--to", 0, "--config", files.shared)
    pushed = files.give(staying, files.shared.read_text())
    moehub("group", "remove", 1, "--and-saved-streams", "--config", pushed)
    files.give(staying, pushed.read_text())
    wait_until(lambda: len(staying.status()["groups"]) == 1, "the removal to be read")
    returning.kill()
    moehub("erase", "ana", "--config", pushed)
    returning.wipe()
    returning.restart()
    wait_until(lambda: returning.healthy() or has_stopped(returning), "it to hear the census")
    erasure = moehub("erase", "bob", "--config", pushed, check=False)
    assert erasure.returncode == 0, erasure.stderr


def test_the_others_ask_it_for_no_stream_before_it_has_heard_that_it_was_forgotten(start_cluster):
    files, staying, returning, saved = forget_second_group(start_cluster)
    files.give(staying, files.whole)
    wait_until(lambda: len(staying.status()["groups"]) == 2, "it to be listed again")
    statuses = set()

    def has_heard():
        statuses.add(staying.get(f"/v1/responses/{saved}").status)
        return has_stopped(returning)

    for _ in range(3):
        folder = shutil.copytree(returning.data_dir, files.cluster.folder / "unaware")
        returning.restart()
        wait_until(has_heard, interval=0)
        returning.kill()
        shutil.rmtree(returning.data_dir)
        folder.rename(returning.data_dir)
        staying.restart()
        wait_until(staying.healthy)
    assert statuses <= {429, 503}


@pytest.mark.parametrize("has_just_died", [False, True])
def test_a_standby_group_is_not_forgotten_unasked(start_cluster, has_just_died):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set="key_groups=1"))
    (staying,), (standby,) = files.first_group, files.others
    saved = respond_in(1, standby)
    moehub("group", "switch", "--from", 1, "--to", 0, "--config", files.shared)
    wait_until(lambda: staying.status()["groups"][1]["standby"], "the switch")
    if has_just_died:
        standby.kill()
    assert staying.post("/admin/groups/1/forget").status == 409
    assert staying.get(f"/v1/responses/{saved}").status == (503 if has_just_died else 200)


def test_a_coordinator_that_was_cut_off_does_not_take_that_for_the_groups_silence(start_cluster):
    settings = ["key_groups=1", "deadline_s=5", "retention_s=15", "max_clock_skew_s=1"]
    files = Files(start_cluster(groups=3, workers=6, coordinators=1, set=settings))
    cut_off, lost, staying = files.cluster.coordinators
    for node in (lost, staying):
        files.give(node, files.with_wrong_ports([cut_off]))
    files.give(cut_off, files.with_wrong_ports([lost, staying]))
    life_ends_at = time.monotonic() + 20
    wait_until(lambda: time.monotonic() > life_ends_at and respond_in(1, lost), "a late stream", timeout=60)
    lost.kill()
    wait_until(lambda: staying.status()["groups"][1]["state"] == "silent", "its news to grow old")
    for node in (cut_off, staying):
        files.give(node, files.whole)
    wait_until(lambda: cut_off.status()["groups"][2]["state"] != "silent", "the cut to heal")
    assert "--accept-undone-erasures" in cut_off.post("/admin/groups/1/forget").text()


def test_a_coordinator_without_a_majority_forgets_no_group(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, set="key_groups=1"))
    alone, *peers = files.first_group
    files.give(alone, files.old)
    for node in peers + files.others:
        node.kill()
    wait_until(lambda: states_of_others(alone) == {"silent"}, "their news to grow old")
    wait_until(lambda: not alone.healthy(), "it to miss its peers")
    forget = "/admin/groups/1/forget?accept_undone_erasures=true"
    assert alone.post(forget).status == 503
    for node in peers:
        node.restart()
    wait_until(alone.healthy)
    assert len(alone.status()["groups"]) == 2
    wait_until(lambda: alone.post(forget).status == 200, "its majority to count")


@pytest.mark.parametrize("keeps_the_name", [True, False])
def test_it_serves_nothing_once_other_hosts_have_its_number(start_cluster, keeps_the_name):
    cluster = start_cluster("--keys", groups=2, workers=4, coordinators=1, set="key_groups=1")
    files = Files(cluster)
    (staying,), (old,) = files.first_group, files.others
    key = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ana").stdout.strip()
    old_keys = shutil.copy(cluster.dir / "keys.toml", cluster.dir / "old-keys.toml")
    admin = ("--api-key", cluster.api_key, "--config", lose_second_group(files))
    moehub("group", "forget", 1, "--accept-undone-erasures", *admin)

    name = old.name if keeps_the_name else "successor"
    host = f"127.{os.getpid() // 256 % 255 + 1}.{os.getpid() % 256}.2"
    before, _, table = files.whole.partition(f'name = "{old.name}"')
    for field, value in {"link": f"{host}:17000", "api": f"{host}:17002", "data_dir": "successor"}.items():
        table = re.sub(f"{field} = .*", f'{field} = "{value}"', table, count=1)
    replaced = files.give(staying, f'{before}name = "{name}"{table}')
    successor = cluster.spawn([MOEHUB, "node", "--name", name, "--config", replaced], "successor")
    try:
        wait_until(lambda: "counts again" in (cluster.folder / "successor.log").read_text(), "its successor")
        moehub("key", "revoke", "--file", cluster.dir / "keys.toml", "ana", *admin)
        files.shared.write_text(files.whole.replace(str(cluster.dir / "keys.toml"), str(old_keys)))
        old.restart()
        log = cluster.folder / f"{old.name}-restarted.log"
        wait_until(lambda: re.search("been replaced|was forgotten", log.read_text()), "the old host to stop")
        wait_until(lambda: old.get("/v1/models", key=key).status in (401, 503), "the key to be refused")
        assert not old.healthy()
        assert "counts again" not in log.read_text()
    finally:
        successor.kill()
        successor.wait()


def test_it_does_not_count_again_merely_because_it_runs(start_cluster):
    _, staying, returning, saved = forget_second_group(start_cluster)
    returning.restart()
    wait_until(lambda: has_stopped(returning), "the forgotten group to stop")
    time.sleep(8)  # longer than news from before its removal could last
    wait_until(lambda: staying.get(f"/v1/responses/{saved}").status == 404, "an answer that does without it")


def test_its_old_backup_is_refused_once_it_has_begun_anew(start_cluster):
    files, staying, returning, _ = forget_second_group(start_cluster)
    backup = shutil.copytree(returning.data_dir, files.cluster.folder / "backup")
    returning.wipe()
    files.give(staying, files.whole)
    returning.restart()
    log = files.cluster.folder / f"{returning.name}-restarted.log"
    wait_until(lambda: "counts again" in log.read_text(), "it to begin anew")
    returning.kill(signal.SIGINT)
    logs = (files.cluster.dir / f"logs/{returning.name}.log").read_text() + log.read_text()
    restore = ["restore", "--config", files.shared, "--name", returning.name, "--from", backup, "--logs"]
    returning.wipe()
    shutil.copytree(backup, returning.data_dir, dirs_exist_ok=True)
    assert "forgotten" in moehub(*restore, "--without-streams", input=logs, check=False).stderr
    returning.wipe()
    assert "--accept-undone-erasures" in moehub(*restore, input=logs, check=False).stderr
    moehub(*restore, "--accept-undone-erasures", input=logs)


def test_new_keys_do_not_wait_for_the_next_group_with_its_number(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1))
    (staying,) = files.first_group
    key_of_second_group(staying)
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", lose_second_group(files))
    files.give(staying, with_key_groups(files.whole, 1))
    wait_until(lambda: len(staying.status()["groups"]) == 2, "it to be listed again")
    assert send_keyed(staying, "new").status == 200
    staying.restart()
    wait_until(staying.healthy)
    assert send_keyed(staying, "newer").status == 200


def begin_anew(files, emptied, late):
    for node in emptied:
        node.wipe()
        node.restart()
    wait_until(emptied[0].healthy)
    moehub("declare-lost", "--config", files.shared, late.name, "--accept-loss")
    for node in emptied:
        log = files.cluster.folder / f"{node.name}-restarted.log"
        wait_until(lambda log=log: "counts again" in log.read_text(), "it to begin anew")


def test_an_old_folder_is_refused_once_the_others_have_begun_anew(start_cluster):
    files = Files(start_cluster(groups=2, workers=4, set="key_groups=1"))
    *emptied, late = files.others
    saved = f"/v1/responses/{respond_in(1, late)}"
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", lose_second_group(files))
    wait_until(lambda: files.first_group[0].request("DELETE", saved).status == 404, "its erasure")
    for node in files.first_group:
        files.give(node, files.whole)
    begin_anew(files, emptied, late)

    late.restart()
    wait_until(lambda: late.healthy() or has_stopped(late))
    assert [node.get(saved).status for node in files.others] == [404, 404, 503]
    later = respond_in(1, emptied[0])
    late.kill()
    late.wipe()
    late.restart()
    wait_until(late.healthy)
    assert late.get(f"/v1/responses/{later}").status == 200


@pytest.mark.parametrize("absence", ["off", "frozen", "only_afterwards"])
def test_a_removed_coordinator_does_not_close_the_next_group_with_its_number(start_cluster, absence):
    files = Files(start_cluster(groups=2, workers=4, set="key_groups=1"))
    *emptied, late = files.others
    moehub("group", "switch", "--from", 1, "--to", 0, "--config", files.shared)
    unpushed = shutil.copy(files.shared, files.cluster.dir / "unpushed.toml")
    moehub("group", "remove", 1, "--config", unpushed)
    if absence != "only_afterwards":
        os.kill(late.pid, signal.SIGSTOP)
    moehub("group", "remove", 1, "--and-saved-streams", "--config", unpushed)
    if absence == "only_afterwards":
        wait_until(lambda: "counts again" in (files.cluster.dir / f"logs/{late.name}.log").read_text())
    if absence != "frozen":
        late.kill()
    for node in emptied:
        node.kill()
    begin_anew(files, emptied, late)

    if absence == "frozen":
        os.kill(late.pid, signal.SIGCONT)
    else:
        late.restart()
    wait_until(lambda: has_stopped(late), "the old folder to be refused")
    assert emptied[0].post("/admin/closure", {}).json()["state"] == "open"


def switch_back_with_empty_folders(files, leaving, coming, returning):
    """With its old folders, the group refuses."""
    switch = ("group", "switch", "--from", leaving, "--to", coming, "--config", files.shared, "--wait")
    refusal = moehub(*switch, 1, check=False)
    assert refusal.returncode == 1 and "empty folders" in refusal.stderr
    for node in returning:
        node.kill()
        node.wipe()
    for node in returning:
        node.restart()
    moehub(*switch, 60)


@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_switch_back_after_lose_streams_opens_it_without_them(start_cluster, coordinators):
    files = Files(start_cluster(groups=2, workers=4, coordinators=coordinators, set="key_groups=1"))
    staying, returning = files.first_group[0], files.others[0]
    saved = f"/v1/responses/{respond_in(1, returning)}"
    moehub("group", "switch", "--from", 1, "--to", 0, "--config", files.shared)
    on_standby = files.shared.read_text()
    for node in files.first_group:
        pushed = files.give(node, on_standby)
    moehub("group", "remove", 1, "--and-saved-streams", "--lose-streams", "--config", pushed)
    wait_until(lambda: len(files.first_group[-1].status()["groups"]) == 1, "the removal to be read")
    assert files.first_group[-1].request("DELETE", saved).status == 404

    switch_back_with_empty_folders(files, 0, 1, files.others)
    for node in files.first_group:
        files.give(node, files.shared.read_text())
    assert respond_in(1, staying)
    wait_until(lambda: all(node.healthy() for node in files.others))
    assert {node.get(saved).status for node in files.others} == {404}


def test_it_is_forgotten_unasked_only_once_its_streams_have_expired(start_cluster):
    settings = ["key_groups=1", "deadline_s=10", "retention_s=20", "max_clock_skew_s=1"]
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set=settings))
    (staying,), (returning,) = files.first_group, files.others
    saved = respond_in(1, returning)
    forget = ("group", "forget", 1, "--config", lose_second_group(files))
    wait_until(
        lambda: "--accept-undone-erasures" in staying.post("/admin/groups/1/forget").text(), "a refusal"
    )
    wait_until(lambda: moehub(*forget, check=False).returncode == 0, "its streams to expire")
    staying.kill()
    returning.restart()
    wait_until(returning.healthy)
    assert returning.get(f"/v1/responses/{saved}").status == 404


def test_one_that_was_forgotten_sooner_serves_until_it_hears_of_that(start_cluster):
    """It sees the same as if the other groups were down."""
    _, staying, returning, saved = forget_second_group(start_cluster)
    staying.kill()
    returning.restart()
    wait_until(returning.healthy)
    assert returning.get(f"/v1/responses/{saved}").status == 200
    staying.restart()
    wait_until(lambda: has_stopped(returning), "it to hear of that")


def lose_streams_of(keys, start_cluster, coordinators):
    files = Files(start_cluster(groups=2, workers=4, coordinators=coordinators, set="key_groups=1"))
    lost = [id_once_served(files.first_group[0], key) for key in keys]
    moehub("group", "switch", "--from", 0, "--to", 1, "--config", files.shared)
    for node in files.others:
        pushed = files.give(node, files.shared.read_text())
    moehub("group", "remove", 0, "--and-saved-streams", "--lose-streams", "--config", pushed)
    for node in files.others:
        files.give(node, pushed.read_text())
    wait_until(lambda: all(len(node.status()["groups"]) == 1 for node in files.others), "the removal")
    return files, lost


def switch_back(files):
    switch_back_with_empty_folders(files, 1, 0, files.first_group)
    for node in files.others:
        files.give(node, files.shared.read_text())
    wait_until(lambda: all(len(node.status()["groups"]) == 2 for node in files.others), "the switch")


def id_once_served(node, key):
    ids = []

    def is_served():
        answer = send_keyed(node, key)
        if answer.status == 200:
            ids.append(answer.json()["id"])
        return answer.status != 503

    wait_until(is_served, "keyed requests to be served")
    assert ids, f"{node.name} refuses {key}"
    return ids[0]


@pytest.mark.parametrize("coordinators", [1, 3])
def test_a_key_that_ran_again_after_lose_streams_is_joined_after_a_switch_back(start_cluster, coordinators):
    files, lost = lose_streams_of("abc", start_cluster, coordinators)
    ids = [id_once_served(files.others[0], key) for key in "abc"]
    switch_back(files)
    wait_until(lambda: files.first_group[0].request("DELETE", f"/v1/streams/{lost[0][-32:]}").status == 404)
    for node in files.cluster.coordinators:
        assert [id_once_served(node, key) for key in "abc"] == ids


def test_a_switch_back_after_lose_streams_leaves_their_keys_free(start_cluster):
    files, _ = lose_streams_of("k", start_cluster, coordinators=1)
    switch_back(files)
    assert id_once_served(files.first_group[0], "k")


def test_its_number_is_not_given_out_before_it_is_forgotten(start_cluster, tmp_path):
    files = Files(start_cluster(groups=2, workers=4, coordinators=1, set="key_groups=1"))
    edited = lose_second_group(files)
    (tmp_path / "hosts").write_text("127.0.0.2\n127.0.0.3\n")
    model = tomllib.loads(files.whole)["model"]
    design = ("--hosts", tmp_path / "hosts", "--model", model, "--memory", "1GiB", "--coordinators", 1)
    add = ("group", "add", "--config", edited, *design, "--plain-http")
    assert "moehub group forget 1" in moehub(*add, check=False).stderr
    moehub("group", "forget", 1, "--accept-undone-erasures", "--config", edited)
    assert "c1" in moehub(*add).stdout
