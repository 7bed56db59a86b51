#!/usr/bin/env python3
"""What the stock OpenAI SDK sees through a gateway when a group's workers, a rack or a site are lost.

    bench/large_losses.py build/moehub [workers-kill site-cut ...]

There are three groups on three racks or sites. Retries are off, half of the requests have an Idempotency-Key,
and every answer is compared with `moehub reference`. Cuts need `haproxy`, as in plain_clients.py.
"""

import argparse
import contextlib
import gc
import itertools
import json
import multiprocessing
import os
import random
import re
import signal
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import openai
from local_cluster import local_cluster
from plain_clients import Trial, sdk

LOSSES = [f"{what}-{how}" for what in ("workers", "rack", "site") for how in ("kill", "freeze", "cut")]
SECONDS_BEFORE_AND_AFTER = 6


@dataclass
class Exchange:
    body: dict[str, Any]
    times: list[float] = field(default_factory=lambda: [time.monotonic()])  # of the request and each token
    text: str = ""
    error: str = ""


def ask(client: openai.OpenAI, seed: int, prompt_tokens: int) -> Exchange:
    prompt = [3 + (seed * 7919 + i * i) % 4000 for i in range(prompt_tokens)]
    exchange = Exchange(
        {"prompt": prompt, "max_tokens": 100 + seed * 37 % 200, "seed": seed, "ignore_eos": True}
    )
    key = {"Idempotency-Key": f"key-{seed}"} if seed % 2 else {}
    try:
        for chunk in client.completions.create(
            model="fernhollow", prompt="", stream=True, extra_body=exchange.body, extra_headers=key
        ):
            exchange.times.append(time.monotonic())
            exchange.text += chunk.choices[0].text
    except Exception as error:  # noqa: BLE001 - a broken stream raises the HTTP library's own errors
        exchange.error = str(error)
    return exchange


class Loss(Trial):
    def processes_to_strike(self, loss: str) -> list[int]:
        tables = tomllib.loads(self.config.read_text())["node"]
        if loss.startswith("site"):
            lost = {table["name"] for table in tables if table["site"] == "site1"}
        elif loss.startswith("rack"):
            lost = {table["name"] for table in tables if table["machine"] == tables[1]["machine"]}
        else:
            lost = {
                table["name"] for table in tables if table["role"] == "worker" and table.get("group") == 1
            }
        nodes = json.loads((self.folder / "nodes.json").read_text())["nodes"]
        if not loss.endswith("cut"):
            return [node["pid"] for node in nodes if node["name"] in lost]

        fronts = self.carry("cut", [table["link"] for table in tables])
        text = self.config.read_text()
        for side, path in ((False, self.config), (True, self.folder / "lost.toml")):
            far = [table["link"] for table in tables if (table["name"] in lost) != side]
            path.write_text(re.sub(f'({"|".join(far)})(?=")', lambda old: fronts[old[0]], text))
        for node in nodes:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(1)
        for node in nodes:
            if node["name"] in lost:
                node["argv"][node["argv"].index("--config") + 1] = str(self.folder / "lost.toml")
            self.spawn(*node["argv"])
        for node in nodes:
            self.command("wait", "--config", str(self.config), node["name"])
        return [self.carriers["cut"]]

    def measure(self, loss: str, users: int, prompt_tokens: int) -> str:
        struck = self.processes_to_strike(loss)

        def strike() -> None:
            for pid in struck:
                os.kill(pid, signal.SIGKILL if loss.endswith("kill") else signal.SIGSTOP)
                if not loss.endswith("kill"):
                    self.stack.callback(os.kill, pid, signal.SIGKILL)

        exchanges, lost_at = serve_through(strike, self.start_gateway(), users, prompt_tokens)
        model = json.loads((self.folder / "nodes.json").read_text())["model"]
        return f"{loss:15} {describe(exchanges, len(unlike_reference(self, model, exchanges)), lost_at)}"


def live(url: str, prompt_tokens: int, over: threading.Event) -> list[Exchange]:
    """One user, in a process of its own: Python's lock and collector would add pauses of their own."""
    gc.disable()
    client = sdk(url)
    return [ask(client, random.getrandbits(48), prompt_tokens) for _ in iter(over.is_set, True)]


def serve_through(
    event: Callable[[], None], url: str, users: int, prompt_tokens: int
) -> tuple[list[Exchange], float]:
    """Gives every exchange, and the time at which the event began."""
    with (
        multiprocessing.Manager() as manager,
        ProcessPoolExecutor(users) as pool,
        contextlib.ExitStack() as ending,
    ):
        over = manager.Event()
        ending.callback(over.set)
        lives = [pool.submit(live, url, prompt_tokens, over) for _ in range(users)]
        time.sleep(SECONDS_BEFORE_AND_AFTER)
        began = time.monotonic()
        event()
        time.sleep(SECONDS_BEFORE_AND_AFTER)
    return [one for life in lives for one in life.result()], began


def unlike_reference(trial: Trial, model: str, exchanges: list[Exchange]) -> list[Exchange]:
    whole = [one for one in exchanges if not one.error]
    bodies = "".join(json.dumps(one.body) + "\n" for one in whole)
    expected = trial.command("reference", "--model", model, "--threads", "8", lines=bodies).splitlines()
    return [one for one, line in zip(whole, expected, strict=True) if one.text != json.loads(line)["text"]]


def describe(exchanges: list[Exchange], wrong: int, event_at: float) -> str:
    whole = [one for one in exchanges if not one.error]

    def longest(times: slice) -> str:
        waits = [pair for one in whole for pair in itertools.pairwise(one.times[times])]
        before = max(
            (end - start for start, end in waits if event_at - 3 < start and end < event_at), default=0
        )
        after = max(end - start for start, end in waits if end >= event_at)
        return f"{1000 * before:.0f} ms before and {1000 * after:.0f} after"

    return (
        f"{len(exchanges) - len(whole)} of {len(exchanges)} failed, {wrong} wrong; "
        f"longest pause {longest(slice(1, None))}; first token {longest(slice(2))} "
        f"{ {one.error[:100] for one in exchanges if one.error} or '' }"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("losses", nargs="*", help=", ".join(LOSSES))
    parser.add_argument("--users", type=int, default=60)
    parser.add_argument("--prompt-tokens", type=int, default=50)
    parser.add_argument("--rtt-ms", default="8")
    arguments = parser.parse_args()
    if unknown := set(arguments.losses) - set(LOSSES):
        parser.error(f"no such loss: {', '.join(unknown)}")
    shape = ["--groups", "3", "--workers", "18", "--set", "workers.max_expert_share=24/48"]
    for loss in arguments.losses or LOSSES:
        places = "--racks=3" if loss.startswith("rack") else "--sites=3"
        with (
            local_cluster(arguments.moehub, *shape, places, rtt_ms=arguments.rtt_ms) as folder,
            contextlib.ExitStack() as stack,
        ):
            trial = Loss(arguments.moehub, folder, stack)
            print(trial.measure(loss, arguments.users, arguments.prompt_tokens), flush=True)


if __name__ == "__main__":
    main()
