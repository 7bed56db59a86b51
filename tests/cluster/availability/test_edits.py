"""Edits of the cluster file that running nodes accept, and nodes that miss one."""

import re

from harness import completion, moehub, wait_until


def edit(cluster, change):
    file = cluster.dir / "cluster.toml"
    draft = file.with_suffix(".draft")
    draft.write_text(change(file.read_text()))
    draft.replace(file)
    return file


def without_node(name):
    def change(text):
        return "[[node]]".join(table for table in text.split("[[node]]") if f'name = "{name}"' not in table)

    return change


def test_nodes_start_again_after_a_worker_that_was_needed_for_two_copies_is_removed(cluster):
    gone = cluster.workers[-1]
    gone.kill()
    file = edit(cluster, without_node(gone.name))
    assert "is short of" in moehub("plan", "--config", file, check=False).stderr
    for node in cluster.nodes[:-1]:
        node.restart()
    wait_until(lambda: cluster.coordinators[0].healthy() or not cluster.coordinators[0].alive())
    assert cluster.coordinators[0].stream(completion(1)).read().tokens == cluster.expected(completion(1))

    # A new cluster is still refused.
    first = cluster.coordinators[0]
    first.kill()
    first.wipe()
    assert "is short of" in moehub(*first.argv[1:], check=False).stderr


def test_an_edit_that_no_node_could_start_from_is_flagged_where_the_cut_is_open(cluster):
    edit(cluster, lambda text: re.sub(r"^spans = .*\n", "", text, flags=re.MULTILINE))
    cluster.workers[-1].kill()
    edit(cluster, without_node(cluster.workers[-1].name))

    def error():
        return cluster.coordinators[0].status()["nodes"][0]["config_error"]

    assert "no node could start from it" in wait_until(error, "the edit to be refused", timeout=30)


def test_a_spare_with_another_cut_is_refused(start_cluster):
    cluster = start_cluster(spares=1, set=["spans=4", "restore_after_s=0.5"])
    spare = cluster.workers.pop()
    edit(cluster, lambda text: text.replace("spans = 4", "spans = 2"))
    others = [node for node in cluster.nodes if node is not spare]
    for node in others:
        node.kill()
    for node in others:
        node.restart()
    cluster.wait_calm()
    cluster.workers[0].kill()

    first = cluster.coordinators[0]
    wait_until(lambda: "has layout" in cluster.logs() or spare.name in first.states(), "the spare's turn")
    assert spare.name not in first.states()
