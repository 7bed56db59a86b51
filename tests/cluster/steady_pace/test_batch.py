"""`moehub batch` answers each request once, whatever is restarted."""

import http.server
import json
import random
import threading
import time

import pytest
from harness import MOEHUB, PATIENCE, completion, moehub, wait_until


def line(custom_id, body, url="/v1/completions"):
    return json.dumps({"custom_id": custom_id, "method": "POST", "url": url, "body": body})


def responses_in(path):
    lines = [json.loads(text) for text in path.read_text().split("\n")[:-1]]
    responses = {it["custom_id"]: it["response"] for it in lines}
    assert len(responses) == len(lines)
    return responses


def test_2000_requests_are_each_answered_and_charged_once_through_restarts(start_cluster, tmp_path):
    cluster = start_cluster(rtt_ms=2)
    bodies = [completion(seed, max_tokens=30) for seed in range(2000)]
    given, out = tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    given.write_text("\n".join(line(str(seed), body) for seed, body in enumerate(bodies)))
    argv = [str(it) for it in (MOEHUB, "batch", given, "--out", out, "--dir", cluster.dir, "--streams", 100)]

    def wait_for(lines):
        wait_until(lambda: out.exists() and out.read_bytes().count(b"\n") >= lines, interval=0.01)

    batch = cluster.spawn(argv, "batch")
    wait_for(200)
    batch.kill()
    batch.wait()
    out.write_bytes(out.read_bytes()[:-100])
    batch = cluster.spawn(argv, "batch")
    wait_for(700)
    for node in cluster.coordinators:
        node.kill()
    assert batch.poll() is None
    for node in cluster.coordinators:
        node.restart()
    assert batch.wait(120) == 0

    responses = responses_in(out)
    answers = [responses[str(seed)]["body"]["choices"][0]["text"] for seed in range(len(bodies))]
    assert answers == [answer["text"] for answer in cluster.reference(bodies)]
    assert {it["body"]["service_tier"] for it in responses.values()} == {"flex"}
    total = json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout)["total"]
    assert (total["requests"], total["completion_tokens"]) == (2000, 2000 * 30)


def run_against_a_counter(tmp_path, bodies, streams, most_uploads=1000, stalls=()):
    """Returns the choices that were under way in several requests, as each attempt came.

    With more uploads, all get 408. So do the attempts whose numbers are in `stalls`.
    """
    under_way, most, timed_out, lock = {}, [0], set(), threading.Lock()

    class Counter(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            with lock:
                under_way[self] = body["n"] * len(body["prompt"])
                most.append(sum(under_way.values()) * (len(under_way) > 1))
                timed_out.update(under_way if len(under_way) > most_uploads else ())
                timed_out.update([self] if len(most) in stalls else ())
            time.sleep(0.1)
            with lock:
                del under_way[self]
            self.send_response(408 if self in timed_out else 200)
            self.send_header("Content-Length", "2")
            self.end_headers()
            self.wfile.write(b"{}")

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 1000

    given, out = tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    given.write_text("\n".join(line(str(number), body) for number, body in enumerate(bodies)))
    with Server(("127.0.0.1", 0), Counter) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        moehub("batch", given, "--out", out, "--url", url, "--streams", streams, "--patience", 30)
        server.shutdown()
    assert len(responses_in(out)) == len(bodies)
    return most


@pytest.mark.parametrize("seed", range(3))
def test_no_more_choices_are_under_way_than_streams_allows(tmp_path, seed):
    """Or lists would wait behind each other until their first choices expired, and be charged again."""
    dice = random.Random(seed)
    bodies = [{"prompt": ["Hi"] * dice.choice([1, 1, 2]), "n": dice.choice([1, 1, 4, 12])} for _ in range(60)]
    assert max(run_against_a_counter(tmp_path, bodies, streams=20)) <= 20


def test_uploads_that_time_out_together_are_thinned_out(tmp_path):
    bodies = [{"prompt": ["Hi"], "n": 1}] * 40
    assert max(run_against_a_counter(tmp_path, bodies, streams=32, most_uploads=8)) > 8


def test_a_batch_regains_its_pace_after_uploads_that_stalled(tmp_path):
    bodies = [{"prompt": ["Hi"], "n": 1}] * 500
    assert max(run_against_a_counter(tmp_path, bodies, streams=16, stalls=(5, 150))[-150:]) > 8


@pytest.mark.xfail(reason="journal/bugs/batch-over-a-slow-uplink-sends-nothing.md", strict=True)
def test_a_refusal_that_comes_during_the_upload_is_recorded(tmp_path):
    class Refuser(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = b'{"error": {"code": "request_too_large"}}'
            self.send_response(413)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    given, out = tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    given.write_text(line("large", {"prompt": "a" * 20_000_000}))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Refuser) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        moehub("batch", given, "--out", out, "--url", url, "--patience", 2, check=False)
        server.shutdown()
    assert responses_in(out)["large"]["status_code"] == 413


def test_lists_that_outlast_a_deadline_are_answered_and_charged_once(start_cluster, tmp_path):
    """Each choice takes a twentieth of `deadline_s` or more, and two run at once."""
    lists, choices = 8, 16
    settings = ["deadline_s=8", "retention_s=8", "queue_timeout_s=1", "max_running_streams=2", "spans=1"]
    cluster = start_cluster(coordinators=1, workers=2, rtt_ms=100, set=[*settings, "speculation=off"])
    body = {"prompt": "Hi", "max_tokens": 4, "ignore_eos": True, "n": choices}
    given, out = tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    given.write_text("\n".join(line(str(number), body) for number in range(lists)))
    moehub("batch", given, "--out", out, "--dir", cluster.dir, timeout=5 * PATIENCE)
    total = json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout)["total"]
    assert (total["requests"], total["completion_tokens"]) == (lists * choices, lists * choices * 4)


def test_a_batch_leaves_a_frozen_coordinator(start_cluster, tmp_path):
    cluster = start_cluster(rtt_ms=2)
    bodies = [completion(seed, max_tokens=30) for seed in range(200)]
    given, out = tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    given.write_text("\n".join(line(str(seed), body) for seed, body in enumerate(bodies)))
    cluster.wait_calm()
    argv = [str(it) for it in (MOEHUB, "batch", given, "--out", out, "--dir", cluster.dir, "--streams", 9)]
    batch = cluster.spawn(argv, "batch")
    wait_until(lambda: out.exists() and b"\n" in out.read_bytes(), interval=0.01)
    cluster.coordinators[0].freeze()
    assert batch.poll() is None
    assert batch.wait(120) == 0
    responses = responses_in(out)
    answers = [responses[str(seed)]["body"]["choices"][0]["text"] for seed in range(len(bodies))]
    assert answers == [answer["text"] for answer in cluster.reference(bodies)]


def test_a_refused_request_gets_its_line_and_stops_no_other(shared_cluster, tmp_path):
    lines = [
        line(
            "chat",
            {"messages": [{"role": "user", "content": "é"}], "max_tokens": 3, "stream": True},
            "/v1/chat/completions",
        ),
        "",
        line("wrong", {"prompt": "a", "temperature": -1}),
        line("response", {"input": "a", "max_output_tokens": 16, "background": True}, "/v1/responses"),
    ]
    given, out = tmp_path / "in.jsonl", tmp_path / "out.jsonl"
    given.write_text("\r\n".join(lines), encoding="utf-8-sig")
    for _ in range(2):
        done = moehub("batch", given, "--out", out, "--dir", shared_cluster.dir, check=False)
        assert done.returncode == 1
        assert "3 of 3 done, 1 refused" in done.stderr
    responses = responses_in(out)
    assert responses["wrong"]["body"]["error"]["param"] == "temperature"
    assert responses["chat"]["body"]["object"] == "chat.completion"
    assert responses["response"]["body"]["usage"]["output_tokens"] > 0


@pytest.mark.parametrize(
    ("second", "out_name", "said"),
    [
        ("{", "out", "line 2"),
        ("[", "out", "one whole object on each line"),
        (line("a", {}), "out", "repeats the `custom_id`"),
        (line("b", {}, "/admin/keys"), "out", "`url`"),
        (line("b", {}), "in", "name another file"),
    ],
)
def test_a_mistake_in_the_files_stops_it_before_anything_is_written(
    shared_cluster, tmp_path, second, out_name, said
):
    text = line("a", {"prompt": "a"}) + "\n" + second
    (tmp_path / "in").write_text(text)
    done = moehub(
        "batch", tmp_path / "in", "--out", tmp_path / out_name, "--dir", shared_cluster.dir, check=False
    )
    assert said in done.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == [text]


def test_a_wrong_key_uses_up_no_request(start_cluster, tmp_path):
    cluster = start_cluster("--keys", coordinators=1, workers=2)
    (tmp_path / "in").write_text(line("a", completion(1)))
    argv = ["batch", tmp_path / "in", "--out", tmp_path / "out", "--dir", cluster.dir]
    assert "invalid_api_key" in moehub(*argv, "--api-key", "wrong", check=False).stderr
    moehub(*argv)
    assert responses_in(tmp_path / "out")["a"]["status_code"] == 200


class Batch:
    def __init__(self, cluster, folder, bodies):
        self.given, self.out = folder / "in.jsonl", folder / "out.jsonl"
        self.arguments = [str(it) for it in ("batch", self.given, "--out", self.out, "--dir", cluster.dir)]
        self.write(bodies)

    def write(self, bodies):
        self.given.write_text("\n".join(line(str(number), body) for number, body in enumerate(bodies)))

    def run(self, check=True):
        return moehub(*self.arguments, check=check)

    def texts(self):
        responses = responses_in(self.out)
        return [responses[str(number)]["body"]["choices"][0]["text"] for number in range(len(responses))]


@pytest.mark.parametrize("ending", [b"", b"\0\0\0"])
def test_a_whole_last_answer_without_a_line_feed_is_kept(shared_cluster, tmp_path, ending):
    batch = Batch(shared_cluster, tmp_path, [completion(1), completion(2)])
    batch.run()
    kept = batch.out.read_bytes().split(b"\n")[1]
    stream = json.loads(kept)["response"]["request_id"]
    assert shared_cluster.coordinators[0].request("DELETE", f"/v1/streams/{stream}").status == 200
    batch.out.write_bytes(kept + ending)
    batch.run()
    assert batch.out.read_bytes().startswith(kept + b"\n") and len(batch.texts()) == 2


def test_no_edit_of_the_output_loses_changes_or_repeats_an_answer(start_cluster, tmp_path):
    cluster, dice = start_cluster(rtt_ms=4), random.Random(1)
    bodies = [completion(seed) for seed in range(200)]
    batch = Batch(cluster, tmp_path, bodies)

    def lines():
        return batch.out.read_bytes().split(b"\n")[:-1] if batch.out.exists() else []

    for how in ("rename", "overwrite", "remove", "rename", "kill"):
        enough = len(lines()) + 4
        running = cluster.spawn([str(MOEHUB), *batch.arguments, "--streams", "1"], "batch")
        wait_until(lambda enough=enough: len(lines()) >= enough)
        kept = [json.dumps(json.loads(text)) for text in dice.sample(lines(), enough - 1)]
        edited = dice.choice(["\n", "\r\n"]).join(kept) + dice.choice(["", "\n"])
        if how == "kill":
            running.kill()
        elif how == "remove":
            batch.out.unlink()
        else:
            saved = tmp_path / "saved" if how == "rename" else batch.out
            saved.write_text(edited)
            saved.replace(batch.out)
        assert running.wait(120) != 0
    batch.run()
    assert batch.texts() == [answer["text"] for answer in cluster.reference(bodies)]
    assert json.loads(moehub("usage", "--dir", cluster.dir, "--json").stdout)["total"]["requests"] == 200


def test_an_answer_to_another_body_is_not_passed_off(shared_cluster, tmp_path):
    batch = Batch(shared_cluster, tmp_path, [completion(1), completion(2)])
    batch.run()
    batch.write([completion(1), completion(3)])
    refused = batch.run(check=False)
    assert refused.returncode == 1 and 'answers another request than the input\'s "1"' in refused.stderr


def test_long_integers_and_rare_line_breaks_stay_as_they_are(shared_cluster, tmp_path):
    values = [89441000301234567891, "a\u2028b\x85c"]
    formats = [
        {"type": "json_schema", "json_schema": {"name": "a", "schema": {"const": it}}} for it in values
    ]
    batch = Batch(
        shared_cluster, tmp_path, [{"prompt": "a", "max_tokens": 50, "response_format": it} for it in formats]
    )
    batch.run()
    assert [json.loads(text) for text in batch.texts()] == values
    assert len(batch.out.read_text().splitlines()) == 2


def test_an_unstored_stream_is_kept_until_its_line_is_written(shared_cluster, tmp_path):
    batch = Batch(shared_cluster, tmp_path, [completion(1, store=False, n=2)])
    with batch.given.open("a") as file:
        file.write("\n" + line("1", {"input": "a", "max_output_tokens": 16, "store": False}, "/v1/responses"))
    batch.run()
    responses = responses_in(batch.out)
    assert responses["1"]["body"]["store"] is True
    streams = [stream for it in responses.values() for stream in it["request_id"].split(",")]
    assert [shared_cluster.coordinators[0].resume(stream).status for stream in streams] == [404] * 3


def test_a_cancelled_request_gets_a_new_stream_once_its_line_is_deleted(start_cluster, tmp_path):
    cluster = start_cluster(rtt_ms=4)
    batch = Batch(cluster, tmp_path, [completion(1)])
    batch.run()
    next_key = {"Idempotency-Key": json.loads(batch.out.read_text())["id"][:42] + "-2"}
    body, node = completion(2, max_tokens=1000), cluster.coordinators[0]
    assert node.cancel(node.stream(body | {"service_tier": "flex"}, headers=next_key).stream_id).status == 200
    batch.write([body])
    for status in (409, 200):
        batch.out.write_text("")
        batch.run(check=False)
        assert responses_in(batch.out)["0"]["status_code"] == status


def test_so_does_one_whose_schema_has_its_properties_in_another_order(shared_cluster, tmp_path):
    for names in ("ab", "ba"):
        schema = {"properties": {name: {"const": 1} for name in names}, "required": ["a", "b"]}
        wanted = {"type": "json_object", "schema": schema | {"type": "object"}}
        batch = Batch(
            shared_cluster, tmp_path, [{"prompt": "a", "max_tokens": 99, "response_format": wanted}]
        )
        batch.out.write_text("")
        batch.run()
        assert "".join(json.loads(responses_in(batch.out)["0"]["body"]["choices"][0]["text"])) == names


def test_an_unstored_batch_can_be_run_any_number_of_times(shared_cluster, tmp_path):
    batch = Batch(shared_cluster, tmp_path, [completion(1, max_tokens=1, store=False)])
    for _ in range(11):
        batch.out.write_text("")
        batch.run()
        assert responses_in(batch.out)["0"]["status_code"] == 200
