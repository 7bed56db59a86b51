"""What the status tells an operator who has changed something, or got something wrong."""

import ctypes
import errno
import re
import struct

import pytest
from harness import completion, moehub, wait_until


def entry_of(cluster, name):
    return next(node for node in cluster.serving()[-1].status()["nodes"] if node["name"] == name)


def edit_cluster_file(cluster, old, new):
    file = cluster.dir / "cluster.toml"
    assert old in file.read_text()
    edited = file.with_suffix(".new")
    edited.write_text(file.read_text().replace(old, new, 1))
    edited.replace(file)


def test_every_node_shows_its_version_and_model(shared_cluster):
    shared_cluster.wait_calm()
    node = shared_cluster.coordinators[0]
    version = moehub("--version").stdout.split()[1]
    status = node.status()
    fingerprint = status["model_fingerprint"]
    assert f"({fingerprint})" in shared_cluster.logs(lines=100)
    assert {(entry["version"], entry["model_fingerprint"]) for entry in status["nodes"]} == {
        (version, fingerprint)
    }
    assert status["pending_changes"] == []
    info = rf'moehub_node_info{{.*model_fingerprint="{fingerprint}".*version="{version}"}} 1'
    assert len(re.findall(info, node.get("/metrics").text())) == len(shared_cluster.nodes)
    text = moehub("status", "--dir", shared_cluster.dir).stdout
    assert fingerprint in text
    assert text.count(version) == len(shared_cluster.nodes)


def test_an_edit_is_shown_until_it_is_in_force(start_cluster):
    cluster = start_cluster(coordinators=1, workers=2)
    node = cluster.coordinators[0]
    edit_cluster_file(cluster, "[settings]\n", "[settings]\nretention_s = 77\nrestore_after_s = 8.5\n")
    awaited = ["retention_s awaits a restart of c0 w0 w1"]
    wait_until(lambda: node.status()["pending_changes"] == awaited, "every node to read the file")
    assert {"retention_s": 3600, "restore_after_s": 8.5}.items() <= node.status()["settings"].items()
    assert awaited[0] in moehub("status", "--dir", cluster.dir).stdout
    assert re.search(
        r'moehub_node_awaits_restart{.*"w1".*setting="retention_s"} 1', node.get("/metrics").text()
    )

    for restarted in cluster.nodes:
        restarted.restart()
    cluster.wait_calm()
    assert node.status()["pending_changes"] == []
    assert node.status()["settings"]["retention_s"] == 77

    edit_cluster_file(cluster, "retention_s", "retension_s")
    wait_until(lambda: "retension_s" in (entry_of(cluster, "w0")["config_error"] or ""), "the mistake")
    edit_cluster_file(cluster, "retension_s", "retention_s")
    wait_until(lambda: node.status()["pending_changes"] == [], "the mended file to be read")


@pytest.mark.parametrize(("key", "reason"), [("model", "model fingerprint"), ("secret_file", "secret")])
def test_a_refused_worker_is_shown_with_the_reason(cluster, tmp_path, key, reason):
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "model")
    (tmp_path / "secret_file").write_text("the secret of some other cluster")
    file = cluster.dir / "cluster.toml"
    other = cluster.dir / "other.toml"
    other.write_text(re.sub(rf"^{key} = .*", f'{key} = "{tmp_path / key}"', file.read_text(), flags=re.M))
    worker = cluster.workers[0]
    right = worker.argv
    worker.argv = [str(other) if word == str(file) else word for word in right]
    worker.restart()

    wait_until(lambda: reason in (entry_of(cluster, "w0")["refused"] or ""), "the reason")
    assert entry_of(cluster, "w0")["state"] == "down"
    assert re.search(rf'moehub_node_refused{{.*"w0".*{reason}', cluster.serving()[-1].get("/metrics").text())
    shown = rf"w0 .* down .*refused: .*{reason}"
    wait_until(lambda: re.search(shown, moehub("status", "--dir", cluster.dir).stdout), "the table's row")

    worker.kill()
    wait_until(lambda: entry_of(cluster, "w0")["refused"] is None, "it to be merely absent")
    worker.argv = right
    worker.restart()
    cluster.wait_calm()


def test_a_tokens_time_covers_only_the_last_seconds(shared_cluster):
    node = shared_cluster.coordinators[0]
    assert node.stream(completion(1, max_tokens=200)).read().done
    time = wait_until(lambda: node.status()["token_time"], "a token's time")
    parts = [time["wire_us"], time["sample_us"], time["paced_us"]]
    parts += [span["queue_us"] + span["compute_us"] for span in time["spans"]]
    assert sum(parts) == pytest.approx(time["gap_us"], abs=2 * len(parts))
    wait_until(lambda: node.status()["token_time"] is None, "the idle cluster to show none")


def act_as_linux_5_10():
    """Gives this process a seccomp filter under which epoll_pwait2 does not exist."""
    load_number, jump_if_equal, answer, fail_with, allow = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000
    epoll_pwait2, set_no_new_privs, set_seccomp, filter_mode = 441, 38, 22, 2
    steps = [
        (load_number, 0, 0, 0),
        (jump_if_equal, 0, 1, epoll_pwait2),
        (answer, 0, 0, fail_with | errno.ENOSYS),
        (answer, 0, 0, allow),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    libc = ctypes.CDLL(None)
    assert libc.prctl(set_no_new_privs, 1, 0, 0, 0) == 0
    assert libc.prctl(set_seccomp, filter_mode, struct.pack("HP", len(steps), ctypes.addressof(code))) == 0


def test_an_old_kernel_is_named_at_the_start_and_by_preflight(tmp_path):
    folder = ["--dir", tmp_path / "up", "--preset", "tiny", "--workers", 2, "--port", 0]
    node = ["--config", tmp_path / "up/cluster.toml", "--name", "w0"]
    for command in (["up", *folder], ["node", *node], ["preflight", *node, "--wait", 0]):
        done = moehub(*command, check=False, preexec_fn=act_as_linux_5_10)
        assert done.returncode == 1
        assert "needs Linux 5.11 or later" in done.stdout + done.stderr
