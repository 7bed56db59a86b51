"""Who is computed first when there is not room for all."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from access.test_key_charges import new_key
from harness import completion, moehub, wait_until

# No step is ever quick enough for this pace, so nothing is spare while a person is answered.
NEVER_SPARE = "kept_tokens_per_s=1000000"


def logged(cluster, request_id):
    pattern = rf'finished (.*request_id="{request_id}")'
    line = wait_until(lambda: re.search(pattern, cluster.logs(lines=1000)), "its log line")[1]
    return dict(re.findall(r"(\w+)=(\S+)", line))


def test_planned_streams_are_the_whole_groups(start_cluster):
    cluster = start_cluster(
        layout="per-layer", rtt_ms=2, set=[NEVER_SPARE, "planned_streams=9", "queue_timeout_s=1"]
    )
    doors = [cluster.coordinators[index] for index in (0, 1, 2, 0, 0, 0, 0, 0, 0)]
    held = [node.stream(completion(seed, max_tokens=2000)).read(1) for seed, node in enumerate(doors)]
    assert [answer.status for answer in held] == 9 * [200]
    held[-1].read(20)
    with ThreadPoolExecutor() as pool:
        more = pool.map(lambda node: node.stream(completion(20)).status, cluster.coordinators)
        assert list(more) == 3 * [429]


def test_a_flood_of_flex_waits_and_people_pass_it(start_cluster):
    limits = ["max_running_streams=4", "max_queued_streams=2", "queue_timeout_s=0.3"]
    cluster = start_cluster("--gateway", rtt_ms=5, set=limits)
    bodies = [completion(seed, max_tokens=60, service_tier="flex") for seed in range(60)]
    with ThreadPoolExecutor(len(bodies)) as pool:
        flood = [pool.submit(lambda body: cluster.gateway.stream(body).read(), body) for body in bodies]
        wait_until(lambda: any(answer.done() for answer in flood), "a first answer")
        assert cluster.gateway.stream(completion(99, max_tokens=5)).read().done
        assert sum(answer.done() for answer in flood) < len(bodies) / 2
    expected = [answer["token_ids"] for answer in cluster.reference(bodies)]
    assert [answer.result().tokens for answer in flood] == expected


def test_the_status_and_the_metrics_count_flex_requests_wherever_they_wait(start_cluster):
    limits = [NEVER_SPARE, "planned_streams=7", "max_running_streams=1", "max_queued_streams=2"]
    cluster = start_cluster(coordinators=1, rtt_ms=50, set=[*limits, "api_lanes=1"])
    node = cluster.coordinators[0]
    person = node.stream(completion(1, max_tokens=2000)).read(1)
    flood = [node.send_only(completion(seed, max_tokens=1, service_tier="flex")) for seed in range(100)]
    wait_until(lambda: node.status()["budget"]["flex_queued"] == len(flood), "the status to count them")
    metric = r"moehub_group_flex_queued_requests\S* 100\n"
    wait_until(lambda: re.search(metric, node.get("/metrics").text()), "the metrics to count them")
    budget = node.status()["budget"]
    assert (budget["streams"], budget["flex_decoding"]) == (1, 0)
    assert budget["max_streams"] >= 7
    assert budget["step_us"] >= 50_000
    node.cancel(person.stream_id)


def test_a_flex_stream_pauses_for_a_person_past_its_stall_timeout_and_keeps_its_rows(start_cluster):
    cluster = start_cluster(
        coordinators=1, rtt_ms=5, set=["kept_tokens_per_s=0", "planned_streams=1", "stall_timeout_s=1"]
    )
    node = cluster.coordinators[0]
    body = completion(1, prompt_tokens=300, max_tokens=100, service_tier="flex")
    flex = node.stream(body, headers={"X-Request-Id": "night"}).read(5)
    person = node.stream(completion(2, max_tokens=2000)).read(5)
    time.sleep(2.5)
    node.cancel(person.stream_id)
    assert flex.read().tokens == cluster.expected(body)
    line = logged(cluster, "night")
    assert line["tier"] == "flex"
    assert float(line["decode_s"]) > float(line["longest_gap_s"]) > 2
    assert re.search(r"moehub_group_replays_total\S* 0\n", node.get("/metrics").text())


def test_a_background_request_whose_client_leaves_its_line_never_runs(start_cluster):
    cluster = start_cluster(
        "--keys", coordinators=1, rtt_ms=5, set=["max_running_streams=1", "max_queued_streams=2"]
    )
    node, key = cluster.coordinators[0], new_key(cluster, "ann", "--max-streams", 100)
    person = node.stream(completion(1, max_tokens=2000)).read(1)
    ahead = [
        node.send_only(completion(seed, max_tokens=2, service_tier="flex"), key=key) for seed in range(40)
    ]
    time.sleep(0.5)
    body = {"input": "hello", "max_output_tokens": 2, "background": True, "service_tier": "flex"}
    leaver = node._send("POST", "/v1/responses", body, {"X-Request-Id": "left"}, key)
    time.sleep(0.5)
    leaver.close()
    time.sleep(1)
    node.cancel(person.stream_id)
    assert [connection.getresponse().status for connection in ahead] == [200] * len(ahead)
    assert node.post("/v1/responses", body, headers={"X-Request-Id": "stayed"}, key=key).status == 200
    logged(cluster, "stayed")
    assert 'request_id="left"' not in cluster.logs(lines=1000)


def test_a_keys_requests_wait_by_priority_at_whichever_node(start_cluster):
    cluster = start_cluster("--keys", "--gateway", rtt_ms=5)
    cluster.wait_calm()
    key = new_key(cluster, "ann", "--max-streams", 1)
    held = cluster.gateway.stream(completion(0, max_tokens=2000), key=key).read(1)
    served = []

    def ask(node, priority):
        answer = node.stream(
            completion(1, priority=priority), key=key, headers={"X-Request-Id": f"p{priority}"}
        )
        served.append(priority)
        assert answer.read().done

    with ThreadPoolExecutor(8) as pool:
        answers = pool.map(ask, 2 * [*cluster.coordinators, cluster.gateway], [5, 2, 7, 0, 3, 6, 1, 4])
        doors = [*cluster.coordinators, cluster.gateway]
        wait_until(lambda: all(door.times_taken("api.waited_for_a_slot") >= 2 for door in doors), "the line")
        time.sleep(1.5)
        assert served == []
        cluster.gateway.cancel(held.stream_id, key=key)
        list(answers)
    assert served == list(range(8))
    line = logged(cluster, "p7")
    assert float(line["queue_s"]) > 1.5 > float(line["prompt_s"])


def test_a_key_can_be_limited_to_flex_while_it_is_in_use(start_cluster):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    key = new_key(cluster, "ann")

    def tier():
        body = {"input": "hello", "max_output_tokens": 16}
        return cluster.coordinators[0].post("/v1/responses", body, key=key).json().get("service_tier")

    assert tier() is None
    moehub("key", "set", "--file", cluster.dir / "keys.toml", "ann", "--flex-only", "--team", "risk")
    assert tier() == "flex"
    assert re.search(
        r"ann .* flex +risk\n", moehub("key", "list", "--file", cluster.dir / "keys.toml").stdout
    )
