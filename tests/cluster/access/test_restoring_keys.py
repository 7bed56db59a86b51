"""A key is revoked after the backup, and then every disk is lost."""

import shutil

import pytest
from harness import moehub, wait_until
from saved_streams.test_backup import NO_LOGS, RESTORE, WITH_STREAMS, Operator

from access.test_revocations import add_key, first_status_at, unpushed_copy

WITH_KEYS = "--accept-undone-revocations"


@pytest.fixture
def lone(start_cluster, tmp_path, monkeypatch):
    """Its backup holds no stream. Only `latest_keys` and the log know that the key `revoked` is revoked."""
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    monkeypatch.setenv("MOEHUB_API_KEY", cluster.api_key)
    lone = Operator(cluster, tmp_path, "c0")
    lone.revoked = add_key(cluster.dir / "keys.toml", "ana")
    lone.back_up()
    lone.latest_keys = unpushed_copy(cluster)
    moehub("key", "revoke", "--file", lone.latest_keys, "ana")
    wait_until(lambda: "ledger row=" in cluster.logs(1000), "the log")
    lone.lose_disks("c0")
    return lone


def test_no_restore_undoes_a_revocation_unasked(lone, tmp_path):
    shutil.unpack_archive(lone.archive, tmp_path / "backup", filter="data")
    which = ("--config", lone.cluster.dir / "cluster.toml", "--name", "c0", "--from", tmp_path / "backup")
    assert "is whole" in moehub("restore", "--check", *which).stdout
    for streams in ((), ("--without-streams",), (WITH_STREAMS,)):
        for more in ((), ("--logs",), ("--dry-run",)):
            refused = moehub("restore", *which, *streams, *more, input="", check=False)
            assert refused.returncode == 1 and WITH_KEYS in refused.stderr
            assert not lone.node.data_dir.exists()


def test_a_refused_restore_overwrites_no_keys_file(lone):
    lone.follow(f"push() {{ touch pushed; }}\n{NO_LOGS}{RESTORE}", succeeds=False)
    assert not (lone.folder / "pushed").exists()


@pytest.mark.parametrize("witness", ["file", "log"])
def test_the_latest_keys_file_or_a_log_keeps_a_revocation(lone, witness):
    push = f"push() {{ cp {lone.latest_keys} {lone.cluster.dir}; }}\n{NO_LOGS}" if witness == "file" else ""
    lone.follow(f"RESTORE_OPTIONS={WITH_KEYS}\n{push}{RESTORE}", succeeds=True)
    assert [first_status_at(lone.node, key) for key in (lone.revoked, lone.cluster.api_key)] == [401, 200]
