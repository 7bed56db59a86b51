"""`moehub batch` answers each request once, whatever is restarted."""

import json

import pytest
from harness import MOEHUB, completion, moehub, wait_until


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
