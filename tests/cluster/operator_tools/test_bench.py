"""`moehub bench` and `moehub check` report what happened, also when it is bad."""

import contextlib
import json
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from harness import REPOSITORY, completion, moehub, wait_until


class LyingServer(BaseHTTPRequestHandler):
    """Answers every request with token 7 at the server's `indexes`, then its `ending`."""

    protocol_version = "HTTP/1.1"

    def reply(self, text):
        self.send_response(200)
        self.send_header("X-Stream-Id", uuid.uuid4().hex)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        self.reply(json.dumps({"data": [{"id": "tiny"}]}))

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        chunks = [{"token_index": index, "choices": [{"token_ids": [7]}]} for index in self.server.indexes]
        self.reply("".join(f"data: {json.dumps(chunk)}\n\n" for chunk in chunks) + self.server.ending)


ENDING = 'data: {"choices":[{"finish_reason":"length"}]}\n\ndata: [DONE]\n\n'


@pytest.mark.parametrize(
    ("indexes", "ending", "rule"),
    [([0, 1, 2], ENDING, "reference"), ([0, 2], ENDING, "order"), ([0, 1], "", "never-silent")],
)
def test_bench_fails_on_a_server_that_lies(tmp_path, indexes, ending, rule):
    moehub("synth", "--preset", "tiny", "--out", tmp_path / "model")
    with ThreadingHTTPServer(("127.0.0.1", 0), LyingServer) as server:
        server.indexes, server.ending = indexes, ending
        threading.Thread(target=server.serve_forever, daemon=True).start()
        target = ["--url", f"http://127.0.0.1:{server.server_port}", "--model", tmp_path / "model"]
        done = moehub("bench", *target, "--requests", 2, "--max-tokens", 3, "--prompt-tokens", 5, check=False)
        server.shutdown()
    assert done.returncode == 1
    assert f"{rule}: stream" in done.stderr


class SlowServer(LyingServer):
    """Sends the server's `comments`, ten a second, before a whole answer."""

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        comments = [f": {comment}\n\n" for comment in self.server.comments]
        self.send_response(200)
        self.send_header("X-Stream-Id", uuid.uuid4().hex)
        self.send_header("Content-Length", str(len("".join(comments) + ENDING)))
        self.end_headers()
        with contextlib.suppress(ConnectionError):
            for text in [*comments, ENDING]:
                self.wfile.write(text.encode())
                time.sleep(0.1)


@pytest.mark.parametrize(
    ("comments", "patience", "completed", "silences"),
    [
        (["computing"] * 40, 120, 1, 0),
        (["waiting"] * 100, 120, 0, 1),
        (["computing"] * 5 + ["waiting"] * 100, 120, 0, 1),
        (["computing"] * 100, 3, 0, 0),
    ],
)
def test_only_a_prompt_that_gets_further_is_no_silence(comments, patience, completed, silences):
    with ThreadingHTTPServer(("127.0.0.1", 0), SlowServer) as server:
        server.comments = comments
        threading.Thread(target=server.serve_forever, daemon=True).start()
        limits = ["--silence-limit", 2, "--patience", patience, "--frozen-after", 60]
        target = ["--url", f"http://127.0.0.1:{server.server_port}", "--requests", 1, "--max-tokens", 3]
        report = json.loads(moehub("bench", *target, *limits, "--json", check=False).stdout)
        server.shutdown()
    assert (report["completed"], report["failed"]) == (completed, 1 - completed)
    assert sum("silent" in cause for cause in report["failures"]) == silences


class EndlessServer(LyingServer):
    """Sends a token and then a flood of comments, so that clients are busy reading when the run ends."""

    def do_POST(self):
        if self.path.endswith("/cancel"):
            self.server.cancelled.add(self.path.split("/")[-2])
            with contextlib.suppress(ConnectionError):
                self.reply("{}")
            return
        self.rfile.read(int(self.headers["Content-Length"]))
        stream = uuid.uuid4().hex
        self.server.started.add(stream)
        self.send_response(200)
        self.send_header("X-Stream-Id", stream)
        self.end_headers()
        self.close_connection = True
        with contextlib.suppress(ConnectionError):
            self.wfile.write(b'data: {"token_index": 0, "choices": [{"token_ids": [7]}]}\n\n')
            while True:
                self.wfile.write(b": waiting\n\n" * 10_000)


class ServerForACrowd(ThreadingHTTPServer):
    request_queue_size = 64


def test_a_run_that_ends_while_clients_read_cancels_every_stream():
    with ServerForACrowd(("127.0.0.1", 0), EndlessServer) as server:
        server.started, server.cancelled = set(), set()
        threading.Thread(target=server.serve_forever, daemon=True).start()
        load = ["--users", 16, "--ramp", 0, "--warmup", 0, "--seconds", 0.3, "--frozen-after", 60]
        moehub("bench", "--url", f"http://127.0.0.1:{server.server_port}", *load, check=False)
        server.shutdown()
    assert len(server.started) == 16
    assert server.cancelled == server.started


def test_streams_that_fail_are_counted(start_cluster):
    cluster = start_cluster(rtt_ms=10, set="deadline_s=3")
    report = cluster.bench("--requests", 5, "--max-tokens", 30_000, check=False)
    assert (report["completed"], report["failed"]) == (0, 5)
    assert all("deadline" in cause for cause in report["failures"])


def test_scheduled_faults_are_inflicted_survived_and_plotted(start_cluster, tmp_path):
    cluster = start_cluster(rtt_ms=2)
    cluster.node("c1").expected_alive = False
    faults = ["--fault", "0.5:freeze:c0", "2:wake:c0", "2.5:kill:c1", "3:restart:c1", "--slow-worker", "w0"]
    report = cluster.bench(
        "--users", 12, "--max-tokens", 5000, "--warmup", 0, "--seconds", 4, "--check", 2, *faults
    )
    assert [fault["fault"] for fault in report["faults"]] == ["freeze c0", "wake c0", "kill c1", "restart c1"]
    assert not cluster.node("c1").alive()
    wait_until(cluster.node("c1").healthy, "the new c1")
    cluster.stop()
    assert not cluster.node("c1").healthy()
    assert report["resumes"] >= 4
    assert sum(step["tokens"] for step in report["timeline"]) == report["tokens"]

    (tmp_path / "run.json").write_text(json.dumps(report))
    for kind in ("gaps", "timeline", "scaling", "machines"):
        plot = [
            REPOSITORY / "bench/plot.py",
            kind,
            f"1:4={tmp_path}/run.json",
            "--out",
            tmp_path / f"{kind}.svg",
        ]
        subprocess.run([sys.executable, *plot], check=True)
        assert "<svg" in (tmp_path / f"{kind}.svg").read_text()


def test_generators_with_only_urls_merge_their_reports(shared_cluster, tmp_path):
    files = [tmp_path / "a.json", tmp_path / "b.json"]
    load = ["--users", 3, "--prompt-tokens", 5, "--seconds", 3, "--measure-at", time.time() + 1]
    with ThreadPoolExecutor() as pool:
        pairs = zip(shared_cluster.coordinators, files, strict=False)
        list(pool.map(lambda pair: moehub("bench", "--url", pair[0].url, *load, "--json", pair[1]), pairs))
    parts = [json.loads(file.read_text()) for file in files]
    merged = json.loads(moehub("bench", "--merge", *files, "--json").stdout)
    assert merged["users"] == 6
    assert merged["tokens"] == sum(part["tokens"] for part in parts)
    assert merged["longest_pause_ms"] == max(part["longest_pause_ms"] for part in parts)


def test_a_workload_is_replayed_and_its_history_checked(shared_cluster, tmp_path):
    bodies = [completion(1), {"prompt": "Grüße, world", "max_tokens": 9, "stop": ["e"]}]
    workload, history = tmp_path / "workload.jsonl", tmp_path / "history.jsonl"
    workload.write_text("\ufeff" + "".join(json.dumps(body) + "\r\n\r\n" for body in bodies))
    assert shared_cluster.bench("--workload", workload, "--history", history)["completed"] == 2
    check = ["check", history, "--model", shared_cluster.model]
    assert "2 compared with the reference: 0 violations" in moehub(*check).stdout

    lines = [json.loads(line) for line in history.read_text().splitlines()]
    lines[-1]["tokens"][0] += 1
    history.write_text("".join(json.dumps(line) + "\n" for line in lines))
    done = moehub(*check, check=False)
    assert done.returncode == 1
    assert "unchanged: stream" in done.stderr


@pytest.mark.parametrize(
    ("arguments", "complaint"),
    [
        (["--fault", "1:kill:nobody"], "no node 'nobody'"),
        (["--fault", "soon"], "is not SECOND:"),
        (["--fault", "9:kill:w0", "--seconds", 1], "after the end"),
        (["--max-tokens", 40_000], "no room for a prompt"),
        (["--workload", __file__], "line 1"),
    ],
)
def test_bad_arguments_are_named(shared_cluster, arguments, complaint):
    done = moehub("bench", "--dir", shared_cluster.dir, *arguments, check=False)
    assert done.returncode == 1
    assert complaint in done.stderr
