"""Three coordinators become one, and then three again with the folders that the other two still have."""

import re
import shutil

import pytest
from harness import completion, moehub, wait_until

from saved_streams.test_damage import health


def await_witness(worker, coordinator):
    """Until its file has changed three times, so that the last change is of news since this call."""
    seen = set()

    def has_changed_enough():
        coordinator.stream(completion(3, max_tokens=1)).read()
        seen.add((worker.data_dir / "coordinators").read_bytes())
        return len(seen) > 3

    wait_until(has_changed_enough, f"{worker} to take note")


@pytest.mark.parametrize(
    ("note_comes", "restored", "workers_remember", "settings"),
    [
        ("first", False, False, []),
        ("first", True, False, []),
        ("late", False, False, []),
        ("never", False, False, ["distrust_restarts=1"]),
        ("never", False, True, []),
    ],
)
def test_the_folders_that_were_left_out_wait_for_the_one_that_went_on(
    start_cluster, note_comes, restored, workers_remember, settings
):
    cluster = start_cluster(workers=2, rtt_ms=2, set=settings)
    cluster.wait_calm()
    alone, *left_out = cluster.coordinators
    workers = [node for node in cluster.nodes if node not in cluster.coordinators]
    config, note = cluster.dir / "cluster.toml", cluster.dir / "group-0.takeover"
    whole = config.read_text()
    kept, erased = (alone.stream(completion(seed)).read() for seed in (1, 2))
    wait_until(lambda: all(node.resume(erased.stream_id).read().done for node in left_out), "every copy")

    def start_again(text, nodes, restore=False):
        for node in cluster.nodes:
            if node.expected_alive:
                node.kill()
        config.write_text(text)
        if restore:
            backup = alone.data_dir.rename(cluster.dir / "backup")
            moehub(
                "restore",
                "--accept-undone-erasures",
                "--config",
                config,
                "--name",
                alone.name,
                "--from",
                backup,
            )
        for node in nodes:
            node.restart()

    tables = re.split(r"(?=\[\[node\]\])", whole)
    smaller = "".join(one for one in tables if not re.search('name = "c[12]"', one))
    start_again(smaller, [alone, *workers], restored)
    wait_until(lambda: "other coordinators" in health(alone), "it to ask")
    moehub("declare-lost", "--accept-loss", "--config", config, alone.name)
    wait_until(alone.healthy, "it to serve")
    assert alone.request("DELETE", f"/v1/streams/{erased.stream_id}").status == 200
    newer = alone.stream(completion(4)).read()
    assert str(note) in moehub("files", "--config", config, "127.0.0.1").stdout.split()
    if note_comes != "first":
        unsent = note.rename(cluster.dir / "unsent")

    for worker in workers:
        await_witness(worker, alone)
        if not workers_remember:
            worker.kill()
            worker.wipe()
    start_again(whole, [*left_out, *workers])
    if note_comes == "late":
        for node in left_out:
            wait_until(node.healthy, f"{node} to serve")
        assert left_out[0].resume(newer.stream_id).status == 503
        config.write_text("mistake\n" + whole)
        unsent.rename(note)
        wait_until(lambda: cluster.logs(1000).count("restart this coordinator") >= 2, "them to put it off")
        assert all(node.healthy() for node in left_out)
        config.write_text(whole)
        wait_until(lambda: cluster.logs(1000).count("may have gone on without") == 2, "both to start again")
    for node in left_out:
        wait_until(node.healthy, f"{node} to serve")
    assert left_out[0].resume(erased.stream_id).status == 503
    assert "--accept-loss" in moehub("declare-lost", "--config", config, alone.name, check=False).stderr
    alone.restart()
    cluster.wait_calm()
    for node in cluster.coordinators:
        assert node.resume(erased.stream_id).status == 404
        for stream in (kept, newer):
            assert node.resume(stream.stream_id).read().chunks == stream.chunks


def test_a_lone_salvage_writes_the_note_since_damage_may_hide_a_former_group(start_cluster):
    cluster = start_cluster(workers=2, coordinators=1)
    [alone] = cluster.coordinators
    alone.kill()
    (alone.data_dir / "records/CURRENT").write_text("nonsense")
    alone.restart()
    wait_until(lambda: "damaged" in health(alone), "it to ask")
    moehub("declare-lost", "--accept-loss", "--config", cluster.dir / "cluster.toml", alone.name)
    wait_until(alone.healthy, "it to serve")
    assert (cluster.dir / "group-0.takeover").exists()


@pytest.mark.parametrize("restored", [False, True])
@pytest.mark.parametrize("names_are_lost", [False, True])
def test_a_folder_whose_whole_store_is_damaged_still_knows_its_former_group(
    start_cluster, restored, names_are_lost
):
    cluster = start_cluster(workers=2, rtt_ms=2)
    cluster.wait_calm()
    kept, *replaced = cluster.coordinators
    stream = kept.stream(completion(1)).read()

    def destroy_store():
        for file in (kept.data_dir / "records").iterdir():
            file.write_text("nonsense")
        if names_are_lost:
            (kept.data_dir / "members").write_text("nonsense")

    kept.kill()
    destroy_store()
    kept.restart()
    cluster.wait_calm()
    assert kept.resume(stream.stream_id).read().chunks == stream.chunks

    for node in cluster.nodes:
        node.kill()
    backup = shutil.copytree(kept.data_dir, cluster.dir / "backup")
    destroy_store()
    config = cluster.dir / "cluster.toml"
    for node in replaced:
        shutil.rmtree(node.data_dir)
        config.write_text(config.read_text().replace(f'name = "{node.name}"', f'name = "new{node.name}"'))
        node.argv = [f"new{word}" if word == node.name else word for word in node.argv]
    if restored:
        moehub(
            "restore", "--accept-undone-erasures", "--config", config, "--name", kept.name, "--from", backup
        )
    for node in cluster.nodes:
        node.restart()
    reason = "damage hides" if names_are_lost else "other coordinators"
    wait_until(lambda: kept.healthy() or reason in health(kept), "it to ask")
    wait_until(lambda: health(replaced[0]), "a new one to listen")
    assert replaced[0].resume(stream.stream_id).status == 503
    moehub("declare-lost", "--accept-loss", "--config", config, kept.name)
    wait_until(kept.healthy, "it to serve")
    assert (cluster.dir / "group-0.takeover").exists()
