"""`moehub up` on a folder that has been copied or moved, or is given other options."""

import shutil

import pytest
from harness import MOEHUB, Cluster, completion, moehub, wait_until

SMALL = {"coordinators": 1, "workers": 2}


def stopped_cluster(folder, *arguments, **options):
    """Returns a stream that it holds."""
    folder.mkdir()
    with Cluster(folder, *arguments, **SMALL, **options) as cluster:
        return cluster.coordinators[0].stream(completion(1)).read()


def tokens_in(folder, stream):
    with Cluster(folder, layout=None, **SMALL) as cluster:
        return cluster.coordinators[0].resume(stream.stream_id).read().tokens


@pytest.mark.parametrize("made_by_0_7_0", [False, True])
def test_a_copy_runs_on_its_own_data_and_keys(tmp_path, made_by_0_7_0):
    stream = stopped_cluster(tmp_path / "original", "--keys")
    if made_by_0_7_0:
        (tmp_path / "original/up/location").unlink(missing_ok=True)
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with Cluster(tmp_path / "copy", **SMALL) as copy:
        node = copy.coordinators[0]
        assert node.request("DELETE", f"/v1/streams/{stream.stream_id}").status == 200
        moehub("key", "revoke", "--file", copy.dir / "keys.toml", "local-admin")
        assert node.get("/v1/models").status == 401
    assert tokens_in(tmp_path / "original", stream) == stream.tokens


def test_a_moved_folder_comes_back_with_its_streams(tmp_path):
    stream = stopped_cluster(tmp_path / "before")
    assert tokens_in((tmp_path / "before").rename(tmp_path / "after"), stream) == stream.tokens


def test_a_copy_that_would_share_data_is_refused(tmp_path):
    stopped_cluster(tmp_path / "original", set=f"c0.data_dir={tmp_path / 'elsewhere'}")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    done = moehub("up", "--dir", tmp_path / "copy/up", "--port", 0, check=False, timeout=30)
    assert done.returncode == 1 and "is a copy of" in done.stderr


def test_another_model_is_refused_as_a_setting_too(tmp_path):
    stream = stopped_cluster(tmp_path / "cluster")
    moehub("synth", "--preset", "tiny", "--seed", 9, "--out", tmp_path / "other")
    options = ("--dir", tmp_path / "cluster/up", "--port", 0, "--set", f"model={tmp_path / 'other'}")
    done = moehub("up", *options, check=False, timeout=30)
    assert done.returncode == 1 and "holds a cluster with --model" in done.stderr
    assert tokens_in(tmp_path / "cluster", stream) == stream.tokens


def test_streams_from_before_the_keys_go_to_the_admin(tmp_path):
    stream = stopped_cluster(tmp_path / "cluster")
    with Cluster(tmp_path / "cluster", "--keys", **SMALL) as cluster:
        node = cluster.coordinators[0]
        other = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ana").stdout.strip()
        assert node.resume(stream.stream_id, key=other).status == 404
        assert node.resume(stream.stream_id).read().tokens == stream.tokens
        assert "(1 in all)" in moehub("erase", "(keyless)", "--dir", cluster.dir).stdout


def test_a_lost_admin_key_is_replaced(tmp_path):
    stream = stopped_cluster(tmp_path / "cluster", "--keys", set="keys_file=users.toml")
    (tmp_path / "cluster/up/api-key").unlink()
    with Cluster(tmp_path / "cluster", "--keys", **SMALL) as cluster:
        assert cluster.coordinators[0].resume(stream.stream_id).read().tokens == stream.tokens


def test_a_saved_folder_with_too_little_room_still_starts(tmp_path):
    stream = stopped_cluster(tmp_path / "cluster")
    config = tmp_path / "cluster/up/cluster.toml"
    text = (
        config.read_text()
        .replace('"spans"', '"per-layer"\nshards_per_layer = 2')
        .replace("\nspans =", "\n# spans =")
    )
    config.write_text(text.replace('name = "c0"', 'name = "c0"\nmemory = "1MiB"'))
    assert "is short of" in moehub("plan", "--config", config, check=False).stderr
    assert tokens_in(tmp_path / "cluster", stream) == stream.tokens


def test_a_damaged_lone_coordinator_waits_for_the_operator(tmp_path):
    stopped_cluster(tmp_path / "cluster")
    cluster = Cluster(tmp_path / "cluster")
    for manifest in cluster.dir.glob("c0/records/MANIFEST*"):
        manifest.write_bytes(b"x" * 40 + manifest.read_bytes()[40:])
    up = cluster.spawn([MOEHUB, "up", "--dir", cluster.dir], "up")
    try:
        wait_until(lambda: "c0 must repair its disk" in cluster.logs() or up.poll(), "up to say so")
        assert "NOT SERVING" in moehub("status", "--config", cluster.dir / "cluster.toml").stdout
        assert up.poll() is None
    finally:
        cluster.stop()


def test_an_option_with_which_it_cannot_start_is_not_saved(tmp_path):
    stream = stopped_cluster(tmp_path / "cluster")
    options = ("--set", "tls_certificate=missing.pem", "--set", "tls_key=missing.pem")
    assert moehub("up", "--dir", tmp_path / "cluster/up", *options, check=False).returncode == 1
    assert tokens_in(tmp_path / "cluster", stream) == stream.tokens


def test_a_copys_nodes_cannot_join_the_original(tmp_path):
    stopped_cluster(tmp_path / "original")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with Cluster(tmp_path / "copy", **SMALL) as copy:
        # Its file now has the copy's ports, as it would if they had been free.
        config = tmp_path / "original/up/cluster.toml"
        config.write_text((copy.dir / "cluster.toml").read_text().replace(str(copy.dir), str(config.parent)))
        copy.node("w0").kill()
        copy.spawn([MOEHUB, "node", "--config", config, "--name", "w0"], "originals")
        wait_until(lambda: "different cluster secret" in copy.logs(), "the refusal")
        assert copy.coordinators[0].states()["w0"] == "down"


def test_a_copy_that_0_7_0_may_have_run_on_its_originals_data_is_refused(tmp_path):
    first = stopped_cluster(tmp_path / "original")
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    note = tmp_path / "copy/up/location"
    note.unlink()
    with Cluster(tmp_path / "original", **SMALL) as original:
        original.coordinators[0].stream(completion(2)).read()
    done = moehub("up", "--dir", tmp_path / "copy/up", check=False, timeout=30)
    assert done.returncode == 1 and f"touch {note}" in done.stderr
    note.touch()
    assert tokens_in(tmp_path / "copy", first) == first.tokens
