"""The commands that edit an operator's files change only what they are asked to."""

import os
import shutil
import ssl
import stat
import subprocess
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import MOEHUB, PATIENCE, free_port, moehub


@pytest.fixture
def init(tmp_path):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    (tmp_path / "hosts.txt").write_text("127.0.0.2\n127.0.0.3\n127.0.0.4\n")

    def make(out):
        options = ("--hosts", tmp_path / "hosts.txt", "--model", tmp_path / "model", "--memory", "4GiB")
        moehub("init", *options, "--link-port", free_port(), "--port", free_port(), "--out", out)
        return out

    return make


@pytest.mark.parametrize("foreign", [("cert.pem", "key.pem"), ("key.pem",)], ids=["pair", "key"])
def test_certify_leaves_what_it_did_not_issue(init, tmp_path, foreign):
    ours, theirs = init(tmp_path / "ours"), init(tmp_path / "theirs")
    for name in foreign:
        shutil.copy(theirs / name, ours / name)
    done = moehub("certify", "--config", ours / "cluster.toml", check=False)
    assert done.returncode == 1 and "not a pair from this cluster's authority" in done.stderr
    for name in foreign:
        assert (ours / name).read_text() == (theirs / name).read_text()

    for name in ("cert.pem", "key.pem"):
        (ours / name).unlink()
    moehub("certify", "--config", ours / "cluster.toml")


@pytest.mark.parametrize("mode", [0o640, 0o644], ids=oct)
def test_an_edited_file_keeps_its_group_and_mode(init, tmp_path, mode):
    folder = init(tmp_path / "cluster")
    group = 4321 if os.geteuid() == 0 else os.getgroups()[-1]
    files = [folder / name for name in ("keys.toml", "cluster.toml", "key.pem", "cert.pem")]
    for file in files:
        os.chown(file, -1, group)
        file.chmod(mode)
    before = [file.read_text() for file in files]
    moehub("key", "revoke", "--file", folder / "keys.toml", "admin", "--offline")
    moehub("plan", "--config", folder / "cluster.toml", "--write", "--set", "stall_timeout_s=40")
    moehub("certify", "--config", folder / "cluster.toml")
    for file, text in zip(files, before, strict=True):
        assert file.read_text() != text
        assert (file.stat().st_gid, stat.S_IMODE(file.stat().st_mode)) == (group, mode), file


def test_key_set_changes_only_what_it_names(tmp_path):
    file = tmp_path / "keys.toml"

    def roles_after(*options):
        moehub("key", "set", "--file", file, "ana", "--offline", *options)
        entry = tomllib.loads(file.read_text())["keys"]["ana"]
        return {role for role in ("admin", "monitor") if entry.get(role)}

    moehub("key", "add", "--file", file, "ana", "--admin")
    assert roles_after("--max-streams", 3) == {"admin"}
    assert roles_after("--monitor") == {"admin", "monitor"}
    assert roles_after("--no-admin") == {"monitor"}
    assert roles_after("--requests-per-minute", 3) == {"monitor"}


def test_preflight_tells_of_a_coordinator_that_the_certificate_lacks(init, tmp_path):
    config = init(tmp_path / "cluster") / "cluster.toml"
    config.write_text(config.read_text().replace("127.0.0.2", "127.0.0.9"))

    def warns():
        report = moehub("preflight", "--config", config, "--name", "c0", "--wait", 1, check=False).stdout
        return "does not name 127.0.0.9" in report

    assert warns()
    moehub("certify", "--config", config)
    assert not warns()


def test_gateways_get_a_secret_that_follows_the_clusters(init, tmp_path):
    folder = init(tmp_path / "cluster")
    (folder / "secret").write_text("another secret for this cluster")
    config = ("--config", folder / "cluster.toml")
    (folder / "secret").chmod(0o644)  # which draws a warning
    listed = moehub("files", *config, "gateway-host", "--gateway").stdout.split()
    assert str(folder / "gateway-secret") in listed and all(Path(file).exists() for file in listed)
    assert (folder / "gateway-secret").read_text() == moehub("gateway", *config, "--print-secret").stdout


def test_preflight_tells_of_missing_weights(init, tmp_path):
    options = ("--config", init(tmp_path / "cluster") / "cluster.toml", "--name", "w0", "--wait", 0)
    assert "missing" not in moehub("preflight", *options, check=False).stdout
    lost = max((tmp_path / "model").glob("*.safetensors"))
    lost.unlink()
    assert f"such as {lost.name}" in moehub("preflight", *options, check=False).stdout


def test_the_first_group_waits_for_the_spares_preflight(init, tmp_path):
    config = init(tmp_path / "cluster") / "cluster.toml"
    with config.open("a") as file:
        file.write(
            f'[[node]]\nname = "s0"\nrole = "worker"\nspare = true\nlink = "127.0.0.5:{free_port()}"\n'
        )
    assert (
        "link to s0"
        in moehub("preflight", "--config", config, "--name", "c0", "--wait", 1, check=False).stdout
    )


def test_commands_at_one_moment_lose_nothing(init, tmp_path):
    folder = init(tmp_path / "cluster")
    config = folder / "cluster.toml"
    settings = ("stall_timeout_s", "keep_alive_s", "max_queued_streams", "restore_after_s")
    for value in range(31, 41):
        commands = [("plan", "--write", "--set", f"{name}={value}") for name in settings] + [("certify",)] * 4
        with ThreadPoolExecutor(len(commands)) as pool:
            list(pool.map(lambda command: moehub(*command, "--config", config), commands))
        saved = tomllib.loads(config.read_text())["settings"]
        assert {saved.get(name) for name in settings} == {value}
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(folder / "cert.pem", folder / "key.pem")


def test_a_key_that_cannot_be_printed_is_a_failure(tmp_path):
    with Path("/dev/full").open("w") as full:
        argv = [MOEHUB, "key", "add", "--file", tmp_path / "keys.toml", "ana"]
        assert subprocess.run(argv, stdout=full, timeout=PATIENCE, check=False).returncode == 1


@pytest.mark.parametrize("line", ["[workers]", "10.0.0.999", "10.0.0", "10.0.0.9:22", "fd00::1::2"])
def test_init_takes_no_other_text_for_a_host(tmp_path, line):
    moehub("synth", "--preset", "tiny", "--no-weights", "--out", tmp_path / "model")
    (tmp_path / "hosts").write_text(f"10.0.0.1\nfd00::1\n7a.example\n{line}\n")
    options = ("--hosts", "hosts", "--model", "model", "--memory", "4GiB", "--out", "out")
    refused = moehub("init", *options, cwd=tmp_path, check=False)
    assert f'"{line}" is not a host name or address' in refused.stderr


def test_preflight_names_an_authority_that_did_not_sign_the_certificate(init, tmp_path):
    ours, theirs = init(tmp_path / "ours"), init(tmp_path / "theirs")
    command = ("preflight", "--config", ours / "cluster.toml", "--name", "c0", "--wait", 0)
    assert "does not vouch" not in moehub(*command, check=False).stdout
    shutil.copy(theirs / "authority.pem", ours)
    assert "does not vouch" in moehub(*command, check=False).stdout
