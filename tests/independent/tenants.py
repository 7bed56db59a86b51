"""Users with keys of their own, who test what is promised about usage, prefixes, follow-ups and keys."""

import asyncio
import random
import shutil
import time
from pathlib import Path

from .prompts import COMPLETIONS, RESPONSES, Prompts
from .record import Period
from .users import Users

MAX_STREAMS = 2  # of the key `narrow`
REQUESTS_PER_MINUTE = 20  # of the key `slow`
ADMINS_ROUTE = "/admin/nodes/nobody/undrain"  # an admin gets 404
LEAVERS = 30
BLOCK = 128  # prefixes are cached in multiples of this


class Tenants:
    def __init__(self, admin: Users, folder: Path, rng: random.Random):
        self.admin, self.folder, self.rng = admin, folder, rng
        self.record = admin.recorder.record
        self.prompts = Prompts(rng, BLOCK, 60, adjusts=False)
        self.users: dict[str, Users] = {}
        self.leavers = [f"leaver-{number}" for number in range(LEAVERS)]
        self.dismissed = 0
        self.families: list[list[str]] = []
        self.leaving = False

    def move_in(self) -> list:
        """Adds the keys, and returns the habits."""
        terms = {name: [] for name in ("payer-a", "payer-b", "payer-c", "family")}
        terms["narrow"] = ["--max-streams", str(MAX_STREAMS)]
        terms["slow"] = ["--requests-per-minute", str(REQUESTS_PER_MINUTE)]
        terms |= {name: ["--admin"] for name in self.leavers}
        for name, options in terms.items():
            self.users[name] = self.admin.with_new_key(name, options, self.prompts, self.rng)
        # No node reads this copy, so only the cluster itself can remember what is done with it.
        shutil.copy(self.folder / "keys.toml", self.folder / "unpushed.toml")
        habits = [self.auditing, self.dismissing, self.hurrying]
        habits += [self.relying] * len(self.admin.cluster.gateways)
        return habits + 2 * [self.paying, self.erasing_turns, self.trespassing] + 4 * [self.hogging]

    async def live(self, habit) -> None:
        """Finishes what it has begun, so that no request's outcome is left in doubt."""
        while not self.leaving:
            await habit()
            await asyncio.sleep(self.rng.uniform(0.02, 0.15))

    async def auditing(self) -> None:
        await self.admin.ask("GET", "/usage", self.rng.choice(self.admin.cluster.entrances))

    async def read_all_usage(self) -> None:
        for node in self.admin.cluster.entrances:
            while (await self.admin.ask("GET", "/usage", node)).exchange.status != 200:
                await asyncio.sleep(0.1)

    async def paying(self) -> None:
        """Two keys ask, with several salts, for prompts that begin alike."""
        prefix = self.prompts.ids(BLOCK * self.rng.randint(1, 2))
        askers = [(name, salt) for name in ("payer-a", "payer-b") for salt in (None, "x", "y")]
        for name, salt in 2 * self.rng.sample(askers, 3):
            if not self.leaving:
                await self._pay(self.users[name], prefix + self.prompts.ids(self.rng.randint(1, 9)), salt)

    async def _pay(self, user: Users, prompt: list[int], salt: str | None) -> None:
        """Each request has a key and is read to its end, so its client knows just what it has used."""
        request = self.prompts.request(COMPLETIONS)
        request.key = self.prompts.key()
        every_chunk = {"include_usage": True, "continuous_usage_stats": True}
        request.body |= {"prompt": prompt, "cache_salt": salt, "stream_options": every_chunk}
        twins = [user.post(request, 1) for _ in range(self.rng.choice([1, 1, 3]))]
        (stream, _), *_ = await asyncio.gather(*twins)
        if self.rng.random() < 0.3:
            await user.cancel(stream)
        await user.follow(stream, 0)
        if self.rng.random() < 0.3:
            await user.erase(stream)

    async def relying(self) -> None:
        """Sends no Idempotency-Key. A gateway that tries another coordinator must not charge twice."""
        user, request = self.users["payer-c"], self.prompts.request(COMPLETIONS)
        request.key, request.body["stream_options"] = None, {"include_usage": True}
        await user.complete(request, user.cluster.gateways[0])

    async def erasing_turns(self) -> None:
        """Erases one turn of a conversation while more follow-ups are on their way."""
        rng, user, turns = self.rng, self.users["family"], []
        for _ in range(rng.choice([1, 1, 2, 3])):
            await self._add_turn(turns, turns[-1] if turns else None, 0)
        if not turns:
            return
        victim = rng.choice(turns)
        racers = [
            self._add_turn(turns, rng.choice(turns), rng.uniform(0, 0.04)) for _ in range(rng.randint(0, 3))
        ]
        query = rng.choice(["", "", "?follow_ups=erase", "?follow_ups=erase", "?follow_ups=keep"])

        async def delete() -> None:
            await asyncio.sleep(rng.uniform(0, 0.04))
            path = f"/v1/responses/resp_{victim}{query}"
            while (await user.ask("DELETE", path)).exchange.status in (None, 503):
                await asyncio.sleep(0.1)

        await asyncio.gather(delete(), *racers)
        await self._add_turn(turns, rng.choice(turns), 0)
        self.families.append(turns)
        for turn in turns + rng.choice(self.families):
            await user.ask("GET", f"/v1/responses/resp_{turn}{rng.choice(['', '/input_items'])}")

    async def _add_turn(self, turns: list[str], parent: str | None, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        body = {"input": self.prompts.text(8), "max_output_tokens": 3, "seed": self.rng.randrange(2**31)}
        body |= {"stream": self.rng.random() < 0.5, "ignore_eos": True, "return_token_ids": True}
        if parent and self.rng.random() < 0.3:
            item = {"type": "item_reference", "id": f"msg_{parent}"}
            body["input"] = [item, {"role": "user", "content": body["input"]}]
        elif parent:
            body["previous_response_id"] = f"resp_{parent}"
        key = self.rng.choice([None, self.prompts.key()])
        reading = await self.users["family"].ask("POST", RESPONSES, body=body, idempotency_key=key)
        if reading.stream:
            turns.append(reading.stream)

    async def dismissing(self) -> None:
        """Revokes a key or takes its role, while it reads a long answer."""
        await asyncio.sleep(self.rng.uniform(0, 1))
        if self.dismissed == LEAVERS or self.leaving:
            return
        name = self.leavers[self.dismissed]
        self.dismissed += 1
        begun, done, command = (
            ("revoking", "revoked", ["revoke"])
            if self.dismissed % 2
            else ("demoting", "demoted", ["set", "--no-admin"])
        )
        reader = asyncio.ensure_future(self._hold(name, 3000))
        try:
            await asyncio.sleep(0.3)
            self.record.periods.append(Period(begun, time.monotonic(), note=name))
            await self._run_until_confirmed(name, command)
            self.record.periods.append(Period(done, time.monotonic(), note=name))
            await asyncio.wait([reader], timeout=3 * (done == "revoked"))
        finally:
            reader.cancel()

    async def _run_until_confirmed(self, name: str, command: list[str]) -> None:
        files = ["--file", self.folder / "unpushed.toml", "--config", self.folder / "cluster.toml"]
        while True:
            process = await asyncio.create_subprocess_exec(
                *(self.admin.cluster.program, "key", *command, *files, name),
                stdout=asyncio.subprocess.DEVNULL,
                stderr=asyncio.subprocess.DEVNULL,
            )
            if await process.wait() == 0:
                return
            await asyncio.sleep(0.2)

    async def trespassing(self) -> None:
        """Tries a key that has been taken, or will be next, at every door."""
        names = self.leavers[: self.dismissed + 1]
        user = self.users[self.rng.choice(self.rng.choice([names, names[-3:]]))]
        method, path = self.rng.choice([("POST", ADMINS_ROUTE), ("GET", "/usage"), ("POST", COMPLETIONS)])
        body = {"prompt": [5], "max_tokens": 1, "stream": True, "return_token_ids": True}
        fields = {"body": body} if path == COMPLETIONS else {}
        doors = user.cluster.entrances + user.cluster.gateways
        await asyncio.gather(*(user.ask(method, path, door, **fields) for door in doors))

    async def hogging(self) -> None:
        """Holds a stream open for a while, among more clients than the key allows."""
        await self._hold("narrow", self.rng.randint(5, 80))

    async def _hold(self, name: str, tokens: int) -> None:
        request = self.prompts.request(COMPLETIONS, endless=True)
        request.body |= {"prompt": self.prompts.ids(4), "max_tokens": 3000}
        await self.users[name].ask("POST", COMPLETIONS, tokens=tokens, body=request.body)

    async def hurrying(self) -> None:
        await self.users["slow"].short_request()
