"""Deleting one stream, or all of one key's."""

import shutil
import tomllib

import openai
import pytest
from harness import completion, moehub, wait_until
from stored_text import files_with


def add_key(cluster, name):
    file = cluster.dir / tomllib.loads((cluster.dir / "cluster.toml").read_text())["keys_file"]
    return moehub("key", "add", "--file", file, name).stdout.strip()


def test_a_user_deletes_finished_and_running_streams_and_their_text_leaves_the_disks(start_cluster):
    cluster = start_cluster("--keys", rtt_ms=2)
    first, second, third = cluster.coordinators
    bodies = [completion(1, prompt_tokens=200), completion(2, prompt_tokens=200, max_tokens=30_000)]
    finished, running = first.stream(bodies[0]).read(), first.stream(bodies[1]).read(30)
    kept = first.stream(completion(3)).read()
    text = bodies[0]["prompt"] + finished.tokens + bodies[1]["prompt"] + running.tokens
    assert files_with(cluster, text)

    stranger = add_key(cluster, "stranger")
    assert second.request("DELETE", f"/v1/streams/{finished.stream_id}", key=stranger).status == 404
    assert second.request("DELETE", f"/v1/streams/{'0' * 32}").status == 404
    for stream in (finished, running, finished):
        deleted = second.request("DELETE", f"/v1/streams/{stream.stream_id}").json()
        assert deleted == {"id": stream.stream_id, "object": "stream", "deleted": True}
        assert {node.resume(stream.stream_id).status for node in cluster.coordinators} == {404}
    assert running.read().error["resumable"] is False
    wait_until(lambda: third.status()["running_streams"] == 0, "the computing to stop")

    client = openai.OpenAI(base_url=f"{first.url}/v1", api_key=cluster.api_key, max_retries=0)
    response = client.responses.create(model=cluster.model_id, input="Hi", max_output_tokens=3)
    client.responses.delete(response.id)
    with pytest.raises(openai.NotFoundError):
        client.responses.retrieve(response.id)

    wait_until(lambda: not files_with(cluster, text), "the purge")
    assert third.resume(kept.stream_id).read().tokens == kept.tokens


def test_it_stays_deleted_through_an_absence_a_wipe_and_a_restored_disk(cluster, tmp_path):
    first, wiped, absent = cluster.coordinators
    cluster.wait_calm()
    stream = absent.stream(completion(1)).read()
    absent.kill()
    shutil.copytree(absent.data_dir, tmp_path / "backup")
    assert first.request("DELETE", f"/v1/streams/{stream.stream_id}").status == 200

    first.kill()
    wiped.kill()
    wiped.wipe()
    for node in (wiped, absent):
        node.restart()
    cluster.wait_healthy()
    assert absent.resume(stream.stream_id).status == 503
    first.restart()
    cluster.wait_calm()

    absent.kill()
    shutil.rmtree(absent.data_dir)
    shutil.copytree(tmp_path / "backup", absent.data_dir)
    absent.restart()
    cluster.wait_calm()
    assert {node.resume(stream.stream_id).status for node in cluster.coordinators} == {404}


def test_erasing_a_key_reaches_the_groups_that_are_up(start_cluster):
    cluster = start_cluster(groups=2, workers=2, coordinators=1)
    first, second = cluster.coordinators
    # A key fixes the group, whatever the loads.
    answers = (
        first.stream(completion(1, max_tokens=5), headers={"Idempotency-Key": str(key)}) for key in range(99)
    )
    stream_id = next(answer.stream_id for answer in answers if answer.read().stream_id.startswith("0000"))
    second.kill()
    done = moehub("erase", "--dir", cluster.dir, "(keyless)", check=False)
    assert done.returncode != 0 and "group 1" in done.stderr
    assert first.resume(stream_id).status == 404


def test_an_admin_erases_all_of_one_key_in_every_group(start_cluster):
    cluster = start_cluster("--keys", groups=2, workers=2)
    leaving, staying = add_key(cluster, "leaving"), add_key(cluster, "staying")
    nodes = cluster.coordinators
    ids = {
        key: [node.stream(completion(1), key=key).read().stream_id for node in nodes]
        for key in (leaving, staying)
    }
    assert len({stream_id[:4] for stream_id in ids[leaving]}) == 2
    assert nodes[0].post("/admin/keys/leaving/erase", key=staying).status == 403

    assert "check that this is" in moehub("erase", "--dir", cluster.dir, "leavng").stdout
    assert f"({len(nodes)} in all)" in moehub("erase", "--dir", cluster.dir, "leaving").stdout
    for key, status in ((leaving, 404), (staying, 200)):
        assert {nodes[-1].resume(stream_id, key=key).status for stream_id in ids[key]} == {status}
    for stream_id in ids[staying]:
        assert nodes[0].request("DELETE", f"/v1/streams/{stream_id}", key=staying).status == 200
