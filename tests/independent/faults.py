"""The faults. Each starts from a whole cluster and stays within what docs/guarantees.md assumes."""

import asyncio
import contextlib
import json
import os
import random
import time
from dataclasses import replace

from .nodes import Node, until
from .reading import COMPLETE
from .record import Period
from .users import Users

FAULTS = (
    "one_worker",
    "one_coordinator",
    "no_majority",
    "no_layer",
    "lost_caches",
    "lost_disk",
    "everything",
    "lonely_disk",
    "bare_majority",
    "storm",
    "drain",
    "long_outage",
    "wiped_witness",
)
# With one_busy_copy, a worker picked at random is seldom the one that computes.
AIMED_FAULTS = (
    "busy_worker",
    "standby_worker",
    "busy_and_standby",
    "all_busy_workers",
    "stutter",
    "succession",
    "busy_drain",
)


class Faults:
    def __init__(self, users: Users, rng: random.Random, patience_s: float):
        self.users, self.cluster, self.record = users, users.cluster, users.recorder.record
        self.rng, self.patience_s = rng, patience_s
        self.current = "start"

    @contextlib.contextmanager
    def period(self, kind: str):
        period = Period(kind, time.monotonic(), note=self.current)
        self.record.periods.append(period)
        try:
            yield period
        finally:
            period.end = min(period.end, time.monotonic())

    @contextlib.asynccontextmanager
    async def patiently(self):
        """Gives up quietly: the rules judge what was missed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self.patience_s):
                yield

    async def inflict(self, fault: str) -> None:
        self.current = fault
        with self.period("fault") as period:
            await getattr(self, fault)()
            await self.heal()
            await self.expect_answers(sent_before=period.start)

    async def strike(self, nodes: list[Node], kind: str | None = None) -> None:
        for node in nodes:
            node.strike(kind or self.rng.choice(["dead", "frozen"]))
        if not await until(lambda: all(node.is_still() for node in nodes), self.patience_s):
            raise RuntimeError(f"{self.current}: a node outlived its signal")

    def working(self) -> list[Node]:
        return [node for node in self.cluster.coordinators if not node.fault]

    def some_coordinators(self, majority: bool) -> list[Node]:
        return self.rng.sample(self.cluster.coordinators, len(self.cluster.coordinators) // 2 + majority)

    async def status(self, node: Node) -> dict | None:
        exchange = (await self.users.ask("GET", "/status", node)).exchange
        reply, exchange.reply = exchange.reply, None  # long, and no rule reads it
        return json.loads(reply) if reply and exchange.status == 200 else None

    async def is_whole(self, node: Node) -> bool:
        status = await self.status(node)
        if not status or not status["caught_up"] or not status["health"]["serving"]:
            return False
        return all(n["state"] == "up" and not n["loading"] and not n["leaving"] for n in status["nodes"])

    async def heal(self) -> None:
        for node in self.rng.sample(list(self.cluster.nodes.values()), len(self.cluster.nodes)):
            node.revive()
        await self.become_whole()
        await self.expect_service()

    async def become_whole(self) -> None:
        async with asyncio.timeout(self.patience_s):
            for node in self.cluster.entrances:
                while not await self.is_whole(node):
                    await asyncio.sleep(0.1)

    async def expect_service(self) -> None:
        """Waits for a new request to complete, and for every stream that has a reader to move."""
        users = self.users
        with self.period("must-serve") as period:
            async with self.patiently():
                while (await users.short_request(self.rng.choice(self.working()))).ending not in COMPLETE:
                    await asyncio.sleep(0.1)
            since, followed = time.monotonic(), list(+users.followers)

            def stuck() -> list[str]:
                return [id for id in followed if users.followers[id] and users.streams[id].heard < since]

            await until(lambda: not stuck(), self.patience_s)
            period.streams = [id for id in followed if users.streams[id].heard >= since] + stuck()

    async def expect_answers(self, sent_before: float) -> None:
        """Waits for unstreamed POSTs, before a kill of their coordinator can excuse one that hangs."""
        owed = [e for e in self.record.exchanges if e.unstreamed and not e.closed and e.sent < sent_before]
        with self.period("must-answer") as period:
            period.start = sent_before
            limit_s = self.record.settings["queue_timeout_s"] + self.patience_s
            await until(lambda: all(e.closed for e in owed), limit_s)

    async def outage(self, kind: str, seconds: float, certain_until: float = float("inf")) -> None:
        """Tries new requests, cancels and /health while nothing should be served."""
        users = self.users
        with self.period(kind) as period:
            period.end = certain_until
            attempts = [users.short_request(node) for node in self.working()]
            attempts += [users.cancel(users.streams[id]) for id in list(+users.followers)[:2]]
            tasks = [asyncio.ensure_future(attempt) for attempt in attempts]
            await asyncio.sleep(seconds)
            for node in self.working():
                await users.ask("GET", "/health", node)
        for task in tasks:
            task.cancel()

    async def recall(self) -> None:
        """With every node dead, starts only the coordinators, and reads the latest tokens again."""
        users, crash = self.users, time.monotonic()
        await until(lambda: all(e.closed or e.sent > crash for e in self.record.exchanges), self.patience_s)
        await asyncio.sleep(0.05)
        latest = sorted((s for s in users.streams.values() if s.reach), key=lambda s: s.heard)[-80:]
        with self.period("recall") as period:
            period.streams = [stream.id for stream in latest]
            for node in self.cluster.entrances:
                node.revive()
            async with self.patiently():
                await asyncio.gather(*(users.follow(s, s.reach - 1, s.reach) for s in latest))

    async def one_worker(self) -> None:
        with self.period("tolerated"):
            await self.strike([self.rng.choice(self.cluster.workers)])
            await asyncio.sleep(self.rng.uniform(0, 1.5))
            await self.expect_service()

    async def one_coordinator(self) -> None:
        victims = self.some_coordinators(majority=False)
        with self.period("tolerated"):
            await self.strike(victims)
            for node in victims:
                if node.exited():
                    node.copy_disk()
            await asyncio.sleep(self.rng.uniform(0, 1.5))
            await self.expect_service()

    async def no_majority(self) -> None:
        await self.strike(self.some_coordinators(majority=True))
        await self.outage("no-majority", self.rng.uniform(1, 3.5))

    async def no_layer(self) -> None:
        status = await self.status(self.cluster.coordinators[0])
        layer = self.rng.randrange(status["layout"]["layers"])
        kind = "span" if status["layout"]["kind"] == "spans" else "shard"
        parts = [
            p for p in status["parts"] if p["kind"] == kind and p["layers"][0] <= layer <= p["layers"][1]
        ]
        restorable = time.monotonic() + self.record.settings["restore_after_s"]
        await self.strike(
            [self.cluster.nodes[name] for name in sorted({h for p in parts for h in p["holders"]})]
        )
        await self.outage("no-experts", self.rng.uniform(1, 3.5), restorable)

    async def lost_caches(self) -> None:
        """Every worker restarts at once, so every stream must be computed again from its prompt."""
        await self.strike(self.cluster.workers, "dead")

    async def long_outage(self) -> None:
        """Outlasts the stall timeout, so that readers are owed an error."""
        if self.rng.random() < 0.5:
            kind, victims = "no-experts", self.cluster.workers
        else:
            kind, victims = "no-majority", self.some_coordinators(majority=True)
        await self.strike(victims)
        await self.outage(kind, self.record.settings["stall_timeout_s"] + self.record.slack_s + 0.5)

    async def lost_disk(self) -> None:
        victim = self.rng.choice(self.cluster.coordinators)
        await self.strike([victim], "dead")
        victim.lose_disk(roll_back=self.rng.random() < 0.5)

    async def everything(self) -> None:
        await self.strike(list(self.cluster.nodes.values()), "dead")
        victim = self.rng.choice(self.cluster.coordinators)
        victim.lose_disk(roll_back=self.rng.random() < 0.5)
        for node in self.cluster.coordinators:
            if node is not victim:
                node.copy_disk()
        await self.recall()

    async def lonely_disk(self) -> None:
        """A coordinator is left alone and then loses its disk, with any token that only it had saved."""
        lonely = self.rng.choice(self.cluster.coordinators)
        await self.strike([node for node in self.cluster.coordinators if node is not lonely], "frozen")
        await self.outage("no-majority", 0.4)
        await self.strike(list(self.cluster.nodes.values()), "dead")
        lonely.lose_disk(roll_back=False)
        await self.recall()

    async def wiped_witness(self) -> None:
        """A bare majority saves a cancel. One is wiped, the rest leave, and the client repeats its key."""
        users = self.users
        unaware = self.some_coordinators(majority=False)
        await self.strike(unaware, "dead")
        wiped, *others = self.rng.sample(self.working(), len(self.working()))
        request = replace(users.prompts.request(endless=True), key=users.prompts.key())
        request.body["max_tokens" if "max_tokens" in request.body else "max_output_tokens"] = 400
        async with self.patiently():
            stream, _ = await users.post(request, 1, wiped)
            await users.ask("POST", f"/v1/streams/{stream.id}/cancel", wiped)
        await self.strike([wiped, *others], "dead")
        wiped.lose_disk(roll_back=False)
        for node in [wiped, *unaware]:
            node.revive()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(3):  # long enough for them to go on without the others
                await users.complete(request)

    async def bare_majority(self) -> None:
        """Coordinators die one after another, and only the first returns, with a disk that lags."""
        first, *others = self.some_coordinators(majority=True)
        await self.strike([first], "dead")
        await asyncio.sleep(self.rng.uniform(0, 0.5))
        await self.strike(others, "dead")
        first.revive()
        await self.expect_service()

    async def storm(self) -> None:
        """Blows that land during the recovery from earlier ones."""
        for _ in range(20):
            node = self.rng.choice(self.rng.choice([self.cluster.coordinators, self.cluster.workers]))
            if not node.fault:
                await self.strike([node])
            for other in self.cluster.nodes.values():
                if other.fault and self.rng.random() < 0.35:
                    other.revive()
            await asyncio.sleep(self.rng.uniform(0, 0.25))

    async def drain(self) -> None:
        await self.strike(
            [self.rng.choice(self.cluster.coordinators), self.rng.choice(self.cluster.workers)], "draining"
        )
        await self.expect_service()

    async def ranked_holders(self) -> list[list[Node]]:
        """Each span's holders: the one that computes most, then the others by how many caches they keep."""
        before = {node: node.processor_time() for node in self.cluster.workers}
        await asyncio.sleep(0.5)
        used = {node: node.processor_time() - then for node, then in before.items()}
        async with asyncio.timeout(self.patience_s):
            while not (status := await self.status(self.cluster.coordinators[0])):
                await asyncio.sleep(0.1)
        streams = {node["name"]: node.get("streams", 0) for node in status["nodes"]}
        spans = []
        for part in status["parts"]:
            busy, *others = sorted(map(self.cluster.nodes.get, part["holders"]), key=used.get, reverse=True)
            spans.append([busy, *sorted(others, key=lambda node: streams[node.name], reverse=True)])
        return self.rng.sample(spans, len(spans))

    def aim(self, holders: list[Node], rank: int) -> Node:
        now, node = time.monotonic(), holders[rank]
        self.record.periods.append(Period("aimed", now, now, node.name, note="standby" if rank else "busy"))
        return node

    async def lose_one(self, rank: int, kind: str | None = None) -> None:
        holders, *_ = await self.ranked_holders()
        with self.period("tolerated"):
            await self.strike([self.aim(holders, rank)], kind)
            await asyncio.sleep(self.rng.uniform(0, 1.5))
            await self.expect_service()

    async def busy_worker(self) -> None:
        await self.lose_one(0)

    async def standby_worker(self) -> None:
        await self.lose_one(1)

    async def busy_drain(self) -> None:
        await self.lose_one(0, "draining")

    async def busy_and_standby(self) -> None:
        """Both caches of every stream go, so a third holder must compute them again."""
        holders, *_ = await self.ranked_holders()
        await self.strike([self.aim(holders, 0), self.aim(holders, 1)])
        if len(holders) > 2:
            await self.expect_service()

    async def all_busy_workers(self) -> None:
        await self.strike([self.aim(holders, 0) for holders in await self.ranked_holders()])
        await self.expect_service()

    async def stutter(self) -> None:
        """Short freezes, after which the busy copy and its standby have both begun the same steps."""
        holders, *_ = await self.ranked_holders()
        busy = self.aim(holders, 0)
        with self.period("tolerated"):
            for _ in range(12):
                await self.strike([busy], "frozen")
                await asyncio.sleep(self.rng.choice([0.005, 0.02, 0.06, 0.2]))
                busy.revive()
                await asyncio.sleep(self.rng.uniform(0, 0.1))

    async def succession(self) -> None:
        """The standby takes over, and is lost while it hands the streams back."""
        holders, *_ = await self.ranked_holders()
        await self.strike([self.aim(holders, 0)])
        await asyncio.sleep(self.rng.uniform(0.3, 1))
        holders[0].revive()
        await self.become_whole()
        await asyncio.sleep(self.rng.uniform(0, 0.2))
        await self.strike([self.aim(holders, 1)])
        await self.expect_service()

    async def calm(self) -> None:
        """Lets finished, cancelled and parked streams gather on the disks."""
        await asyncio.sleep(5)

    async def cold_restart(self) -> None:
        await self.strike(list(self.cluster.nodes.values()), "dead")
        await self.recall()

    async def rolling_restart(self) -> None:
        """The loop of docs/operations.md. Clients get no error from a worker's turn."""
        for node in self.rng.sample(list(self.cluster.nodes.values()), len(self.cluster.nodes)):
            with self.period("tolerated") if node in self.cluster.workers else contextlib.nullcontext():
                await self.drain_by_command(node)
                await self.strike([node], "draining")
                node.revive()
                await self.become_whole()
            await self.expect_service()

    async def drain_by_command(self, node: Node) -> None:
        process = await asyncio.create_subprocess_exec(
            *(self.cluster.program, "drain", node.name, "--url", self.rng.choice(self.working()).url),
            env=os.environ | {"MOEHUB_API_KEY": self.cluster.key},
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output, _ = await process.communicate()
        if process.returncode:
            self.record.periods.append(
                Period("undrained", time.monotonic(), node=node.name, note=output.decode())
            )
