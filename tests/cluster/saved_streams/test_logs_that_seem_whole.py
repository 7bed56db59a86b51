"""A restore is refused if its logs lack an erasure, whatever else they have."""

import re
import shutil
import signal

from availability.test_edits import edit, without_node
from harness import completion, moehub, wait_until


class Group:
    """Group 0, from a backup of c0 that has two streams."""

    def __init__(self, cluster):
        self.cluster, self.nodes = cluster, cluster.coordinators[:3]
        self.streams = [self.nodes[0].stream(completion(seed)).read().stream_id for seed in range(2)]
        wait_until((self.nodes[0].data_dir / "cluster-marks").exists, "the cluster's mark")
        self.restart()
        self.nodes[0].restart()
        cluster.wait_calm()
        self.nodes[0].kill(signal.SIGINT)
        self.backup = shutil.copytree(self.nodes[0].data_dir, cluster.folder / "backup")
        self.nodes[0].restart()
        cluster.wait_calm()

    def restart(self):
        running = [node for node in self.cluster.nodes if node.expected_alive]
        for node in running:
            node.kill()
        for node in running:
            node.restart()
        self.cluster.wait_calm()

    def logs(self):
        return [(self.cluster.folder / f"{node.name}-restarted.log").read_text() for node in self.nodes]

    def erase(self, index):
        stream = self.streams[index]
        assert self.nodes[0].request("DELETE", f"/v1/streams/{stream}").status == 200
        wait_until(lambda: all(f"erased stream={stream}" in log for log in self.logs()), "its lines")

    def since(self, earlier):
        return "".join(log.removeprefix(start) for log, start in zip(self.logs(), earlier, strict=True))

    def restore(self, logs, *more):
        for node in self.nodes:
            if node.expected_alive:
                node.kill()
        for node in self.nodes:
            node.wipe()
        options = ["--config", self.cluster.dir / "cluster.toml", "--name", "c0", "--from", self.backup]
        return moehub("restore", *options, "--logs", *more, input=logs, check=False)


def test_lines_under_a_later_secret_are_not_left_out_unasked(cluster):
    group, secret = Group(cluster), cluster.dir / "secret"
    first = secret.read_text()
    secret.write_text("b" * 32)
    group.restart()
    group.erase(0)
    secret.write_text(first)
    logs = "".join(group.logs())
    hint = re.search(r"later secret.* --former-mark (\w{8})", group.restore(logs).stderr)
    assert hint and group.restore(logs, "--former-mark", hint[1]).returncode == 0
    for node in cluster.nodes:
        node.restart()
    cluster.wait_calm()
    assert group.nodes[0].resume(group.streams[0]).status == 404


def test_a_removed_groups_logs_do_not_stand_in_for_rotated_ones(start_cluster):
    cluster = start_cluster(groups=2, set="key_groups=1")
    for name in cluster.coordinators[3].states():
        cluster.node(name).kill()
        edit(cluster, without_node(name))
    moehub("group", "forget", 1, "--config", cluster.dir / "cluster.toml")
    group = Group(cluster)
    group.erase(0)
    others = "".join((cluster.dir / f"logs/{node.name}.log").read_text() for node in cluster.coordinators[3:])
    assert "must go back to the backup" in group.restore(others).stderr


def test_a_gap_that_ends_at_a_restart_is_noticed(cluster):
    group = Group(cluster)
    before_gap = "".join(group.logs())
    group.erase(0)
    with_gap = group.logs()
    group.restart()
    group.erase(1)
    assert "without a gap" in group.restore(before_gap + group.since(with_gap)).stderr
    assert group.restore("".join(group.logs())).returncode == 0


def test_a_backup_whose_time_is_damaged_is_restored_only_on_the_operators_word(cluster):
    group = Group(cluster)
    note, logs = group.backup / "cluster-marks", "".join(group.logs())
    note.write_text("9" + note.read_text()[1:])
    hint = re.search(r"is damaged.* (--former-mark) (\w{8})", group.restore(logs).stderr)
    assert hint and "--accept-undone-erasures" in group.restore(logs, *hint.groups()).stderr
    assert group.restore(logs, *hint.groups(), "--accept-undone-erasures").returncode == 0


def test_a_group_that_has_shrunk_needs_the_logs_of_the_backups_group(cluster):
    group = Group(cluster)
    for node in cluster.nodes:
        node.kill()
    for name in ("c1", "c2"):
        edit(cluster, without_node(name))
    assert "2 of the backup's coordinators' logs" in group.restore(group.logs()[0]).stderr
    assert group.restore("".join(group.logs())).returncode == 0
