"""Data folders that released versions wrote open whole."""

import json
import os
import re
import resource
import tarfile
import tomllib
from pathlib import Path

import pytest
from harness import Cluster, completion, moehub, wait_until
from stored_text import files_with

from saved_streams.test_damage import health

FIXTURES = Path(__file__).parents[1] / "old_stores"
CONVERTED = ["a245ac9", "86386fb", "7f1c8bc", "952662b", "59caa6e"]
TAGGED = ["1864137", "532b09e", "6c27d0a", "2c14c8c", "4f246f8", "24f9e9b"]
RELEASES = CONVERTED + TAGGED


def text_of(chunks):
    parts = [chunk.get("delta") for chunk in chunks]
    for choice in (choice for chunk in chunks for choice in chunk.get("choices", [])):
        parts += [choice.get("text"), choice.get("delta", {}).get("content"), choice.get("finish_reason")]
    return "".join(part or "" for part in parts)


def stop_and_replace_stores(cluster, fixture):
    for node in cluster.coordinators:
        node.kill()
        node.wipe()
    with tarfile.open(FIXTURES / f"{fixture}.tar.xz") as archive:
        archive.extractall(cluster.dir)


def assert_has_every_stream(cluster, nodes):
    streams = json.loads((cluster.dir / "streams.json").read_text())
    assert len(streams) == 10
    cluster.wait_calm()
    assert not any(row["disk_damaged_at"] for row in cluster.coordinators[0].status()["nodes"])
    for node in nodes:
        for stream in streams:
            resumed = node.resume(stream["id"])
            if "seed" in stream:
                assert resumed.read(30).tokens == cluster.expected(completion(stream["seed"], max_tokens=30))
                resumed.close()
            else:
                assert text_of(resumed.read().chunks) == text_of(stream["chunks"]) != ""
    return streams


@pytest.mark.parametrize("release", [*RELEASES, "86386fb-then-59caa6e", "7f1c8bc-then-59caa6e"])
def test_every_stream_is_there(start_cluster, release):
    cluster = start_cluster(rtt_ms=2)
    stop_and_replace_stores(cluster, release)
    for _ in ("upgraded", "started again"):
        for node in cluster.coordinators:
            node.restart()
        streams = assert_has_every_stream(cluster, cluster.coordinators)

    repeated = cluster.coordinators[2].stream(
        completion(10, max_tokens=8, top_k=7), headers={"Idempotency-Key": "k"}
    )
    assert repeated.stream_id == streams[0]["id"]


DIES_AT_A_WRITE = r"""
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int fdatasync(int file) {
  char link[64], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const long length = readlink(link, path, sizeof path);
  if (length > 4 && memcmp(path + length - 4, ".log", 4) == 0) kill(getpid(), SIGKILL);
  return fsync(file);
}
"""


def keep_only_the_first_store(cluster, release):
    """So that no peer can make up for what its conversion loses."""
    stop_and_replace_stores(cluster, release)
    for node in cluster.coordinators[1:]:
        node.wipe()
    return cluster.coordinators[0]


@pytest.mark.parametrize("release", CONVERTED)
def test_a_conversion_that_is_killed_at_each_write_loses_nothing(start_cluster, tmp_path, release):
    cluster = start_cluster(rtt_ms=2)
    first = keep_only_the_first_store(cluster, release)
    argv = first.argv
    first.restart_with_library(DIES_AT_A_WRITE, tmp_path / "dies.so")
    for _ in range(9):  # one more than there are kinds of key
        wait_until(lambda: not first.alive(), "its next write")
        first.expected_alive = False
        first.restart()
    wait_until(lambda: not first.alive(), "its next write")
    first.expected_alive, first.argv = False, argv
    assert cluster.logs(1000).count("converting the stream store") > 1

    for node in cluster.coordinators:
        node.restart()
    assert_has_every_stream(cluster, cluster.coordinators[1:2])


def test_a_conversion_waits_for_room_on_the_disk(start_cluster):
    cluster = start_cluster(rtt_ms=2)
    first = keep_only_the_first_store(cluster, "59caa6e")
    first.argv = ["prlimit", "--fsize=2000:", *first.argv]
    for node in cluster.coordinators:
        node.restart()
    wait_until(lambda: "too large" in health(first), "it to say what it lacks")
    resource.prlimit(first.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
    assert_has_every_stream(cluster, cluster.coordinators[1:2])


@pytest.mark.parametrize("release", RELEASES)
def test_a_backup_is_restored_whole_and_stays_as_it_was(start_cluster, release):
    cluster = start_cluster(rtt_ms=2)
    first = keep_only_the_first_store(cluster, release)
    backup = first.data_dir.rename(cluster.dir / "backup")

    def files():
        return {path: path.read_bytes() for path in (backup / "records").iterdir()}

    before = files()
    options = ("--config", cluster.dir / "cluster.toml", "--name", first.name, "--from", backup)
    moehub("restore", "--accept-undone-erasures", "--accept-unmarked-backup", *options)
    assert files() == before
    for node in cluster.coordinators:
        node.restart()
    assert_has_every_stream(cluster, cluster.coordinators[1:2])


@pytest.mark.parametrize("release", ["59caa6e", *TAGGED])
def test_what_was_erased_before_or_after_the_upgrade_leaves_the_disks(start_cluster, release):
    cluster = start_cluster("--keys", rtt_ms=2)
    stop_and_replace_stores(cluster, f"{release}-whole")
    made = json.loads((cluster.dir / "made.json").read_text())
    cluster.api_key, key = made["admin"], made["keys"]["ana"]
    earlier = [one for one in made["streams"] if one["kind"] == "erased" or one["user"] == "di"]
    later, *kept = (one for one in made["streams"] if one["user"] == "ana" and one not in earlier)
    text = [token for one in [*earlier, later] for token in one["body"]["prompt"]]
    assert files_with(cluster, later["body"]["prompt"])
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()

    node = cluster.coordinators[1]
    assert node.request("DELETE", f"/v1/streams/{later['id']}", key=key).status == 200
    wait_until(lambda: not files_with(cluster, text), "the purge")
    assert {node.resume(one["id"], key=key).status for one in [*earlier, later]} == {404}
    for one in kept:
        resumed = node.resume(one["id"], key=key).read(3 if one["kind"] == "unfinished" else None)
        resumed.close()
        assert text_of(resumed.chunks).startswith(text_of(one["chunks"]))


@pytest.mark.parametrize("release", RELEASES[1:])
def test_a_retry_of_each_saved_key_joins_its_stream(cluster, release):
    stop_and_replace_stores(cluster, f"{release}-keyed")
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    requests = json.loads((cluster.dir / "requests.json").read_text())
    assert len(requests) >= 30

    def retry(request):
        headers = {"Idempotency-Key": request["key"]}
        answer = cluster.coordinators[1].post(request["path"], request["body"], headers=headers).read()
        assert not answer.error
        return request["key"], answer.stream_id

    assert list(map(retry, requests)) == [(request["key"], request["id"]) for request in requests]


@pytest.mark.xfail(reason="the retry's claim must lapse first", raises=AssertionError, strict=True)
def test_another_body_need_not_wait_for_a_retry_of_an_earlier_releases_stream(start_cluster):
    cluster = start_cluster(set="stall_timeout_s=3")
    stop_and_replace_stores(cluster, "4f246f8-keyed")
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    request = json.loads((cluster.dir / "requests.json").read_text())[0]
    node, headers = cluster.coordinators[0], {"Idempotency-Key": request["key"]}
    node.post(request["path"], request["body"], headers=headers).read()
    assert node.post(request["path"], request["body"] | {"max_tokens": 7}, headers=headers).status in (
        200,
        409,
    )


@pytest.mark.parametrize("release", ["86386fb", "7f1c8bc"])
def test_a_retry_of_a_released_key_is_refused_after_a_change_of_model(start_cluster, tmp_path, release):
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
    cluster = start_cluster(model=tmp_path / "new", workers=2)
    stop_and_replace_stores(cluster, f"{release}-keyed")
    requests = json.loads((cluster.dir / "requests.json").read_text())

    def retry(request):
        headers = {"Idempotency-Key": request["key"]}
        return cluster.coordinators[0].post(request["path"], request["body"], headers=headers)

    for _ in ("upgraded", "started again"):
        for node in cluster.coordinators:
            node.restart()
        cluster.wait_calm()
        for answer in map(retry, requests):
            assert (answer.status, answer.json()["error"]["code"]) == (409, "wrong_model")
        if release == "7f1c8bc":
            assert retry(requests[0] | {"key": "0191aaaa-bbbb-7ccc-8ddd-000000000000"}).read().done


@pytest.mark.parametrize(
    ("release", "changed"),
    [
        ("7f1c8bc", False),
        ("7f1c8bc", True),
        ("952662b", True),
        ("59caa6e", True),
        ("1864137", True),
        ("532b09e", True),
        ("6c27d0a", True),
        ("2c14c8c", True),
        ("4f246f8", True),
        ("24f9e9b", True),
    ],
)
def test_a_key_whose_stream_a_release_erased_is_refused(start_cluster, tmp_path, release, changed):
    if changed:
        moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
    cluster = start_cluster(workers=2, **({"model": tmp_path / "new"} if changed else {}))
    stop_and_replace_stores(cluster, f"{release}-erased")
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    request = json.loads((cluster.dir / "requests.json").read_text())[0]
    headers = {"Idempotency-Key": request["key"]}
    assert cluster.coordinators[0].post(request["path"], request["body"], headers=headers).status in (
        404,
        409,
    )


def test_so_is_one_that_0_7_0_erased_if_the_model_changes_after_the_upgrade(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    stop_and_replace_stores(cluster, "7f1c8bc-erased")
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    for node in cluster.nodes:
        node.kill()
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
    file = cluster.dir / "cluster.toml"
    file.write_text(re.sub(r"(?m)^model = .*", f'model = "{tmp_path / "new"}"', file.read_text()))
    for node in cluster.nodes:
        node.restart()
    cluster.wait_calm()
    request = json.loads((cluster.dir / "requests.json").read_text())[0]
    headers = {"Idempotency-Key": request["key"]}
    assert cluster.coordinators[0].post(request["path"], request["body"], headers=headers).status == 409


def test_a_medium_folder_with_one_busy_copy_gets_even_threads_and_keeps_its_streams(tmp_path):
    with tarfile.open(FIXTURES / "86386fb-medium.tar.xz") as archive:
        archive.extractall(tmp_path)
    file = tmp_path / "up/cluster.toml"
    assert tomllib.loads(file.read_text())["settings"]["one_busy_copy"] == 1
    moehub("plan", "--config", file)
    streams = json.loads((tmp_path / "up/streams.json").read_text())

    with Cluster(tmp_path, preset=None, workers=None, layout=None) as cluster:
        config = tomllib.loads(file.read_text())
        assert "one_busy_copy" not in config["settings"]
        threads = [node.get("threads", 1) for node in config["node"] if node["role"] == "worker"]
        assert sum(threads) <= max(len(threads), len(os.sched_getaffinity(0)))
        node = cluster.coordinators[1]
        assert node.resume(streams["finished"]).read().tokens == cluster.expected(completion(1, max_tokens=8))
        parked = node.resume(streams["parked"]).read(60)
        parked.close()
        assert parked.tokens == cluster.expected(completion(2, max_tokens=60))


@pytest.mark.parametrize("release", TAGGED)
def test_the_ledger_of_a_release_keeps_its_usage_and_revocations(start_cluster, release):
    cluster = start_cluster("--keys", rtt_ms=2)
    stop_and_replace_stores(cluster, f"{release}-whole")
    made = json.loads((cluster.dir / "made.json").read_text())
    cluster.api_key = made["admin"]
    for node in cluster.coordinators:
        node.restart()
    cluster.wait_calm()
    for node in cluster.coordinators:
        usage = node.get("/usage").json()["keys"]
        for user, counts in made["usage"]["keys"].items():
            assert counts.items() <= usage[user].items(), usage
        statuses = [node.get("/v1/models", key=made["keys"][user]).status for user in ("ana", "cy", "di")]
        assert statuses == [200, 401, 401]
