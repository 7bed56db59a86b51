"""Starts, breaks and talks to a local cluster of real processes."""

import atexit
import contextlib
import ctypes
import hashlib
import http.client
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import tomllib
import urllib.parse
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
MOEHUB = str(Path(os.environ.get("MOEHUB", REPOSITORY / "build/moehub")).resolve())
SANITIZED = any(mark in Path(MOEHUB).read_bytes() for mark in (b"__asan_init", b"__tsan_init"))
# Only a hang should reach this, even under a sanitizer on a busy machine.
PATIENCE = float(os.environ.get("MOEHUB_TEST_PATIENCE", "120"))
CRASH_MARKS = ("Sanitizer:", "runtime error:", "broken invariant", "terminate called")
# Coordinators keep their pages here. A test's folder will not do, since it is not on a tmpfs.
PAGES = Path(tempfile.mkdtemp(prefix="moehub-test-", dir="/dev/shm"))
os.environ["MOEHUB_RUNTIME_DIR"] = str(PAGES)
atexit.register(shutil.rmtree, PAGES, ignore_errors=True)


def moehub(*arguments, check=True, timeout=5 * PATIENCE, program=MOEHUB, **options):
    """Runs the binary to its end and returns the CompletedProcess, with text output."""
    argv = [str(program), *map(str, arguments)]
    done = subprocess.run(argv, capture_output=True, text=True, timeout=timeout, check=False, **options)
    assert not any(mark in done.stderr for mark in CRASH_MARKS), done.stderr
    assert not check or done.returncode == 0, f"{argv}\n{done.stdout}\n{done.stderr}"
    return done


def assert_no_crash_in_logs(folder):
    for path in folder.rglob("*.log"):
        text = path.read_text(errors="replace")
        assert not any(mark in text for mark in CRASH_MARKS), f"{path}:\n{text[-20000:]}"


def wait_until(condition, what="the condition", timeout=PATIENCE, interval=0.05):
    """Returns the first true value of condition()."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s for {what}"
        time.sleep(interval)
    return value


def hold_port(port):
    """A socket that keeps other tests from being given the port, and still lets a node listen there."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    with contextlib.suppress(OSError):  # Something listens, which keeps them away too.
        holder.bind(("", port))
    return holder


def free_port():
    """A port that is this process's until it ends."""
    holder = hold_port(0)
    atexit.register(holder.close)
    return holder.getsockname()[1]


def completion(seed, prompt_tokens=20, max_tokens=40, **fields):
    """A /v1/completions body whose prompt and answer follow from `seed`."""
    prompt = random.Random(seed).choices(range(3, 4096), k=prompt_tokens)
    body = {"prompt": prompt, "max_tokens": max_tokens, "seed": seed, "temperature": 0.8, "top_p": 0.95}
    return body | {"ignore_eos": True, "return_token_ids": True} | fields


class Response:
    """One HTTP response on its own connection: `status`, `headers`, then json(), text() or events."""

    def __init__(self, connection):
        self._connection = connection
        self.socket = connection.sock
        self._response = self._connection.getresponse()
        self._text = None
        self.status = self._response.status
        self.headers = self._response.headers
        self.stream_id = self.headers.get("X-Stream-Id")
        self.chunks = []  # every data event read so far, except an error
        self.error = None  # the object under "error"
        self.done = False  # [DONE] came
        self.broken = False  # the connection failed first

    def text(self):
        if self._text is None:
            self._text = self._response.read().decode()
            self.close()
        return self._text

    def json(self):
        return json.loads(self.text())

    def read(self, count=None):
        """Reads server-sent events until `count` tokens have come in all, or to the end. Returns self."""
        assert self.status == 200, f"{self.status} {self.text()}"
        deadline = time.monotonic() + 5 * PATIENCE
        seen = len(self.indexes)
        while not (self.done or self.error or self.broken) and (count is None or seen < count):
            assert time.monotonic() < deadline, "the stream neither ends nor fails"
            try:
                line = self._response.readline()
            except (ConnectionError, http.client.IncompleteRead):
                line = b""
            if not line.endswith(b"\n"):
                self.broken = True
            elif line.strip() == b"data: [DONE]":
                self.done = True
            elif line.startswith(b"data: "):
                event = json.loads(line[6:])
                self.error = event.get("error")
                if not self.error:
                    self.chunks.append(event)
                    seen += "token_index" in event
        if self.done or self.error or self.broken:
            self.close()
        return self

    @property
    def indexes(self):
        return [chunk["token_index"] for chunk in self.chunks if "token_index" in chunk]

    @property
    def _choices(self):
        return [choice for chunk in self.chunks for choice in chunk.get("choices", [])]

    @property
    def tokens(self):
        return [token for choice in self._choices for token in choice.get("token_ids") or []]

    @property
    def finish_reason(self):
        return next(
            (choice["finish_reason"] for choice in self._choices if choice.get("finish_reason")), None
        )

    def close(self):
        self._response.close()
        self._connection.close()


class Node:
    """One process of a cluster, with the fields of its entry in nodes.json."""

    def __init__(self, cluster, entry):
        self._cluster = cluster
        self.name = entry["name"]
        self.role = entry["role"]
        self.pid = entry["pid"]
        self.argv = entry["argv"]
        self.data_dir = Path(entry["data_dir"])
        self.url = entry.get("url")
        self.metrics_url = entry.get("metrics_url")
        self.expected_alive = True
        self.frozen = False
        self._process = None  # once restarted, it is our child

    def __repr__(self):
        return self.name

    def _state_and_threads(self):
        fields = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()
        return fields[0], int(fields[17])

    def alive(self):
        if self._process:
            return self._process.poll() is None
        # A zombie leader can have threads that still hold its sockets and locks.
        try:
            state, threads = self._state_and_threads()
            return state not in "ZX" or threads > 1
        except (FileNotFoundError, ProcessLookupError):
            return False

    def private_bytes(self):
        lines = Path(f"/proc/{self.pid}/status").read_text().splitlines()
        return 1024 * next(int(line.split()[1]) for line in lines if line.startswith("RssAnon"))

    def cpu_seconds(self):
        # /proc rounds the user's and the kernel's time to 10 ms each, so a difference can be 20 ms too high.
        clock = ctypes.c_int()
        assert ctypes.CDLL(None).clock_getcpuclockid(self.pid, ctypes.byref(clock)) == 0
        return time.clock_gettime(clock.value)

    def kill(self, how=signal.SIGKILL):
        """Sends the signal and waits for the process to end."""
        assert self.alive(), f"{self} had died already\n{self._cluster.logs()}"
        self.expected_alive = self.frozen = False
        os.kill(self.pid, how)
        wait_until(lambda: not self.alive(), f"{self} to end")

    def freeze(self):
        """Returns once it has stopped: the other threads run on until one has taken the signal."""
        os.kill(self.pid, signal.SIGSTOP)
        self.frozen = True
        wait_until(lambda: self._state_and_threads()[0] in "TtZ", f"{self} to stop", interval=0.001)

    def wake(self):
        os.kill(self.pid, signal.SIGCONT)
        self.frozen = False

    def wipe(self):
        assert not self.alive()
        shutil.rmtree(self.data_dir)
        self.data_dir.mkdir(mode=0o700)

    def restart(self):
        """Kills it if it runs, and runs its argv again. It does not wait for the node to serve."""
        if self.expected_alive:
            self.kill()
        self._process = self._cluster.spawn(self.argv, f"{self.name}-restarted")
        self.pid = self._process.pid
        self.expected_alive = True

    def forget_page(self):
        for page in PAGES.glob(f"{self.name}-*"):
            page.unlink(missing_ok=True)

    def reboot(self):
        """Restarts it as after its host's reboot, so that nothing proves its disk."""
        self.forget_page()
        self.restart()

    def restart_with_library(self, source, library, *flags):
        """Compiles the C `source` into `library`, whose functions replace the C library's."""
        argv = ["cc", "-shared", "-fPIC", *flags, "-o", library, "-xc", "-"]
        subprocess.run(argv, input=source, text=True, check=True)
        # A sanitizer's runtime would otherwise insist on coming first.
        order = f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"
        self.argv = ["env", f"LD_PRELOAD={library}", order, *self.argv]
        self.restart()

    def _send(self, method, path, body=None, headers=None, key=...):
        """`body` is bytes or a JSON value. `key` defaults to the cluster's; None sends none."""
        key = self._cluster.api_key if key is ... else key
        sent = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {key}"} if key else {})
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body).encode()
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(self.url).netloc, timeout=PATIENCE)
        connection.request(method, path, body, sent | (headers or {}))
        return connection

    def request(self, *arguments, **options):
        return Response(self._send(*arguments, **options))

    def get(self, path, **options):
        return self.request("GET", path, **options)

    def post(self, path, body=None, **options):
        return self.request("POST", path, body, **options)

    def send_only(self, body, **options):
        """Posts a streamed completion, and returns the connection without waiting for an answer."""
        fields = {"model": self._cluster.model_id, "stream": True}
        return self._send("POST", "/v1/completions", fields | body, **options)

    def stream(self, body, **options):
        """Posts a streamed completion and returns once its status line is in."""
        return Response(self.send_only(body, **options))

    def resume(self, stream_id, start=0, **options):
        return self.get(f"/v1/streams/{stream_id}?from={start}", **options)

    def cancel(self, stream_id, **options):
        return self.post(f"/v1/streams/{stream_id}/cancel", **options)

    def times_taken(self, path):
        """How often it has taken a rare path since it started."""
        return sum(map(int, re.findall(rf'name="{path}"}} (\d+)', self.get("/metrics").text())))

    def status(self):
        status = self.get("/status").json()
        if status.get("error", {}).get("param") != "cluster_secret":
            return status
        return self.get("/status", key=self.key_from_secret()).json()

    def key_from_secret(self):
        config = Path(self.argv[self.argv.index("--config") + 1])
        secret = config.parent / tomllib.loads(config.read_text())["secret_file"]
        return hashlib.sha256(b"moehub key commands\n" + secret.read_bytes().strip()).hexdigest()

    def states(self):
        """Each node's state by name, as this coordinator sees it."""
        return {node["name"]: node["state"] for node in self.status()["nodes"]}

    def healthy(self):
        try:
            with contextlib.closing(self.get("/health")) as response:
                return response.status == 200
        except (ConnectionError, http.client.HTTPException):
            return False


def listed(values):
    return values if isinstance(values, list) else [values]


def with_a_trip_for_each_token(options):
    """Tests slow their streams with `rtt_ms`. Two workers would get one span, where no token waits for it."""
    settings = listed(options.get("set") or [])
    groups = options.get("groups") or len(listed(options.get("model") or options.get("preset")))
    is_open = options["layout"] == "spans" and not any(str(it).startswith("spans=") for it in settings)
    if options.get("rtt_ms") and is_open and options["workers"] <= 2 * groups:
        return options | {"set": [*settings, "spans=2"]}
    return options


class Cluster:
    """`moehub up` in a folder, as a context manager.

    Keyword options become flags (rtt_ms=2 is --rtt-ms 2; a list repeats the flag; None omits it), and other
    arguments are passed on. Leaving fails if a node died unasked or any log holds a sanitizer's report.
    """

    def __init__(self, folder, *arguments, env=None, program=None, **options):
        self.folder = Path(folder)
        self.dir = self.folder / "up"
        self.nodes = []
        self._env = os.environ | (env or {})
        self._children = []
        self._ports = []
        self._held_ports = contextlib.ExitStack()
        self._up = None
        # On so small a cluster the planner's choice is close, and would depend on the machine's cores.
        defaults = {"workers": 4, "port": 0, "layout": "spans"}
        defaults |= {} if "model" in options else {"preset": "tiny"}
        self._argv = [str(program or MOEHUB), "up", "--dir", str(self.dir), *map(str, arguments)]
        for name, values in with_a_trip_for_each_token(defaults | options).items():
            for value in listed(values):
                if value is not None:
                    self._argv += [f"--{name.replace('_', '-')}", str(value)]

    def __enter__(self):
        try:
            self.start()
        except BaseException:
            self.stop()
            raise
        return self

    def __exit__(self, *_):
        dead = [node for node in self.nodes if node.expected_alive and not node.alive()]
        self.stop()
        self._held_ports.close()
        print(self.logs())
        assert not dead, f"died unasked: {dead}"
        assert_no_crash_in_logs(self.folder)

    def spawn(self, argv, log_name):
        """Starts a process that ends with the cluster, in a process group of its own."""
        with (self.folder / f"{log_name}.log").open("ab") as log:
            process = subprocess.Popen(
                argv, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=self._env, start_new_session=True
            )
        self._children.append(process)
        return process

    def start(self):
        """Runs `moehub up`, also again after stop(), and waits until every coordinator is healthy."""
        nodes_json = self.dir / "nodes.json"
        nodes_json.unlink(missing_ok=True)
        self._up = self.spawn(self._argv, "up")
        wait_until(lambda: nodes_json.exists() or self._up.poll() is not None, "nodes.json")
        assert nodes_json.exists(), f"moehub up failed\n{self.logs()}"
        described = json.loads(nodes_json.read_text())
        tables = tomllib.loads((self.dir / "cluster.toml").read_text())["node"]
        addresses = [table[key] for table in tables for key in ("link", "api") if key in table]
        addresses += [described["gateway_url"]] if "gateway" in described else []
        self._ports = [int(str(address).rpartition(":")[2]) for address in addresses]
        self.model = described["model"]
        self.model_id = described["model_id"]
        self.api_key = described["api_key"]
        self.nodes = [Node(self, entry) for entry in described["nodes"]]
        self.coordinators = [node for node in self.nodes if node.role == "coordinator"]
        self.workers = [node for node in self.nodes if node.role == "worker"]
        if "gateway" in described:
            fields = {"role": "gateway", "url": described["gateway_url"], "data_dir": self.dir}
            self.gateway = Node(self, described["gateway"] | fields)
            self.nodes.append(self.gateway)
        self.wait_healthy()

    def stop(self):
        for node in self.nodes:
            if node.frozen and node.alive():
                node.wake()
            node.expected_alive = False
        # SIGINT, because SIGTERM asks a node to drain first.
        for process in self._children:
            process.send_signal(signal.SIGINT)
        for process in self._children:
            try:
                process.wait(PATIENCE)
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        self._children.clear()
        while self._ports:
            self._held_ports.enter_context(hold_port(self._ports.pop()))

    def node(self, name):
        return next(node for node in self.nodes if node.name == name)

    def add_node(self, name, role, start=True, **keys):
        """Appends a table to the cluster file. `api` is a port."""
        config = self.dir / "cluster.toml"
        table = {"name": name, "role": role, "link": free_port(), "data_dir": str(self.dir / name)} | keys
        with config.open("a") as file:
            file.write("[[node]]\n" + "".join(f"{key} = {json.dumps(table[key])}\n" for key in table))
        node = self.adopt(table)
        if start:
            node.restart()
        return node

    def adopt(self, table):
        """A node of the cluster file that has not been started."""
        argv = [MOEHUB, "node", "--config", str(self.dir / "cluster.toml"), "--name", table["name"]]
        api = table.get("api")
        url = api and (f"http://{api}" if ":" in str(api) else f"http://127.0.0.1:{api}")
        node = Node(self, table | {"pid": 0, "argv": argv, "url": url})
        node.expected_alive = False
        self.nodes.append(node)
        return node

    def serving(self):
        """The coordinators that have not been killed or frozen."""
        return [node for node in self.coordinators if node.expected_alive and not node.frozen]

    def wait_healthy(self):
        for node in self.serving():
            wait_until(node.healthy, f"{node} to be healthy")

    def wait_calm(self):
        """Until every coordinator serves, has caught up and sees every node up."""
        self.wait_healthy()
        for node in self.serving():
            wait_until(lambda node=node: set(node.states().values()) == {"up"}, f"{node} to see all up")
            wait_until(lambda node=node: node.status()["caught_up"], f"{node} to catch up")

    def bench(self, *arguments, check=True):
        """Runs `moehub bench` with short prompts and returns its JSON report."""
        defaults = [] if "--prompt-tokens" in arguments else ["--prompt-tokens", 20]
        done = moehub("bench", "--dir", self.dir, "--json", *defaults, *arguments, check=check)
        return json.loads(done.stdout)

    def spawn_bench(self, *arguments):
        """The same in the background. After terminate(), its exit code says whether any stream failed."""
        return self.spawn([MOEHUB, "bench", "--dir", str(self.dir), *map(str, arguments)], "bench")

    def logs(self, lines=15):
        """The end of each text log."""
        paths = [path for path in sorted(self.folder.rglob("*.log")) if not path.stem.isdigit()]
        ends = [(path, path.read_text(errors="replace").splitlines()[-lines:]) for path in paths]
        return "\n".join(f"--- {path}\n" + "\n".join(end) for path, end in ends)

    def reference(self, bodies, model=None):
        """The reference's token_ids, text and finish_reason for each body."""
        lines = "".join(json.dumps(body) + "\n" for body in bodies)
        done = moehub("reference", "--model", model or self.model, input=lines)
        return [json.loads(line) for line in done.stdout.split("\n")[:-1]]

    def expected(self, body, model=None):
        return self.reference([body], model)[0]["token_ids"]

    def finish(self, response):
        """Reads a stream begun at index 0 to its end, resuming as a client would; returns all its tokens."""
        tokens = []
        deadline = time.monotonic() + PATIENCE
        stream_id = response.stream_id
        while True:
            if response and response.status == 200:
                response.read()
                assert response.indexes == list(range(len(tokens), len(tokens) + len(response.tokens)))
                tokens += response.tokens
                if response.done:
                    return tokens
                assert response.broken or response.error["resumable"], response.error
            elif response:
                assert response.status in (429, 503), f"{response.status} {response.text()}"
            assert time.monotonic() < deadline, f"stream {stream_id} stopped at {len(tokens)} tokens"
            time.sleep(0.05)
            try:
                response = random.choice(self.serving()).resume(stream_id, len(tokens))
            except ConnectionError:
                response = None
