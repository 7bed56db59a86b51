"""What `moehub group` must not lose or confuse: waiting requests, saved streams, usage and names."""

import json
import shutil

import pytest
from harness import MOEHUB, completion, moehub, wait_until
from stock_users import Users

from availability.test_changing_the_model import follow_the_procedure
from availability.test_changing_while_serving import (
    ADD,
    REMOVE_COORDINATORS,
    REMOVE_WORKERS,
    SWITCH,
    Operator,
    fingerprint_at,
    references,
    usage_total,
)

SHORT_LIVES = ["deadline_s=20", "retention_s=2", "max_clock_skew_s=2"]


def synth(folder, seed, preset="tiny"):
    moehub("synth", "--preset", preset, "--seed", seed, "--no-weights", "--out", folder)
    return folder


def run(cluster, *arguments, config=None, **options):
    config = config or cluster.dir / "cluster.toml"
    return moehub(*arguments, "--config", config, "--api-key", cluster.api_key, **options)


def requests_counted(cluster):
    def read():
        done = run(cluster, "usage", "--json", check=False)
        return done.returncode == 0 and json.loads(done.stdout)

    return wait_until(read, "every group's usage")["total"]["requests"]


def wait_for_answers_of(cluster, node, models):
    """`models` has the folder for each name, and for None."""
    for name, model in models.items():
        body = completion(1, max_tokens=8)
        expected = cluster.expected(body, model)
        body |= {"model": name} if name else {}
        wait_until(lambda b=body, e=expected: node.stream(b).read().tokens == e, f"{name} to lead to {model}")


@pytest.fixture
def namesakes(start_cluster, tmp_path):
    """Groups 0 and 1, of one coordinator each. Both models are called tiny, and the second also tuned."""
    base, tuned = synth(tmp_path / "base", 1), synth(tmp_path / "tuned", 2)
    cluster = start_cluster("--keys", model=[base, tuned], coordinators=1)
    cluster.wait_calm()
    return cluster, base, tuned


# Each removal waits some 50 s for the erasures that keep its idempotency keys from running again.
@pytest.mark.longest
def test_three_changes_with_a_full_line_and_a_kill_in_each_step(start_cluster, tmp_path):
    cluster = start_cluster("--gateway", "--keys", rtt_ms=2, set=SHORT_LIVES)
    operator = Operator(cluster, tmp_path, cluster.model, "--set layout=spans")
    ana = moehub("key", "add", "--file", cluster.dir / "keys.toml", "ana", "--max-streams", 1).stdout.strip()
    wait_until(lambda: cluster.gateway.get("/v1/models", key=ana).status == 200, "the key to work")
    models, asked_for = [cluster.model], []

    def step(block, victim):
        cluster.node(victim).restart()
        operator.run(block + block)
        if cluster.node(victim).expected_alive:
            operator.run(f"moehub wait {victim}")

    with Users(cluster, count=16, max_tokens=12, key=ana) as users:
        for old, new in enumerate((1, 2, 3)):
            models.append(synth(tmp_path / f"model{new}", 90 + new))
            operator.start_new_group(models[new])
            step(ADD, f"w{5 * new - 1}")
            before = fingerprint_at(cluster.gateway, "tiny")
            step(SWITCH.replace("0 --to 1", f"{old} --to {new}"), f"c{3 * old}")
            wait_until(lambda before=before: fingerprint_at(cluster.gateway, "tiny") != before, "the switch")
            step(REMOVE_WORKERS.replace("remove 0", f"remove {old}"), f"c{3 * new}")
            step(REMOVE_COORDINATORS.replace("remove 0", f"remove {old}"), f"c{3 * old + 1}")
            asked_for.append(users.next_answers())

    for model, answers in zip(models[1:], asked_for, strict=True):
        assert [answer.tokens for answer in answers] == references(cluster, answers, model)
    every = [references(cluster, users.answers, model) for model in models]
    for answer, *either in zip(users.answers, *every, strict=True):
        assert answer.tokens in either
    assert usage_total(cluster, operator) == (len(users.answers), 12 * len(users.answers))


def test_a_group_counts_nothing_after_its_hand_over_until_it_begins_anew(namesakes):
    cluster, _, tuned = namesakes
    node, file = cluster.node("c0"), cluster.dir / "cluster.toml"
    body, saved = completion(1, max_tokens=8), []

    # Either group may save it, and one that holds no stream may begin anew at once.
    def is_saved_by_group_1():
        saved.append(node.stream(body | {"model": "tuned"}).read())
        assert saved[-1].tokens == cluster.expected(body, tuned)
        return saved[-1].stream_id.startswith("0001")

    wait_until(is_saved_by_group_1, "a stream in group 1")
    moehub("plan", "--config", file, "--set", "group1.standby=true", "--write")
    unpushed = shutil.copy(file, cluster.dir / "unpushed.toml")
    run(cluster, "group", "remove", 1, "--and-saved-streams", "--lose-streams", config=unpushed)
    cluster.node("c1").restart()
    cluster.wait_calm()
    for headers in ({}, {"Idempotency-Key": "as a guest"}):
        assert node.stream(completion(2, model="tuned"), headers=headers).status == 503
    assert requests_counted(cluster) == len(saved)
    assert "empty folders" in run(cluster, "group", "switch", "--to", 1, "--wait", 1, check=False).stderr
    cluster.node("c1").kill()
    cluster.node("c1").wipe()
    cluster.node("c1").restart()
    run(cluster, "group", "switch", "--to", 1, "--wait", 60)
    wait_for_answers_of(cluster, node, {"tuned": tuned})
    assert requests_counted(cluster) == len(saved) + 1


def test_the_last_step_waits_for_a_parked_stream_its_retention_and_an_erased_ones_key(start_cluster):
    cluster = start_cluster(
        "--keys", groups=2, coordinators=1, rtt_ms=2, set=["reader_grace_s=0", "key_groups=1"]
    )
    cluster.wait_calm()
    node = cluster.node("c0")
    parked = node.stream(completion(1, max_tokens=30_000), headers={"Idempotency-Key": "k"}).read(3)
    parked.close()
    run(cluster, "group", "switch", "--from", 0, "--to", 1)
    run(cluster, "group", "remove", 0)

    def complaint():
        done = run(cluster, "group", "remove", 0, "--and-saved-streams", "--wait", 2, check=False)
        assert done.returncode == 1
        return done.stderr

    assert "keeps 1 streams" in complaint()
    assert node.cancel(parked.stream_id).status == 200
    assert "keeps 1 streams" in complaint()
    assert node.request("DELETE", f"/v1/streams/{parked.stream_id}").status == 200
    wait_until(lambda: "keeps idempotency keys" in complaint())


def test_a_removal_waits_for_a_coordinator_that_has_missed_the_switch(namesakes):
    cluster, _, _ = namesakes
    behind, file = cluster.node("c1"), cluster.dir / "cluster.toml"
    old_file = shutil.copy(file, cluster.dir / "old.toml")
    behind.argv[behind.argv.index("--config") + 1] = str(old_file)
    behind.restart()
    run(cluster, "group", "switch", "--from", 0, "--to", 1)
    refused = run(cluster, "group", "remove", 0, "--wait", 4, check=False)
    assert refused.returncode == 1 and "c1 still has group 0 in service" in refused.stderr


def test_a_restore_and_a_later_group_get_a_removed_groups_usage(namesakes, tmp_path):
    cluster, base, _ = namesakes
    old, heir = cluster.coordinators
    assert old.stream(completion(1)).read().tokens
    heir.kill()
    backup = shutil.copytree(heir.data_dir, tmp_path / "backup")
    heir.restart()
    run(cluster, "group", "switch", "--from", 0, "--to", 1)
    run(cluster, "group", "remove", 0, "--and-saved-streams", "--lose-streams")
    old.kill()
    assert requests_counted(cluster) == 1
    heir.kill()
    shutil.rmtree(heir.data_dir)
    logs = "".join(path.read_text() for path in cluster.folder.rglob("c1*.log"))
    restore = [
        "restore",
        "--config",
        cluster.dir / "cluster.toml",
        "--name",
        "c1",
        "--from",
        backup,
        "--logs",
        "--without-streams",
        "--accept-undone-revocations",
    ]
    moehub(*restore, input=logs)
    heir.restart()
    assert requests_counted(cluster) == 1

    operator = Operator(cluster, tmp_path, base, "--set layout=spans")
    operator.start_new_group()
    operator.run(SWITCH.replace("0 --to 1", "1 --to 2"))
    assert [group["group"] for group in cluster.node("c2").get("/usage").json()["removed_groups"]] == [0]


@pytest.mark.parametrize("what", ["model", "cut"])
def test_a_change_gives_a_namesake_neither_the_name_nor_the_default(namesakes, tmp_path, what):
    cluster, base, tuned = namesakes
    with (cluster.dir / "cluster.toml").open("a") as file:
        file.write(f'\n[[models]]\npath = "{base}/"\naliases = ["fast"]\n')
    new = synth(tmp_path / "new", 3) if what == "model" else base
    operator = Operator(cluster, tmp_path, new, "--set layout=per-layer")
    operator.start_new_group()
    node = cluster.node("c1")
    for block, field, value in (
        (SWITCH.replace("to 1", "to 2"), "standby", True),
        (REMOVE_WORKERS, "workers", 0),
    ):
        operator.run(block)
        wait_until(lambda field=field, value=value: node.status()["groups"][0][field] == value)
        wait_for_answers_of(cluster, node, {"tiny": new, "fast": new, None: new, "tuned": tuned})


def test_a_switch_back_needs_no_word_from_the_stand_in_and_restores_every_name(namesakes):
    cluster, base, tuned = namesakes
    stand_in, node = cluster.coordinators
    run(cluster, "group", "switch", "--from", 1, "--to", 0)
    wait_for_answers_of(cluster, node, {"tuned": base})
    stand_in.kill()
    run(cluster, "group", "switch", "--from", 0, "--to", 1, "--wait", 30)
    wait_until(lambda: node.status()["groups"][0]["standby"])
    wait_for_answers_of(cluster, node, {"tuned": tuned, "tiny": tuned})
    stand_in.restart()
    run(cluster, "group", "switch", "--to", 0)
    wait_for_answers_of(cluster, node, {"tiny": base, None: base, "tuned": tuned})


def test_a_switch_waits_until_the_group_runs_what_its_folder_holds(namesakes):
    cluster, _, tuned = namesakes
    run(cluster, "group", "switch", "--from", 1, "--to", 0)
    wait_until(lambda: cluster.node("c0").status()["groups"][1]["standby"])
    shutil.rmtree(tuned)
    synth(tuned, 3)
    refused = run(cluster, "group", "switch", "--to", 1, "--wait", 2, check=False)
    assert refused.returncode == 1 and "restart its nodes" in refused.stderr
    for name in cluster.node("c1").states():
        cluster.node(name).restart()
    run(cluster, "group", "switch", "--to", 1)
    wait_for_answers_of(cluster, cluster.node("c0"), {"tuned": tuned})


def test_a_change_in_place_moves_the_aliases_and_leaves_the_other_model(namesakes, tmp_path, monkeypatch):
    cluster, base, tuned = namesakes
    monkeypatch.setenv("MOEHUB_API_KEY", cluster.api_key)
    with (cluster.dir / "cluster.toml").open("a") as file:
        file.write(f'\n[[models]]\npath = "{base}"\naliases = ["fast"]\n')
    new = synth(tmp_path / "new", 3)
    follow_the_procedure(cluster, tmp_path, new)
    wait_for_answers_of(cluster, cluster.node("c0"), {"tiny": new, "fast": new, "tuned": tuned})


def test_a_group_without_workers_neither_pages_nor_hides_the_spares(start_cluster, tmp_path):
    cluster = start_cluster("--keys", spares=1)
    operator = Operator(cluster, tmp_path, cluster.model, "--set layout=per-layer")
    operator.start_new_group()
    operator.run(SWITCH + REMOVE_WORKERS)
    old = cluster.node("c0")
    wait_until(lambda: old.status()["groups"][0]["workers"] == 0)
    operator.run("moehub drain s0 && moehub wait s0")
    assert "moehub_group_min_copies{" not in old.get("/metrics").text()
    assert "moehub_group_min_copies{" in cluster.node("c3").get("/metrics").text()
    assert "INCOMPLETE" not in run(cluster, "status").stdout


def test_a_gateway_that_lags_shows_in_the_status_and_holds_a_removal_up(start_cluster):
    cluster = start_cluster("--gateway", "--keys", groups=2, coordinators=1)
    gateway, file = cluster.gateway, cluster.dir / "cluster.toml"
    own_file = shutil.copy(file, cluster.dir / "gateway.toml")
    gateway.argv[gateway.argv.index("--config") + 1] = str(own_file)
    gateway.restart()

    def wait_for_pending(words):
        wait_until(lambda: words in " ".join(cluster.node("c1").status()["pending_changes"]), words)

    run(cluster, "group", "switch", "--from", 0, "--to", 1)
    wait_for_pending("has other groups in service")
    refused = run(cluster, "group", "remove", 0, "--wait", 4, check=False)
    assert refused.returncode == 1 and "the gateway" in refused.stderr
    own_file.write_text("not TOML")
    wait_for_pending("ignored by the gateway")
    shutil.copy(file, own_file)
    run(cluster, "group", "remove", 0)


def test_a_closed_group_that_is_put_in_service_by_hand_says_how_to_open_it(namesakes):
    cluster, base, _ = namesakes
    node, file = cluster.node("c0"), cluster.dir / "cluster.toml"
    before = shutil.copy(file, cluster.dir / "before.toml")
    run(cluster, "group", "switch", "--from", 0, "--to", 1)
    run(cluster, "group", "remove", 0)
    before.replace(file)
    wait_until(lambda: "switch --to` opens it" in node.get("/health").text())
    run(cluster, "group", "switch", "--to", 0)
    cluster.wait_calm()
    wait_for_answers_of(cluster, node, {"tiny": base})


@pytest.mark.parametrize("lowers_retention", [False, True])
def test_a_tried_model_stays_listed_while_another_group_keeps_its_keyed_stream(
    start_cluster, tmp_path, lowers_retention
):
    other = synth(tmp_path / "other", 1, preset="slice")
    config = json.loads((other / "config.json").read_text())
    config |= {"num_hidden_layers": 4, "num_experts": 8, "hidden_size": 64, "moe_intermediate_size": 64}
    (other / "config.json").write_text(
        json.dumps(config | {"num_attention_heads": 2, "num_key_value_heads": 1})
    )
    models = [synth(tmp_path / "main", 1), other]
    settings = [f"retention_s={25 if lowers_retention else 10}", "key_groups=1"]
    cluster = start_cluster("--keys", model=models, coordinators=1, set=settings)
    node, file = cluster.node("c0"), cluster.dir / "cluster.toml"
    moehub("plan", "--config", file, "--set", "group1.standby=true", "--write")
    wait_until(lambda: node.status()["groups"][1]["computes"])
    stream = node.stream(completion(1, model="slice"), headers={"Idempotency-Key": "k"}).read()
    if lowers_retention:
        moehub("plan", "--config", file, "--set", "retention_s=1", "--write")
        for coordinator in cluster.coordinators:
            coordinator.restart()
        cluster.wait_calm()
    run(cluster, "group", "remove", 1, "--and-saved-streams")
    assert node.resume(stream.stream_id).status == 404


@pytest.fixture
def half_begun_list(start_cluster, tmp_path, grace_s):
    """Two of its four choices have begun with the model that has left service. Gives a check of its retry."""
    models = [synth(tmp_path / "old", 1), synth(tmp_path / "new", 2)]
    settings = ["max_running_streams=2", f"reader_grace_s={grace_s}", "key_groups=1"]
    cluster = start_cluster("--keys", "--gateway", model=models, coordinators=1, rtt_ms=4, set=settings)
    body, key = completion(1, max_tokens=1000, n=4), {"Idempotency-Key": "k"}
    first = cluster.node("c0").send_only(body, headers=key)
    wait_until(lambda: cluster.node("c0").status()["running_streams"] == 2)
    first.close()
    run(cluster, "group", "switch", "--from", 0, "--to", 1)

    def check_retry_at(node):
        answer = node.post("/v1/completions", body | {"model": "tiny"}, headers=key)
        assert answer.status == 200, answer.text()
        last = cluster.expected(body | {"n": 1, "seed": 4}, models[0])
        assert answer.json()["choices"][3]["token_ids"] == last

    return cluster, check_retry_at


@pytest.mark.parametrize(("at_gateway", "grace_s"), [(False, 0), (True, 0)])
def test_a_removal_waits_for_the_retry_of_a_keyed_list_that_has_begun(half_begun_list, at_gateway):
    cluster, check_retry_at = half_begun_list
    options = ["--config", str(cluster.dir / "cluster.toml"), "--api-key", cluster.api_key]
    removal = cluster.spawn([str(MOEHUB), "group", "remove", "0", *options], "removal")
    wait_until(lambda: "unfinished" in run(cluster, "group", "remove", 0, "--wait", 0, check=False).stderr)
    check_retry_at(cluster.gateway if at_gateway else cluster.node("c1"))
    assert removal.wait(120) == 0


@pytest.mark.parametrize(("has_closed", "grace_s"), [(False, 60), (True, 60)])
def test_a_removal_waits_for_a_keyed_list_whose_begun_choices_have_ended(half_begun_list, has_closed):
    cluster, check_retry_at = half_begun_list
    wait_until(lambda: cluster.node("c0").status()["unfinished_streams"] == {})
    if has_closed:
        closing = {"group": 0, "version": 1, "state": "closed"}
        assert cluster.node("c0").post("/admin/closure", closing).status == 200
    cluster.node("c0").restart()
    cluster.wait_calm()

    def has_met_the_list():
        done = run(cluster, "group", "remove", 0, "--wait", 0, check=False)
        assert done.returncode == 1
        return "1 unfinished keyed lists" in done.stderr

    wait_until(has_met_the_list)
    check_retry_at(cluster.node("c1"))
    run(cluster, "group", "remove", 0, "--wait", 30)
