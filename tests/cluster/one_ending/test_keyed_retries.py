"""A request that is repeated with its Idempotency-Key finds its stream, whatever has changed meanwhile."""

import re
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat

import pytest
from availability.test_edits import edit, without_node
from harness import Response, completion, moehub, wait_until

KEYS = range(12)
KEY_OF_SECOND_GROUP = 1


def send(node, key, **fields):
    return node.stream(completion(1, max_tokens=5) | fields, headers={"Idempotency-Key": str(key)})


def outcome(node, key, **fields):
    """The whole answer or refusal."""
    answer = send(node, key, **fields)
    answer.read() if answer.status == 200 else answer.text()
    return answer


def ids_and_tokens(node, keys=KEYS):
    return {key: (answer.stream_id, answer.read().tokens) for key in keys for answer in [send(node, key)]}


def with_key_groups(text, count):
    others = re.sub(r"(?m)^key_groups = .*\n", "", text)
    return others.replace("[settings]\n", f"[settings]\nkey_groups = {count}\n")


def change_model(cluster, tmp_path, returning):
    moehub("synth", "--preset", "tiny", "--seed", 99, "--out", tmp_path / "new")
    for node in cluster.nodes:
        node.kill()
    edit(cluster, lambda text: re.sub(r"(?m)^model = .*", f'model = "{tmp_path / "new"}"', text))
    for node in returning:
        node.restart()


@pytest.mark.parametrize("groups", [1, 2])
def test_after_a_change_of_model(start_cluster, tmp_path, groups):
    cluster = start_cluster(groups=groups, workers=4 * groups, rtt_ms=2, set="reader_grace_s=0")
    node = cluster.coordinators[0]
    before = ids_and_tokens(node)
    unfinished = send(node, "unfinished", max_tokens=30_000).read(3)
    unfinished.close()
    assert node.request("DELETE", f"/v1/streams/{send(node, 'erased').read().stream_id}").status == 200

    change_model(cluster, tmp_path, cluster.nodes)
    cluster.wait_calm()

    assert ids_and_tokens(node) == before
    reordered = dict(reversed((completion(1, max_tokens=5) | {"model": cluster.model_id}).items()))
    assert node.post("/v1/completions", reordered, headers={"Idempotency-Key": "0"}).stream_id == before[0][0]
    assert send(node, 0, max_tokens=5.0, stop=None).read().stream_id == before[0][0]
    retried = send(node, "unfinished", max_tokens=30_000).read()
    assert (retried.stream_id, retried.tokens[:3]) == (unfinished.stream_id, unfinished.tokens)
    assert retried.error["code"] == "wrong_model"
    assert send(node, "erased").status == 404
    assert send(node, "new").read().tokens != before[0][1]


def test_after_key_groups_is_raised_and_lowered(start_cluster):
    cluster = start_cluster(groups=2, workers=8, set="key_groups=1")
    node = cluster.coordinators[0]
    sent = ids_and_tokens(node)
    for holders, keys in ((2, range(100, 130)), (1, range(200, 205))):
        edit(cluster, lambda text, n=holders: with_key_groups(text, n))
        wait_until(lambda n=holders: node.status()["settings"]["key_groups"] == n, "the edit")
        assert ids_and_tokens(node, sent) == sent
        sent |= ids_and_tokens(node, keys)
    assert {stream_id[:4] for stream_id, _ in sent.values()} == {"0000", "0001"}


def race_at_nodes_whose_files_differ(cluster, salted):
    shared, edited = cluster.dir / "cluster.toml", cluster.dir / "edited.toml"
    edited.write_text(with_key_groups(shared.read_text(), 2))
    for node in cluster.coordinators[::3]:
        node.argv[node.argv.index(str(shared))] = str(edited)
        node.restart()
    cluster.wait_calm()

    def attempt(node, key):
        return send(node, key, cache_salt=node.name if salted else None).read()

    with ThreadPoolExecutor(len(cluster.coordinators)) as pool:
        for key in KEYS:
            answers = list(pool.map(attempt, cluster.coordinators, repeat(key)))
            assert {answer.status for answer in answers} == {200}
            assert len({(answer.stream_id, *answer.tokens) for answer in answers}) == 1


@pytest.mark.parametrize("salted", [False, True])
def test_attempts_that_race_at_nodes_whose_files_differ_all_get_one_stream(start_cluster, salted):
    cluster = start_cluster(groups=2, workers=8, rtt_ms=10, set="key_groups=1")
    race_at_nodes_whose_files_differ(cluster, salted)


def test_after_the_lowest_group_is_removed(start_cluster):
    cluster = start_cluster(groups=3, workers=12, coordinators=1)
    node = cluster.coordinators[1]
    kept = {key: one for key, one in ids_and_tokens(node, range(30)).items() if one[0][:4] != "0000"}
    leaving = set(cluster.coordinators[0].states())
    for name in leaving:
        cluster.node(name).kill()
        edit(cluster, without_node(name))
    moehub("group", "forget", 0, "--accept-undone-erasures", "--config", cluster.dir / "cluster.toml")
    wait_until(lambda: len(node.status()["groups"]) == 2, "the edit")
    assert ids_and_tokens(node, kept) == kept != {}


def test_a_gateways_first_keyed_request_keeps_its_turn(start_cluster):
    cluster = start_cluster("--gateway", workers=2, coordinators=1, rtt_ms=5, set="max_running_streams=1")
    node, endless = cluster.coordinators[0], completion(1, max_tokens=30_000)
    wait_until(cluster.gateway.healthy, "the gateway")
    running = node.stream(endless).read(1)
    keyed = cluster.gateway.send_only(completion(2), headers={"Idempotency-Key": "k"})
    wait_until(lambda: "records.no_such_stream" in node.get("/metrics").text(), "the keyed request to queue")
    later = node.send_only(endless)
    wait_until(lambda: node.status()["queued_requests"] == 2, "the later request to queue")
    assert node.cancel(running.stream_id).status == 200
    assert Response(keyed).status == 200
    later.close()


def test_equal_prompts_of_one_request_have_streams_of_their_own(shared_cluster):
    node = shared_cluster.coordinators[0]
    first, again = (send(node, "list", prompt=["a", "b", "a"]).read().stream_id.split(",") for _ in "12")
    assert first == again and len(set(first)) == 3


def test_a_key_that_is_used_again_with_another_body_is_refused_and_keeps_its_stream(shared_cluster):
    node = shared_cluster.coordinators[0]
    first = send(node, "reused").read().stream_id
    for erased in (False, True):
        for other in ({"store": False}, {"max_tokens": 6}, {"n": 2}, {"prompt": "a", "cache_salt": "b"}):
            refused = send(node, "reused", **other)
            assert (refused.status, refused.json()["error"]["code"]) == (409, "idempotency_key_reused")
            assert refused.headers["X-Should-Retry"] == "false"
        assert outcome(node, "reused").status == (404 if erased else 200)
        assert erased or node.request("DELETE", f"/v1/streams/{first}").status == 200


def test_of_bodies_that_race_with_one_key_only_one_runs(shared_cluster):
    nodes = shared_cluster.coordinators

    def attempt(node, key, length):
        return outcome(node, f"race-{key}", max_tokens=length).status

    with ThreadPoolExecutor(len(nodes)) as pool:
        for key in KEYS:
            statuses = sorted(pool.map(attempt, nodes, repeat(key), range(1, 9)))
            assert statuses == [200] + [409] * (len(nodes) - 1)


def test_a_body_that_was_refused_leaves_its_key_to_a_corrected_one(start_cluster):
    # A claim that had to lapse would outlast the stall timeout.
    settings = ["max_running_streams=1", "queue_timeout_s=1", "stall_timeout_s=10"]
    node = start_cluster(coordinators=1, workers=2, rtt_ms=5, set=settings).coordinators[0]
    running = node.stream(completion(1, max_tokens=30_000)).read(1)
    assert send(node, "k", max_tokens=-1).status == 400
    assert send(node, "k", max_tokens=6).status == 429
    assert node.cancel(running.stream_id).status == 200
    assert send(node, "k").read().done


@pytest.mark.parametrize("restored", [False, True])
def test_a_former_holder_that_starts_late_is_waited_for(start_cluster, restored):
    cluster = start_cluster(groups=2, workers=8, coordinators=1)
    first, second = cluster.coordinators
    # The first group has no key, so nothing in its store shows the change.
    sent = ids_and_tokens(first, [KEY_OF_SECOND_GROUP])
    assert sent[KEY_OF_SECOND_GROUP][0].startswith("0001")
    for node in cluster.coordinators:
        node.kill()
    edit(cluster, lambda text: with_key_groups(text, 1))
    if restored:
        backup = first.data_dir.rename(cluster.dir / "backup")
        options = ("--config", cluster.dir / "cluster.toml", "--name", first.name, "--from", backup)
        moehub("restore", "--logs", "--accept-undone-erasures", *options, input="")
    first.restart()
    wait_until(first.healthy, "the first group")
    assert send(first, KEY_OF_SECOND_GROUP).status == 503
    second.restart()
    wait_until(lambda: send(first, KEY_OF_SECOND_GROUP).status != 503, "the second group")
    assert ids_and_tokens(first, sent) == sent


def test_so_is_one_that_a_new_disk_has_only_heard_of(start_cluster):
    cluster = start_cluster(groups=2, workers=8, coordinators=1)
    first, second = cluster.coordinators
    sent = ids_and_tokens(first, [KEY_OF_SECOND_GROUP])
    first.kill()
    first.wipe()
    edit(cluster, lambda text: with_key_groups(text, 1))
    first.restart()
    cluster.wait_calm()
    assert ids_and_tokens(first, sent) == sent
    wait_until(lambda: "1" in (first.data_dir / "key-holders").read_text(), "it to be noted")
    for node in cluster.coordinators:
        node.kill()
    first.restart()
    wait_until(first.healthy, "the first group")
    assert send(first, KEY_OF_SECOND_GROUP).status == 503


def test_a_group_that_was_never_given_keys_is_not_waited_for(start_cluster, tmp_path):
    cluster = start_cluster(groups=2, workers=8, coordinators=1, set="key_groups=1")
    first, second = cluster.coordinators
    before = ids_and_tokens(first, ["old"])
    change_model(cluster, tmp_path, [node for node in cluster.nodes if node is not second])
    wait_until(first.healthy, "the first group")
    assert ids_and_tokens(first, before) == before
    # So many outlast a round of gossip, after which the first group is known to have older keys.
    assert all(send(first, key).read().done for key in range(60))


@pytest.mark.parametrize("choices", [1, 4])
def test_another_salt_joins_also_once_keys_have_moved(start_cluster, choices):
    cluster = start_cluster(groups=2, workers=4, coordinators=1)
    cluster.wait_calm()
    node, file = cluster.coordinators[0], cluster.dir / "cluster.toml"

    def ids(key, **salt):
        body = completion(1, max_tokens=4, n=choices, **salt)
        answer = node.post("/v1/completions", body, headers={"Idempotency-Key": str(key)})
        assert answer.status == 200
        return answer.stream_id

    first = [ids(key, cache_salt="a") for key in range(8)]
    assert any(one.startswith("0001") for one in first)
    assert [ids(key, cache_salt="b") for key in range(8)] == first
    file.write_text(with_key_groups(file.read_text(), 1))
    node.restart()
    cluster.wait_calm()
    assert [ids(key) for key in range(8)] == first


def test_another_salt_joins_if_the_url_overrides_store_too(start_cluster):
    node = start_cluster(coordinators=1).coordinators[0]

    def stream_id(query, salt):
        body = completion(1, max_tokens=4, store=False, cache_salt=salt)
        return node.post(f"/v1/completions{query}", body, headers={"Idempotency-Key": "k"}).stream_id

    assert stream_id("", "a") == stream_id("?store=true", "b")


def test_another_salt_joins_after_a_change_of_model(start_cluster, tmp_path):
    cluster = start_cluster(coordinators=1)
    node = cluster.coordinators[0]
    first, erased = (send(node, key, cache_salt="a").read().stream_id for key in (0, "erased"))
    assert node.request("DELETE", f"/v1/streams/{erased}").status == 200
    change_model(cluster, tmp_path, cluster.nodes)
    cluster.wait_calm()
    for salt in ("b", None):
        assert send(node, 0, cache_salt=salt).read().stream_id == first
        assert send(node, "erased", cache_salt=salt).status == 404
    # The new model may have another default, so this could be another request.
    assert send(node, 0, top_k=0).status == 409


def test_a_retry_after_a_404_is_served_once_a_lost_peer_is_back(start_cluster):
    elsewhere = start_cluster(coordinators=1, workers=2).coordinators[0]
    stream_id = send(elsewhere, 0).read().stream_id
    cluster = start_cluster(workers=2, set="max_clock_skew_s=120")
    cluster.wait_calm()
    lost, _, node = cluster.coordinators
    lost.kill()
    wait_until(lambda: node.request("POST", f"/admin/nodes/{lost.name}/lost").status == 200)
    wait_until(lambda: node.get(f"/v1/streams/{stream_id}").status == 404)
    lost.restart()
    cluster.wait_calm()
    answer = send(node, 0).read()
    assert (answer.status, answer.stream_id) == (200, stream_id)
