"""Who used what: the counts, the log lines, and limits that change in place."""

import json
import re
from pathlib import Path

import pytest
from harness import completion, moehub, wait_until


@pytest.fixture
def keyed(start_cluster):
    return start_cluster("--keys", rtt_ms=2, set="reader_grace_s=0.1")


def key_command(cluster, verb, *arguments, **options):
    return moehub("key", verb, "--file", cluster.dir / "keys.toml", *arguments, **options)


def add_key(cluster, *arguments):
    return key_command(cluster, "add", *arguments).stdout.strip()


def usage_of(cluster, name):
    counts = json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout)["keys"][name]
    return counts["requests"], counts["prompt_tokens"], counts["completion_tokens"]


def log_lines(cluster, pattern):
    logs = [path for path in cluster.folder.rglob("*.log") if not path.stem.isdigit()]
    return [line for path in logs for line in Path(path).read_text().splitlines() if re.search(pattern, line)]


def test_each_request_counts_once_however_it_is_read(keyed):
    ana, bo = add_key(keyed, "ana"), add_key(keyed, "bo")
    first, second, third = keyed.coordinators
    retry = {"key": ana, "headers": {"Idempotency-Key": "once"}}
    answer = first.stream(completion(1, max_tokens=300), **retry).read()
    assert second.stream(completion(1, max_tokens=300), **retry).read().tokens == answer.tokens
    assert third.resume(answer.stream_id, key=ana).read().done
    assert second.post("/v1/completions", completion(2), key=ana).status == 200

    body = {"input": "A confidential question", "background": True, "max_output_tokens": 30, "seed": 1}
    unread = third.post("/v1/responses", body, key=bo).json()
    wait_until(lambda: len(log_lines(keyed, "finished stream=")) == 3, "a line for each request")
    used = first.get(f"/v1/responses/{unread['id']}", key=bo).json()["usage"]

    assert usage_of(keyed, "ana") == (2, 40, 340)
    assert usage_of(keyed, "bo") == (1, used["input_tokens"], used["output_tokens"])
    assert re.search(r"ana +2 +40 +340\nbo +1 ", moehub("usage", "--dir", keyed.dir).stdout)
    for node in keyed.coordinators:
        assert 'moehub_key_completion_tokens_total{group="0",key="ana"} 340\n' in node.get("/metrics").text()
    line = f'stream={answer.stream_id} key="ana" reason=length prompt_tokens=20 completion_tokens=300'
    assert len(log_lines(keyed, line)) == 1
    assert not log_lines(keyed, f"confidential|{ana}|{bo}")


def test_a_stream_cancelled_elsewhere_has_one_line_and_its_tokens_count(keyed):
    ana = add_key(keyed, "ana")
    answer = keyed.coordinators[0].stream(completion(1, max_tokens=30_000), key=ana).read(5)
    length = keyed.coordinators[1].cancel(answer.stream_id, key=ana).json()["length"]
    assert keyed.coordinators[2].cancel(answer.stream_id, key=ana).status == 200
    answer.read()
    assert usage_of(keyed, "ana") == (1, 20, length)
    assert len(wait_until(lambda: log_lines(keyed, "finished stream=.* reason=cancelled"))) == 1


def test_only_admins_and_monitors_see_other_keys(keyed):
    ana, watcher = add_key(keyed, "ana"), add_key(keyed, "prometheus", "--monitor")
    node = keyed.coordinators[0]
    assert list(node.get("/usage", key=ana).json()["keys"]) == ["ana"]
    assert "prometheus" not in node.get("/metrics", key=ana).text()
    assert 'moehub_key_requests_total{group="0",key="ana"} 0' in node.get("/metrics", key=watcher).text()
    assert node.post("/admin/nodes/w0/drain", key=watcher).status == 403


def test_counts_outlive_a_restart_and_a_revoked_key_and_a_gap_in_them_is_told(keyed):
    first, second, third = keyed.coordinators
    assert first.stream(completion(1), key=add_key(keyed, "ana")).read().done
    key_command(keyed, "revoke", "ana")
    first.kill()
    assert usage_of(keyed, "ana") == (1, 20, 40)
    assert 'moehub_key_requests_total{group="0",key="ana"} 1' in third.get("/metrics").text()

    second.kill()
    partial = moehub("usage", "--dir", keyed.dir, check=False)
    assert partial.returncode == 1
    assert first.url in partial.stderr
    wait_until(lambda: "moehub_key_" not in third.get("/metrics").text(), "the key to lose its majority")
    scrape = third.get("/metrics", key=third.key_from_secret()).text()
    assert 'moehub_key_requests_total{group="0",key="ana"} 1' in scrape

    for node in keyed.coordinators:
        node.restart()
    keyed.wait_healthy()
    assert usage_of(keyed, "ana") == (1, 20, 40)


def test_a_group_that_does_not_answer_is_named(start_cluster):
    cluster = start_cluster(groups=2, workers=4, coordinators=1)
    cluster.coordinators[1].kill()
    partial = moehub("usage", "--dir", cluster.dir, check=False)
    assert partial.returncode == 1
    assert "no coordinator of group 1" in partial.stderr


def test_limits_change_in_place_and_every_change_and_refusal_is_logged(keyed):
    node = keyed.coordinators[0]
    ana = add_key(keyed, "ana", "--max-streams", 7)

    def ask(key):
        return node.post("/v1/completions", completion(1, max_tokens=1), key=key).status

    assert ask(ana) == 200
    key_command(keyed, "set", "ana", "--requests-per-minute", 1)
    assert [ask(ana), ask(ana)] == [200, 429]
    key_command(keyed, "set", "ana", "--requests-per-minute", 0, "--admin")
    assert ask(ana) == 200
    key_command(keyed, "set", "ana", "--no-admin")
    assert node.post("/admin/nodes/w0/drain", key=ana).status == 403
    assert "no key named bo" in key_command(keyed, "set", "bo", "--admin", check=False).stderr
    key_command(keyed, "revoke", "ana")
    assert [ask(ana), ask("mistyped-secret")] == [401, 401]

    for event in [
        'added key="ana" role=user max_streams=7 requests_per_minute=0',
        'changed key="ana" role=user max_streams=7 requests_per_minute=1',
        'refused key="ana" reason=rate_limit_exceeded',
        'changed key="ana" role=admin max_streams=7 requests_per_minute=0',
        'refused key="ana" reason=admin_key_required',
        'revoked key="ana"',
        'refused key="ana" reason=revoked',
        'refused key="sha256:[0-9a-f]{8}" reason=unknown',
    ]:
        assert len(wait_until(lambda event=event: log_lines(keyed, f" c0 .*{event}"), event)) == 1
    assert not log_lines(keyed, f"mistyped|{ana}")


def test_the_sum_covers_every_group_and_what_came_through_a_gateway(start_cluster):
    cluster = start_cluster("--gateway", groups=2, workers=4, coordinators=1)
    cluster.bench("--gateway", "--users", 4, "--requests", 20, "--max-tokens", 10)
    for seed, node in enumerate(cluster.coordinators):
        assert node.stream(completion(seed, max_tokens=10)).read().done
    requests, _, tokens = usage_of(cluster, "(no key)")
    finished = wait_until(lambda: len(lines := log_lines(cluster, "finished stream=")) == 22 and lines)
    assert requests == 22
    assert tokens == sum(int(re.search(r"completion_tokens=(\d+)", line)[1]) for line in finished)
