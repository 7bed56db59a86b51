"""The manual's restore when a host is dead, or the logs are not as a node writes them by default."""

import shutil

import pytest
from harness import PATIENCE, completion, moehub, wait_until
from procedures import commands_of, follow

BACK_UP, RESTORE = commands_of("backup.md")
ACCEPTED = ("--accept-undone-erasures", "--accept-undone-revocations")
DEAD_HOST = (
    'eval "up_$(declare -f ssh)"\nssh() { case " $* " in *" dead "*) return 255;; esac; up_ssh "$@"; }\n'
)


def run(cluster, commands, folder, coordinators="c0@here c1@here c2@here", succeeds=True):
    variables = {"NODE": "c1", "HOST": "here", "DATA": str(cluster.dir), "COORDINATORS": coordinators}
    variables["RESTORE_OPTIONS"] = " ".join(ACCEPTED)
    follow(cluster, commands, folder, succeeds, MOEHUB_CONFIG=str(cluster.dir / "cluster.toml"), **variables)


def lose_disks(cluster):
    for node in cluster.serving():
        node.kill()
    for node in cluster.coordinators:
        shutil.rmtree(node.data_dir)


def test_quiet_logs_with_prefixes_keep_an_erasure(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, env={"SPDLOG_LEVEL": "warn"})
    cluster.wait_calm()
    node = cluster.coordinators[0]
    kept, erased = (node.stream(completion(seed)).read() for seed in (1, 2))
    run(cluster, BACK_UP, tmp_path)
    cluster.wait_calm()
    wait_until(lambda: node.request("DELETE", f"/v1/streams/{erased.stream_id}").status == 200, "the erasure")
    wait_until(lambda: "erased stream=" in (cluster.dir / "logs/c0.log").read_text(), "the log")
    lose_disks(cluster)
    collected = (
        r"""journalctl() { cat "$LOGS"/up/logs/c?.log | sed 's/^/Jan 02 host moehub[7]: /; s/$/\r/'; }"""
    )
    run(cluster, f"{collected}\n{RESTORE}", tmp_path)
    cluster.wait_calm()
    assert node.resume(kept.stream_id).read().chunks == kept.chunks
    assert node.resume(erased.stream_id).status == 404


def test_a_dead_host_stops_no_coordinator_and_can_be_left_out(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    cluster.wait_calm()
    node = cluster.coordinators[0]
    kept = node.stream(completion(1)).read()
    run(cluster, BACK_UP, tmp_path)
    cluster.wait_calm()
    cluster.node("c2").kill()
    run(cluster, DEAD_HOST + RESTORE, tmp_path, "c0@here c1@here c2@dead", succeeds=False)
    assert [one.name for one in cluster.serving()] == ["c0", "c1"]

    lose_disks(cluster)
    without_waiting = "".join(line for line in RESTORE.splitlines(keepends=True) if "moehub wait" not in line)
    run(cluster, DEAD_HOST + without_waiting, tmp_path, "c0@here c1@here")
    give_up = ("declare-lost", "--accept-loss", "c2", "--dir", cluster.dir)
    wait_until(lambda: moehub(*give_up, check=False).returncode == 0, "the declaration")
    for name in ("c0", "c1"):
        moehub("wait", name, "--dir", cluster.dir, "--wait", int(PATIENCE))
    cluster.wait_healthy()
    assert node.resume(kept.stream_id).read().chunks == kept.chunks


@pytest.mark.parametrize("witness", ["logs", "first host"])
def test_what_was_taken_from_keys_stays_taken(start_cluster, tmp_path, monkeypatch, witness):
    cluster = start_cluster("--keys", workers=2)
    monkeypatch.setenv("MOEHUB_API_KEY", cluster.api_key)
    cluster.wait_calm()
    file = cluster.dir / "keys.toml"
    revoked, demoted = (moehub("key", "add", "--file", file, name, "--admin").stdout.strip() for name in "ab")
    run(cluster, BACK_UP, tmp_path)
    cluster.wait_calm()
    as_backed_up = file.read_text()
    moehub("key", "revoke", "--file", file, "a")
    moehub("key", "set", "--file", file, "b", "--no-admin")
    lose_disks(cluster)
    shutil.copy(file, tmp_path / "keys.toml")
    file.write_text(as_backed_up)
    run(cluster, "push() { echo NOT UPDATED: here; }\n" + RESTORE, tmp_path, succeeds=False)
    without_logs = f'journalctl() {{ return 1; }}\npush() {{ cp keys.toml "{file}"; }}\n'
    run(cluster, RESTORE if witness == "logs" else without_logs + RESTORE, tmp_path)
    cluster.wait_calm()
    for node in cluster.coordinators:
        assert node.get("/v1/models", key=revoked).status == 401
        assert node.post("/admin/keys/a/erase", key=demoted).status == 403
