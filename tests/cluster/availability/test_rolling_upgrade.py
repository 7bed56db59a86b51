"""Neighbouring releases serve together, so an upgrade and its undoing roll through a cluster under load."""

import contextlib
import json
import os
import signal
import subprocess

import next_release
import pytest
from harness import MOEHUB, PATIENCE, completion, moehub, wait_until
from stock_users import Users

LENGTH = 200
LARGE_MODELS_LENGTH = 20
REBUILDS = pytest.mark.rebuilds
ONE_SPAN = ["spans=1", "workers.max_expert_share=1/1"]  # whose runners draw the tokens
EACH_LAYOUT = pytest.mark.parametrize(("layout", "groups"), [("spans", 2), ("per-layer", 1), ("mixed", 1)])


def install(node, program):
    node.argv = [str(program), *node.argv[1:]]
    node.restart()


def retry_those_with_keys(users, answers):
    for answer in filter(lambda it: it.headers, answers):
        again = users.ask(answer.body, answer.headers)
        assert (again.id, again.tokens) == (answer.id, answer.tokens)


def roll(cluster, nodes, program, users):
    for node in nodes:
        answers = users.next_answers(6)
        moehub("drain", "--dir", cluster.dir, node.name)
        retry_those_with_keys(users, answers)
        node.kill(signal.SIGTERM)
        retry_those_with_keys(users, answers)
        install(node, program)
        moehub("wait", "--dir", cluster.dir, node.name)
        retry_those_with_keys(users, answers)


def finish_and_check(cluster, program, users, length=LENGTH):
    install(cluster.gateway, program)
    wait_until(cluster.gateway.healthy)
    retry_those_with_keys(users, users.answers)
    expected = cluster.reference([answer.body for answer in users.answers])
    assert [answer.tokens for answer in users.answers] == [answer["token_ids"] for answer in expected]
    (usage,) = json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout)["keys"].values()
    assert (usage["requests"], usage["completion_tokens"]) == (len(expected), len(expected) * length)


def versions_in(cluster):
    return {node["version"] for node in cluster.coordinators[0].status()["nodes"]}


def formats_of(cluster):
    return [node.status()["store_format"] for node in cluster.coordinators]


@pytest.fixture(scope="module")
def next_program():
    return os.environ.get("MOEHUB_NEXT") or next_release.program()


@pytest.fixture
def start_large(start_cluster, last_program, tmp_path):
    """The last release with experts so large that `mixed` and `per-layer` keep in step."""
    model = tmp_path / "model"
    moehub("synth", "--preset=scale", "--expert-bits=4", "--no-weights", "--out", model, program=last_program)
    shape = {"num_hidden_layers": 2, "num_experts": 8}
    (model / "config.json").write_text(json.dumps(json.loads((model / "config.json").read_text()) | shape))

    def start(layout):
        spans = {"mixed": ["spans=1"], "spans": ["spans=2"], "per-layer": []}[layout]
        options = {"layout": layout, "rtt_ms": 15, "set": [*spans, "workers.max_expert_share=1/1"]}
        cluster = start_cluster("--gateway", "--keys", program=last_program, model=model, **options)
        cluster.wait_calm()
        return cluster

    return start


def test_the_next_releases_changes_still_apply():
    assert next_release.STORED_MARK in next_release.changed_sources()["src/base/request.h"]


@REBUILDS
@pytest.mark.parametrize(
    ("layout", "groups", "cut"), [*((*each, []) for each in EACH_LAYOUT.args[1]), ("spans", 1, ONE_SPAN)]
)
def test_the_last_release_rolls_to_this_one_under_load(start_cluster, last_program, layout, groups, cut):
    options = {"layout": layout, "groups": groups, "set": cut}
    cluster = start_cluster("--gateway", "--keys", program=last_program, **options)
    cluster.wait_calm()
    nodes = cluster.coordinators[:2] + cluster.workers + cluster.coordinators[2:]
    wait_until(lambda: None not in versions_in(cluster), "every node to report")
    (before,) = versions_in(cluster)
    with Users(cluster, max_tokens=LENGTH) as users:
        roll(cluster, nodes[:3], MOEHUB, users)
        roll(cluster, nodes[1:3], last_program, users)
        roll(cluster, nodes[1:], MOEHUB, users)
        users.next_answers()
    wait_until(lambda: before not in versions_in(cluster), "every node to run this version")
    finish_and_check(cluster, MOEHUB, users)


@REBUILDS
@pytest.mark.parametrize("layout", ["mixed", "per-layer", "spans"])
def test_a_large_model_rolls_one_node_at_a_time_and_back(start_large, last_program, layout):
    cluster = start_large(layout)
    nodes = cluster.coordinators[:1] + cluster.workers + cluster.coordinators[1:]
    with Users(cluster, max_tokens=LARGE_MODELS_LENGTH) as users:
        roll(cluster, nodes[:3], MOEHUB, users)
        roll(cluster, nodes[1:2], last_program, users)
        roll(cluster, [nodes[1], *nodes[3:]], MOEHUB, users)
        users.next_answers()
    cluster.wait_calm()
    finish_and_check(cluster, MOEHUB, users, LARGE_MODELS_LENGTH)


@REBUILDS
@pytest.mark.parametrize("layout", ["mixed", "per-layer"])
def test_streams_outlast_a_group_in_step_whose_workers_all_drain(start_large, last_program, layout):
    cluster = start_large(layout)
    bodies = [completion(seed, max_tokens=200) for seed in range(6)]
    streams = [cluster.gateway.stream(body).read(1) for body in bodies]
    for program in (MOEHUB, last_program):
        for worker in cluster.workers:
            worker.expected_alive = False
            os.kill(worker.pid, signal.SIGTERM)
        for worker in cluster.workers:
            wait_until(lambda worker=worker: not worker.alive(), f"{worker} to end")
            install(worker, program)
        for stream in streams:
            stream.read(len(stream.indexes) + 70)
    assert [stream.read().tokens for stream in streams] == [
        answer["token_ids"] for answer in cluster.reference(bodies)
    ]


@REBUILDS
@EACH_LAYOUT
def test_a_trial_of_this_release_rolls_all_the_way_back(start_cluster, last_program, layout, groups):
    cluster = start_cluster("--gateway", "--keys", program=last_program, layout=layout, groups=groups)
    cluster.wait_calm()
    # One coordinator of each group keeps the store in the last release's format.
    nodes = cluster.coordinators[0::3] + cluster.coordinators[1::3] + cluster.workers
    with Users(cluster, max_tokens=LENGTH) as users:
        roll(cluster, nodes, MOEHUB, users)
        roll(cluster, nodes, last_program, users)
        users.next_answers()
    finish_and_check(cluster, last_program, users)


@REBUILDS
@EACH_LAYOUT
def test_an_upgrade_rolls_through_a_cluster_under_load(start_cluster, next_program, layout, groups):
    cluster = start_cluster("--gateway", "--keys", layout=layout, groups=groups)
    cluster.wait_calm()
    before = formats_of(cluster)
    last = cluster.coordinators[2::3]
    first = cluster.workers + [node for node in cluster.coordinators if node not in last]
    with Users(cluster, max_tokens=LENGTH) as users:
        roll(cluster, first, next_program, users)
        assert formats_of(cluster) == before
        roll(cluster, [first[-1], first[0]], MOEHUB, users)
        roll(cluster, [first[-1], *last, first[0]], next_program, users)
        wait_until(lambda: formats_of(cluster) == [old + 1 for old in before], "the next format")
        users.next_answers()
    finish_and_check(cluster, next_program, users)

    late = cluster.coordinators[0]
    late.kill()
    stored = [path.read_bytes() for path in (late.data_dir / "records").iterdir() if path.is_file()]
    assert any(next_release.STORED_MARK.encode() in contents for contents in stored)
    install(late, MOEHUB)
    log = cluster.folder / f"{late.name}-restarted.log"
    wait_until(lambda: f"has format version {before[0] + 1}" in log.read_text(), "the old program's refusal")
    assert not late.healthy()


@REBUILDS
def test_chaos_strikes_a_cluster_that_rolls_between_two_releases(tmp_path, last_program):
    faults = [
        "--only",
        "upgrade,kill-worker,kill-coordinator",
        "--faults",
        5,
        "--other-program",
        last_program,
    ]
    load = ["--users", 30, "--distinct", 100]
    done = moehub("chaos", "--dir", tmp_path, *faults, *load, timeout=5 * PATIENCE, check=False)
    said = done.stdout + done.stderr
    stuck = said.count("acknowledged, but it had no ending after the faults healed")
    if stuck and f" 0 failed streams, {stuck} violations" in said:
        pytest.xfail("journal/bugs/streams-stall-for-good-after-a-roll.md")
    assert done.returncode == 0 and "0 failed streams, 0 violations" in done.stdout, said
    last, this = (
        subprocess.check_output([program, "--version"], text=True).split()[-1]
        for program in (last_program, MOEHUB)
    )
    assert f"went from {this} to {last}" in done.stdout
    logs = list((tmp_path / "cluster/logs").glob("*.log"))
    assert len(logs) > 4
    for log in logs:
        assert 0 <= log.read_text().rfind(last) < log.read_text().rfind(this), f"{log.stem} was not upgraded"


@REBUILDS
def test_a_group_that_the_last_release_removed_stays_removed(start_cluster, last_program):
    cluster = start_cluster(program=last_program, groups=2)
    staying, leaving = cluster.coordinators[:3], cluster.coordinators[3].states()
    for node in cluster.coordinators:
        assert node.stream(completion(1)).read().done

    def roll_to(program, nodes):
        for node in nodes:
            install(node, program)
            cluster.wait_calm()

    roll_to(MOEHUB, staying[:2])
    roll_to(last_program, staying[:2])
    for command in ("switch --from 1 --to 0", "remove 1 --and-saved-streams --lose-streams"):
        argv = [last_program, "group", *command.split(), "--config", cluster.dir / "cluster.toml"]
        subprocess.run(argv, check=True, timeout=PATIENCE)
    for node in map(cluster.node, leaving):
        node.expected_alive = False
        with contextlib.suppress(ProcessLookupError):
            os.kill(node.pid, signal.SIGKILL)
    roll_to(MOEHUB, staying)
    wait_until(lambda: staying[0].request("DELETE", f"/v1/streams/{'0' * 31}1").status == 404, "a DELETE")
