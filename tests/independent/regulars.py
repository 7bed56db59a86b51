"""Users who keep the engine busy with a few costly requests, and an admin who looks on."""

import asyncio
import contextlib
import json
import os
import random
import re
import time
from pathlib import Path

from .prompts import COMPLETIONS, Request
from .record import Command, Exchange
from .users import Users

STEADY, LENGTHY, WATCHED = "payer-steady", "payer-lengthy", "payer-watched"
CLASHING = "payer-clashing"
SECRET = "confidential"
COMMAND_LIMIT_S = 60
HAS_ENDED = "no unfinished stream"
ENDING = re.compile(r"has ended after (\d+) tokens: (\w+)")


class Regulars:
    def __init__(self, admin: Users, rng: random.Random, folder: Path):
        self.admin, self.record, self.rng = admin, admin.recorder.record, rng
        self.trace_file = folder / "trace.json"
        self.users: dict[str, Users] = {}
        self.pools: dict[str, list[dict]] = {}  # the reference answers each of their bodies only once

    def move_in(self, habits: tuple[str, ...]) -> list:
        """Adds the keys, and returns the habits."""
        sizes = {  # of prompts and answers
            STEADY: [(3, 250), (40, 100), (150, 250), (290, 40), (400, 200)],
            LENGTHY: [(2300, 30), (4100, 30), (6000, 30)],
            CLASHING: [(4, 20), (300, 20)],
            WATCHED: [(20, 600), (300, 600)],
        }
        for name in (name for name in sizes if name.removeprefix("payer-") in habits):
            self.users[name] = self.admin.with_new_key(name, [], self.admin.prompts, self.rng)
            self.pools[name] = [self._body(*size) for size in sizes[name]]
        return [getattr(self, habit) for habit in habits]

    def _body(self, prompt_tokens: int, max_tokens: int) -> dict:
        body = self.admin.prompts.request(COMPLETIONS, endless=True).body
        body |= {"prompt": self.admin.prompts.ids(prompt_tokens), "max_tokens": max_tokens, "logprobs": 1}
        return body | {"user": SECRET}

    def _request(self, name: str) -> Request:
        """With a salt of its own, nothing of it is cached."""
        body = self.rng.choice(self.pools[name]) | {"cache_salt": f"{SECRET} {self.rng.random()}"}
        return Request(COMPLETIONS, body, body["max_tokens"], self.admin.prompts.key())

    async def steady(self) -> None:
        await self.users[STEADY].complete(self._request(STEADY))

    async def lengthy(self) -> None:
        await self.users[LENGTHY].complete(self._request(LENGTHY))

    async def clashing(self) -> None:
        """One Idempotency-Key comes with two prompts at once. The longer is mostly cached."""
        user, key = self.users[CLASHING], self.admin.prompts.key()
        bodies = [body | {"seed": self.rng.randrange(2**31)} for body in self.pools[CLASHING]]
        requests = [Request(COMPLETIONS, body, body["max_tokens"], key) for body in bodies]

        async def attempt(request: Request) -> None:
            reading = await user.ask("POST", COMPLETIONS, tokens=1, body=request.body, idempotency_key=key)
            if reading.exchange.status == 200:
                await user.complete(request)

        await asyncio.gather(*map(attempt, self.rng.sample(requests, len(requests))))
        await asyncio.sleep(0.1)

    async def watched(self) -> None:
        """The admin lists the stream and cancels it, with a reader or without."""
        user = self.users[WATCHED]
        stream, _ = await user.post(self._request(WATCHED), self.rng.choice([0, 1, 10]))
        async with asyncio.TaskGroup() as group:
            if self.rng.random() < 0.7:
                group.create_task(user.follow(stream, stream.reach))
            await self._run("streams", ["streams", "--json"], stream.id)
            while not await self._cancel(stream.id):
                await asyncio.sleep(0.3)
        await user.follow(stream, 0)

    async def _cancel(self, stream: str) -> bool:
        """Whether it has ended. This is also recorded as the owner's cancel, so that those rules apply."""
        path, now = f"/v1/streams/{stream}/cancel", time.monotonic()
        exchange = Exchange("command", "POST", path, user=WATCHED, sent=now, closed=now, outcome="left")
        self.record.exchanges.append(exchange)
        command = await self._run("cancel", ["streams", "cancel", stream], stream)
        exchange.closed = command.end
        if command.status == 0 and (ending := ENDING.search(command.output)):
            exchange.answered, exchange.status, exchange.outcome = command.end, 200, "whole"
            exchange.reply = json.dumps({"length": int(ending[1]), "finish_reason": ending[2]})
        return command.status == 0 or HAS_ENDED in command.complaint

    async def tracing(self) -> None:
        self.trace_file.unlink(missing_ok=True)
        command = await self._run("trace", ["trace", "--seconds", "0.5", "--out", str(self.trace_file)])
        if command.status == 0:
            events = json.loads(self.trace_file.read_text())["traceEvents"]
            threads = {event["args"]["name"] for event in events if event["name"] == "thread_name"}
            if "awaiting_replies 1" in threads:
                self.record.count("trace of two micro-batches")
            elif "awaiting_replies 0" in threads:
                self.record.count("trace of one micro-batch")
        await asyncio.sleep(0.3)

    async def _run(self, name: str, arguments: list[str], stream: str | None = None) -> Command:
        cluster, start = self.admin.cluster, time.monotonic()
        process = await asyncio.create_subprocess_exec(
            *(cluster.program, *arguments, "--config", cluster.config),
            env=os.environ | {"MOEHUB_API_KEY": cluster.key},
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        output = complaint = b""
        try:
            with contextlib.suppress(TimeoutError):
                output, complaint = await asyncio.wait_for(process.communicate(), COMMAND_LIMIT_S)
        finally:
            if (status := process.returncode) is None:
                process.kill()
                await process.wait()
        command = Command(name, start, time.monotonic(), status, output.decode(), complaint.decode(), stream)
        self.record.commands.append(command)
        return command
