#!/usr/bin/env python3
"""Times each route and command that users call, on a small and a large input, in several programs by turns.

Every turn has fresh text, so no cache helps. It fails if the programs' answers differ.
"""

import argparse
import contextlib
import functools
import itertools
import json
import random
import statistics
import string
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from local_cluster import SCRATCH, local_cluster

# A prompt's characters and an answer's tokens.
SIZES = {"small": (20, 8), "large": (8000, 256)}
PROMPT_FIELDS: dict[str, Callable[[str], dict[str, Any]]] = {
    "completions": lambda text: {"prompt": text},
    "chat/completions": lambda text: {"messages": [{"role": "user", "content": text}]},
    "responses": lambda text: {"input": text},
}
ANSWER_FIELDS = {"text", "content", "delta", "tokens"}


class Cluster:
    def __init__(self, moehub: Path, folder: Path) -> None:
        self.moehub, self.folder = moehub, folder
        listed = json.loads((folder / "nodes.json").read_text())
        coordinator = next(node["url"] for node in listed["nodes"] if node["role"] == "coordinator")
        self.urls = {"coordinator": coordinator, "gateway": listed["gateway_url"]}

    def post(self, door: str, route: str, body: Any) -> bytes:
        headers = {"Content-Type": "application/json"}
        request = urllib.request.Request(self.urls[door] + route, json.dumps(body).encode(), headers)
        with urllib.request.urlopen(request) as response:
            return bytes(response.read())

    def run(self, *argv: object) -> bytes:
        subprocess.run([self.moehub, *map(str, argv)], capture_output=True, check=True)
        return b"{}"


# From a turn's dice it makes the input, and returns what is timed.
Case = Callable[[Cluster, random.Random], Callable[[], bytes]]


def draw_text(draw: random.Random, characters: int) -> str:
    return "".join(draw.choices(string.ascii_lowercase + " " * 6, k=characters))


def draw_body(draw: random.Random, api: str, size: str) -> dict[str, Any]:
    characters, tokens = SIZES[size]
    return PROMPT_FIELDS[api](draw_text(draw, characters)) | {"max_tokens": tokens, "seed": 1}


def generation(api: str, size: str, stream: bool, door: str) -> Case:
    fields = {"stream": stream, "ignore_eos": True}
    return lambda it, draw: functools.partial(
        it.post, door, f"/v1/{api}", draw_body(draw, api, size) | fields
    )


def tokenizing(characters: int) -> Case:
    return lambda it, draw: functools.partial(
        it.post, "coordinator", "/tokenize", {"prompt": draw_text(draw, characters)}
    )


def schema(properties: int) -> Case:
    def prepare(cluster: Cluster, draw: random.Random) -> Callable[[], bytes]:
        kinds = itertools.cycle(["integer", "string", "boolean"])
        fields = {draw_text(draw, 10): {"type": next(kinds)} for _ in range(properties)}
        named = {"name": "record", "schema": {"type": "object", "properties": fields, "required": [*fields]}}
        body = draw_body(draw, "chat/completions", "small")
        body |= {"max_tokens": 64, "response_format": {"type": "json_schema", "json_schema": named}}
        return functools.partial(cluster.post, "coordinator", "/v1/chat/completions", body)

    return prepare


def batch(requests: int) -> Case:
    def prepare(cluster: Cluster, draw: random.Random) -> Callable[[], bytes]:
        given, answers = cluster.folder / "batch.jsonl", cluster.folder / "answers.jsonl"
        answers.unlink(missing_ok=True)
        with given.open("w") as lines:
            for index in range(requests):
                line = {"custom_id": str(index), "method": "POST", "url": "/v1/completions"}
                print(json.dumps(line | {"body": draw_body(draw, "completions", "small")}), file=lines)
        return functools.partial(cluster.run, "batch", given, "--out", answers, "--dir", cluster.folder)

    return prepare


def importing(checkpoint: Path) -> Case:
    def convert(cluster: Cluster) -> bytes:
        with tempfile.TemporaryDirectory(dir=SCRATCH) as scratch:
            return cluster.run("import", checkpoint, "--out", Path(scratch, "model"))

    return lambda it, _: functools.partial(convert, it)


def plan(options: str) -> Case:
    return lambda it, _: functools.partial(it.run, "plan", *options.split())


def inspection(command: str) -> Case:
    return lambda it, _: functools.partial(it.run, command, "--dir", it.folder)


def idle_cases() -> Iterator[tuple[str, Case]]:
    for api, size, stream, door in itertools.product(
        PROMPT_FIELDS, SIZES, (False, True), ("coordinator", "gateway")
    ):
        yield (
            f"{api}, {size}, {'streamed' if stream else 'whole'}, {door}",
            generation(api, size, stream, door),
        )
    yield from ((f"tokenize {count} characters", tokenizing(count)) for count in (20, 500_000))
    yield from ((f"schema of {count} properties", schema(count)) for count in (2, 200))
    yield from ((f"batch of {count}", batch(count)) for count in (1, 2000))
    yield "plan fernhollow", plan("--preset fernhollow")
    yield "plan full on 128", plan("--preset full --workers 128 --worker-memory 64GiB")
    yield from ((command, inspection(command)) for command in ("status", "streams"))


def answer_in(reply: bytes) -> str:
    """Without ids and times, and however its tokens were grouped into events."""
    parts: list[str] = []

    def collect(fields: dict[str, Any]) -> None:
        parts.extend(str(fields[name]) for name in sorted(ANSWER_FIELDS & {*fields}) if fields[name])

    for line in reply.split(b"\n"):
        if line.startswith((b"{", b"data: {")):
            json.loads(line.removeprefix(b"data: "), object_hook=collect)
    return "".join(parts)


def median_ms(seconds: list[float]) -> str:
    return f"{1e3 * statistics.median(seconds):.1f}" if seconds else "failed"


def compare(name: str, case: Case, clusters: list[Cluster], turns: int) -> None:
    """An older program may lack a command."""
    seconds: dict[Cluster, list[float]] = {cluster: [] for cluster in clusters}
    for turn in range(turns):
        seed, answers = random.getrandbits(32), set()
        for cluster in clusters[:: -1 if turn % 2 else 1]:
            call = case(cluster, random.Random(seed))
            with contextlib.suppress(subprocess.CalledProcessError):
                began = time.perf_counter()
                reply = call()
                seconds[cluster].append(time.perf_counter() - began)
                answers.add(answer_in(reply))
        if len(answers) > 1:
            raise SystemExit(f"{name}: the answers differ.")
    print(f"{name}: {'; '.join(map(median_ms, seconds.values()))}", flush=True)


@contextlib.contextmanager
def under_load(cluster: Cluster) -> Iterator[None]:
    options = ["--quiet", "--ramp=1", "--prompt-tokens=50", "--max-tokens=400"]
    with subprocess.Popen(
        [cluster.moehub, "bench", "--dir", cluster.folder, *options], stdout=subprocess.DEVNULL
    ) as load:
        try:
            time.sleep(3)
            yield
        finally:
            load.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path, metavar="MOEHUB")
    parser.add_argument("--checkpoint", type=Path, help="to time `import` on")
    parser.add_argument("--turns", type=int, default=5)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        clusters = [
            Cluster(it, stack.enter_context(local_cluster(it, "--gateway"))) for it in options.programs
        ]
        print("Median ms of each program")
        for name, case in idle_cases():
            compare(name, case, clusters, options.turns)
        if options.checkpoint:
            compare("import", importing(options.checkpoint), clusters, min(options.turns, 3))
        for cluster in clusters:
            stack.enter_context(under_load(cluster))
        for command in ("status", "streams"):
            compare(f"{command} with 400 streams", inspection(command), clusters, options.turns)


if __name__ == "__main__":
    main()
