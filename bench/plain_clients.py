#!/usr/bin/env python3
"""What the stock OpenAI SDK sees when a coordinator fails or is upgraded, under the Fernhollow load.

    bench/plain_clients.py build/moehub [FAULT ...]

The SDK's users ask in all three APIs, streamed and not, with retries off. `moehub bench --no-resume` makes
up the rest of the load. Each answer is afterwards compared with a coordinator's answer to the same request.
Needs `haproxy`, which carries the links that are to be cut: while it is stopped nothing passes, and nothing
closes.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import select
import signal
import socket
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import openai
from local_cluster import local_cluster

KINDS = list(itertools.product(("completions", "chat", "responses"), (True, False)))
CUTS = {"cut": ("nodes", "gateway"), "cut-from-nodes": ("nodes",), "cut-from-gateway": ("gateway",)}
THROUGH_GATEWAY = ("none", "kill", "freeze", *CUTS, "upgrade")
DIRECT = ("direct-upgrade", "direct-sigterm")
FAULT_SECONDS = 8


@dataclass
class Answer:
    api: str
    seed: int
    length: int
    text: str = ""
    longest_pause: float = 0
    error: str = ""


def pieces(client: openai.OpenAI, answer: Answer, stream: bool) -> Iterator[str]:
    prompt = " ".join(f"quarter {answer.seed * 31 + i}" for i in range(150))
    extra = {"seed": answer.seed, "ignore_eos": True}
    settings: dict[str, Any] = {"model": "fernhollow", "stream": stream, "extra_body": extra}
    if answer.api == "responses":
        reply = client.responses.create(input=prompt, max_output_tokens=answer.length, **settings)
        deltas = (event.delta for event in reply if event.type == "response.output_text.delta")
        yield from deltas if stream else [reply.output_text]
    elif answer.api == "chat":
        messages: Any = [{"role": "user", "content": prompt}]
        reply = client.chat.completions.create(messages=messages, max_tokens=answer.length, **settings)
        deltas = (chunk.choices[0].delta.content or "" for chunk in reply)
        yield from deltas if stream else [reply.choices[0].message.content]
    else:
        reply = client.completions.create(prompt=prompt, max_tokens=answer.length, **settings)
        yield from (chunk.choices[0].text for chunk in (reply if stream else [reply]))


def ask(client: openai.OpenAI, answer: Answer, stream: bool) -> Answer:
    last = None
    try:
        for piece in pieces(client, answer, stream):
            now = time.monotonic()
            answer.longest_pause = max(answer.longest_pause, now - (last or now))
            answer.text += piece
            last = now
    except Exception as error:  # noqa: BLE001 - a broken stream raises the HTTP library's own errors
        answer.error = str(error)
    return answer


def sdk(url: str) -> openai.OpenAI:
    return openai.OpenAI(base_url=f"{url}/v1", api_key="none", max_retries=0)


def healthy(url: str) -> bool:
    try:
        with urllib.request.urlopen(f"{url}/health", timeout=5):
            return True
    except OSError:
        return False


def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.05)


def free_port() -> int:
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return int(probe.getsockname()[1])


class Trial:
    def __init__(
        self, moehub: Path, folder: Path, stack: contextlib.ExitStack, next_release: Path | None = None
    ) -> None:
        self.moehub, self.folder, self.stack = str(moehub), folder, stack
        self.next_release = str(next_release or moehub)
        self.nodes = json.loads((folder / "nodes.json").read_text())["nodes"]
        self.coordinators = [node for node in self.nodes if node["role"] == "coordinator"]
        self.config = folder / "cluster.toml"
        self.gateway_config = self.config
        self.carriers: dict[str, int] = {}

    def spawn(self, *argv: str) -> int:
        process = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process.pid

    def restart(self, node: dict[str, Any], how: signal.Signals) -> None:
        ended = os.pidfd_open(node["pid"])
        os.kill(node["pid"], how)
        wait_until(lambda: bool(select.select([ended], [], [], 0)[0]))
        node["pid"] = self.spawn(*node["argv"])
        self.command("wait", "--config", str(self.config), node["name"])

    def command(self, *arguments: str, lines: str = "") -> str:
        argv = [self.moehub, *arguments]
        return subprocess.run(argv, input=lines, capture_output=True, text=True, check=True).stdout

    def carry(self, name: str, links: list[str]) -> dict[str, str]:
        """Starts a forwarder, and gives the address that stands for each link."""
        fronts = {link: f"127.0.0.1:{free_port()}" for link in links}
        text = "defaults\n mode tcp\n timeout connect 5s\n timeout client 1h\n timeout server 1h\n"
        for number, (link, front) in enumerate(fronts.items()):
            text += f"listen link{number}\n bind {front}\n server node {link}\n"
        (self.folder / f"{name}.cfg").write_text(text)
        self.carriers[name] = self.spawn("/usr/sbin/haproxy", "-f", str(self.folder / f"{name}.cfg"))
        return fronts

    def make_cuttable(self, node: dict[str, Any]) -> None:
        """The first node's links then go through one forwarder, and the gateway's to it through another."""
        text = self.config.read_text()
        own, *others = links = re.findall(r'^link = "(.*)"', text, re.MULTILINE)
        fronts = self.carry("nodes", links)

        def write(path: Path, changes: dict[str, str]) -> Path:
            path.write_text(re.sub(r'"(.*)"', lambda old: f'"{changes.get(old[1], old[1])}"', text))
            return path

        self.gateway_config = write(self.folder / "gateway.toml", self.carry("gateway", [own]))
        own_file = write(self.folder / "own.toml", {link: fronts[link] for link in others})
        write(self.config, {own: fronts[own]})
        time.sleep(2)  # every node reads the file again
        node["argv"][node["argv"].index("--config") + 1] = str(own_file)
        self.restart(node, signal.SIGKILL)

    def start_gateway(self) -> str:
        address = f"127.0.0.1:{free_port()}"
        self.spawn(self.moehub, "gateway", "--config", str(self.gateway_config), "--listen", address)
        wait_until(lambda: healthy(f"http://{address}"))
        return f"http://{address}"

    def inflict(self, fault: str) -> None:
        if "upgrade" in fault or "sigterm" in fault:
            for node in self.nodes if fault == "upgrade" else self.coordinators:
                if "upgrade" in fault:
                    self.command("drain", "--config", str(self.config), node["name"])
                node["argv"][0] = self.next_release
                self.restart(node, signal.SIGTERM)
                time.sleep(3 if node in self.coordinators else 1)
            return
        struck = [self.carriers[name] for name in CUTS.get(fault, ())]
        struck += [self.coordinators[0]["pid"]] * (fault in ("kill", "freeze"))
        for pid in struck:
            os.kill(pid, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        time.sleep(FAULT_SECONDS)
        for pid in struck * (fault != "kill"):
            os.kill(pid, signal.SIGCONT)
        time.sleep(FAULT_SECONDS / 2)

    def run(self, fault: str, users: int, sdk_users: int) -> str:
        if fault in CUTS:
            self.make_cuttable(self.coordinators[0])
        urls = [node["url"] for node in self.coordinators] if fault in DIRECT else [self.start_gateway()]
        over = threading.Event()

        def live(user: int) -> list[Answer]:
            api, stream = KINDS[user % len(KINDS)]
            clients = [sdk(url) for url in urls]
            answers: list[Answer] = []
            while not over.is_set():
                which = (user // len(KINDS) + len(answers)) % len(urls)
                # As a load balancer would, send no new request to a coordinator that drains.
                while fault in DIRECT and not healthy(urls[which]):
                    which = (which + 1) % len(urls)
                length = 2000 if fault in DIRECT else 400 + 10 * user
                answers.append(ask(clients[which], Answer(api, 1000 * user + len(answers), length), stream))
            return answers

        argv = [
            self.moehub,
            "bench",
            "--url",
            ",".join(urls),
            "--users",
            str(users - sdk_users),
            "--no-resume",
        ]
        argv += ["--measure-at", str(time.time() + 9), "--seconds", "3600", "--json", "--quiet"]
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as load:
            time.sleep(7)
            with ThreadPoolExecutor(sdk_users) as pool:
                lives = [pool.submit(live, user) for user in range(sdk_users)]
                time.sleep(4)
                began = time.monotonic()
                try:
                    self.inflict(fault)
                finally:
                    took = time.monotonic() - began
                    over.set()
                    load.terminate()
                report = json.loads(load.communicate()[0])
        answers = [answer for life in lives for answer in life.result()]
        whole = [answer for answer in answers if not answer.error]
        direct = sdk(self.coordinators[1]["url"])
        with ThreadPoolExecutor(64) as pool:
            again = list(
                pool.map(lambda one: ask(direct, Answer(one.api, one.seed, one.length), False), whole)
            )
        changed = sum(first.text != second.text for first, second in zip(whole, again, strict=True))
        errors = {answer.error[:100] for answer in answers if answer.error}
        return (
            f"{fault:17} {took:4.0f} s  "
            f"SDK: {len(answers) - len(whole)} of {len(answers)} lost, {changed} changed, "
            f"longest pause {1000 * max(answer.longest_pause for answer in answers):.0f} ms  "
            f"others: {report['failed']} of {report['requests']} lost, "
            f"longest pause {report['gap_ms']['max']:.0f} ms, p50 gap {report['gap_ms']['p50']:.0f} ms "
            f"{errors or report['failures'] or ''}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("moehub", type=Path)
    parser.add_argument("faults", nargs="*", help=", ".join(THROUGH_GATEWAY + DIRECT))
    parser.add_argument("--upgrade-to", type=Path, help="another build; default the same one")
    parser.add_argument("--users", type=int, default=400)
    parser.add_argument("--sdk-users", type=int, default=18)
    arguments = parser.parse_args()
    if unknown := set(arguments.faults) - {*THROUGH_GATEWAY, *DIRECT}:
        parser.error(f"no such fault: {', '.join(unknown)}")
    for fault in arguments.faults or THROUGH_GATEWAY + DIRECT:
        with local_cluster(arguments.moehub) as folder, contextlib.ExitStack() as stack:
            trial = Trial(arguments.moehub, folder, stack, arguments.upgrade_to)
            print(trial.run(fault, arguments.users, arguments.sdk_users), flush=True)


if __name__ == "__main__":
    main()
