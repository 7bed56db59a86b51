"""The faults. Each starts from a whole cluster and stays within what docs/guarantees.md assumes."""

import asyncio
import contextlib
import functools
import itertools
import json
import os
import random
import shutil
import time
from dataclasses import replace
from pathlib import Path

from .damage import HARMS, damage, files_in
from .history import reach
from .nodes import Node, until
from .prompts import COMPLETIONS, RESPONSES
from .reading import COMPLETE, read
from .record import Exchange, Period
from .users import Stream, Users

GATEWAY_HOLD_S = 3  # of a request that no coordinator has taken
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
    "two_holders",
    "stutter",
    "succession",
    "damaged_checkpoints",
    "damaged_store",
    "forgotten_erasure",
    "damaged_in_a_crash",
)
# For a cluster with a gateway. None outlasts the default stall_timeout_s, so the SDK must lose nothing.
PLAIN_FAULTS = (
    "one_worker",
    "one_coordinator",
    "cut_coordinator",
    "cut_coordinator",
    "coordinators_in_turn",
    "all_coordinators",
    "no_majority",
    "no_layer",
    "lost_caches",
    "two_holders",
    "damaged_store",
    "storm",
    "drain",
    "upgrade_coordinators",
    "replace_gateway",
)


def tolerated(fault):
    """Marks a fault throughout which clients of the other nodes get no error."""

    @functools.wraps(fault)
    async def inflict(faults: "Faults", *arguments) -> None:
        with faults.period("tolerated"):
            await fault(faults, *arguments)

    return inflict


def unnoticed(fault):
    """Marks one that only a struck node's own clients may notice, until its repair is over."""
    fault.is_unnoticed = True
    return fault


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
    async def patiently(self, seconds: float | None = None):
        """Gives up quietly: the rules judge what was missed."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds or self.patience_s):
                yield

    async def inflict(self, fault: str) -> None:
        self.current = fault
        with self.period("fault") as period:
            await getattr(self, fault)()
            await self.heal()
            await self.expect_answers(sent_before=period.start)
        if hasattr(getattr(self, fault), "is_unnoticed"):
            self.record.periods.append(replace(period, kind="unnoticed"))

    async def strike(self, nodes: list[Node], kind: str | None = None) -> None:
        for node in nodes:
            node.strike(kind or self.rng.choice(["dead", "frozen"]))
        if not await until(lambda: all(node.is_still() for node in nodes), self.patience_s):
            raise RuntimeError(f"{self.current}: a node outlived its signal")

    async def freeze_for(self, seconds: float, nodes: list[Node]) -> None:
        await self.strike(nodes, "frozen")
        await asyncio.sleep(seconds)
        for node in nodes:
            node.revive()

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
        for node in self.rng.sample(self.cluster.processes, len(self.cluster.processes)):
            node.revive()
        await self.become_whole()
        await self.expect_service()

    async def become_whole(self) -> None:
        async with asyncio.timeout(self.patience_s):
            for node in self.cluster.entrances:
                while not await self.is_whole(node):
                    await asyncio.sleep(0.1)
            for node in self.cluster.gateways:
                while (await self.users.ask("GET", "/health", node)).exchange.status != 200:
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

    async def go_on_for(self, seconds: float) -> None:
        await asyncio.sleep(seconds)
        await self.expect_service()

    async def expect_answers(self, sent_before: float) -> None:
        """Waits for unstreamed and plain POSTs, before a later kill can excuse one that hangs."""
        owed = [e for e in self.record.exchanges if e.awaited and not e.closed and e.sent < sent_before]
        with self.period("must-answer") as period:
            period.start = sent_before
            limit_s = self.record.settings["queue_timeout_s"] + self.patience_s
            await until(lambda: all(e.closed for e in owed), limit_s)

    async def outage(
        self,
        kind: str,
        seconds: float,
        certain_until: float = float("inf"),
        members: list[Node] | None = None,
    ) -> None:
        """Tries new requests, cancels and /health while nothing should be served."""
        users, members = self.users, members or self.cluster.coordinators
        working = [node for node in members if not node.fault]
        with self.period(kind) as period:
            period.end, period.group = certain_until, self.cluster.groups[members[0].name]
            attempts = [users.short_request(node) for node in working]
            attempts += [users.cancel(users.streams[id]) for id in list(+users.followers)[:2]]
            tasks = [asyncio.ensure_future(attempt) for attempt in attempts]
            await asyncio.sleep(seconds)
            for node in working:
                await users.ask("GET", "/health", node)
        if not all(node.is_still() for node in self.cluster.processes if node.fault):
            raise RuntimeError(f"{self.current}: something else woke a frozen node")
        for task in tasks:
            task.cancel()

    async def recall(self) -> None:
        """With every node dead, starts only the coordinators, and reads the latest tokens again."""
        users, crash = self.users, time.monotonic()
        gateways = {node.name for node in self.cluster.gateways}

        def still_open() -> list[Exchange]:
            return [e for e in self.record.exchanges if not e.closed and e.sent <= crash]

        await until(lambda: all(e.node in gateways for e in still_open()), self.patience_s)
        # A gateway keeps an answer that has begun until `stall_timeout_s`, which this wait must not use up.
        await until(lambda: not still_open(), GATEWAY_HOLD_S + self.record.slack_s)
        await asyncio.sleep(0.05)
        for held in (read(e) for e in self.record.exchanges if not e.closed):
            if stream := users.streams.get(held.stream):
                stream.reach = max(stream.reach, reach([held]))
        latest = sorted(
            (s for s in users.streams.values() if s.reach and not s.erased), key=lambda s: s.heard
        )[-80:]
        with self.period("recall") as period:
            period.streams = [stream.id for stream in latest]
            for node in self.cluster.entrances:
                node.revive()
            async with self.patiently():
                await asyncio.gather(*(users.follow(s, s.reach - 1, s.reach) for s in latest))

    @unnoticed
    @tolerated
    async def one_worker(self) -> None:
        await self.strike([self.rng.choice(self.cluster.workers)])
        await self.go_on_for(self.rng.uniform(0, 1.5))

    @unnoticed
    async def one_coordinator(self) -> None:
        victims = self.some_coordinators(majority=False)
        with self.period("tolerated"):
            await self.strike(victims)
            for node in victims:
                if node.exited():
                    node.copy_disk()
            await self.go_on_for(self.rng.uniform(0, 1.5))

    async def no_majority(self) -> None:
        """In any group."""
        group = self.rng.choice(self.cluster.entrances).group
        members = [node for node in self.cluster.entrances if node.group == group]
        await self.strike(self.rng.sample(members, len(members) // 2 + 1))
        await self.outage("no-majority", self.rng.uniform(1, 3.5), members=members)

    async def no_layer(self) -> None:
        """In any group, since another's workers would stand in."""
        names = set()
        for node in {node.group: node for node in self.cluster.entrances}.values():
            status = await self.current_status(node)
            layer = self.rng.randrange(status["layout"]["layers"])
            kind = "span" if status["layout"]["kind"] == "spans" else "shard"
            for part in status["parts"]:
                if part["kind"] == kind and part["layers"][0] <= layer <= part["layers"][1]:
                    names.update(part["holders"])
        restorable = time.monotonic() + self.record.settings["restore_after_s"]
        await self.strike([self.cluster.nodes[name] for name in sorted(names)])
        await self.outage("no-experts", self.rng.uniform(1, 3.5), restorable)

    async def lost_caches(self) -> None:
        """Every worker restarts at once, so every stream must be computed again from its prompt."""
        await self.strike(self.cluster.workers, "dead")

    async def forced_replay(self) -> None:
        """A long answer is under way when every cache is lost, on disk too."""
        prompts, nodes = self.users.prompts, list(self.cluster.nodes.values())
        request = prompts.request(COMPLETIONS, endless=True)
        request.body |= {"prompt": prompts.ids(1100), "max_tokens": 300}
        async with asyncio.timeout(2 * self.patience_s):
            stream, _ = await self.users.post(request, 1)
            await self.strike(nodes, "dead")
            for folder in (folder for node in nodes for folder in list(node.data_dir.glob("checkpoints*"))):
                shutil.rmtree(folder)
            await self.heal()
            await self.users.follow(stream, 0, 100)

    async def long_outage(self) -> None:
        """Outlasts the stall timeout, so that readers are owed an error."""
        if self.rng.random() < 0.5:
            kind, victims = "no-experts", self.cluster.all_workers
        else:
            kind, victims = "no-majority", self.some_coordinators(majority=True)
        await self.strike(victims)
        await self.outage(kind, self.record.settings["stall_timeout_s"] + self.record.slack_s + 0.5)

    @unnoticed
    async def lost_disk(self) -> None:
        victim = self.rng.choice(self.cluster.coordinators)
        await self.strike([victim], "dead")
        victim.lose_disk(roll_back=self.rng.random() < 0.5)

    async def disks_in_turn(self) -> None:
        """Afterwards all that is saved has come through at least one catch-up."""
        for victim in self.rng.sample(self.cluster.coordinators, len(self.cluster.coordinators)):
            await self.strike([victim], "dead")
            victim.lose_disk(roll_back=self.rng.random() < 0.5)
            victim.revive()
            await self.become_whole()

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

    @contextlib.asynccontextmanager
    async def forgetful_witness(self):
        """Gives one of a bare majority. Afterwards it forgets, the rest leave, and the unaware return."""
        unaware = self.some_coordinators(majority=False)
        await self.strike(unaware, "dead")
        wiped, *others = self.rng.sample(self.working(), len(self.working()))
        async with self.patiently():
            yield wiped
        await self.strike([wiped, *others], "dead")
        self.wipe_or_damage(wiped)
        for node in [wiped, *unaware]:
            node.revive()

    async def wiped_witness(self) -> None:
        """A cancel is forgotten, and the client repeats its key."""
        users = self.users
        async with self.forgetful_witness() as witness:
            stream = await self.unfinished_stream(keyed=True, node=witness)
            await users.ask("POST", f"/v1/streams/{stream.id}/cancel", witness)
        async with self.patiently(3):  # long enough for them to go on without the others
            await users.complete(stream.request)

    async def bare_majority(self) -> None:
        """Coordinators die one after another, and only the first returns, with a disk that lags."""
        first, *others = self.some_coordinators(majority=True)
        await self.strike([first], "dead")
        await asyncio.sleep(self.rng.uniform(0, 0.5))
        await self.strike(others, "dead")
        first.revive()
        await self.expect_service()

    async def restart_without_a_peer(self) -> None:
        """A bare majority, some of it restarted and some behind, must do all that a whole group does."""
        users, coordinators = self.users, self.cluster.coordinators
        await self.strike(self.some_coordinators(majority=False), "dead")
        async with asyncio.timeout(self.patience_s):
            older = await asyncio.gather(*(self.unfinished_stream(keyed) for keyed in (False, True) * 2))
            turn, *_ = await users.complete(users.prompts.request(RESPONSES))
        staying = self.some_coordinators(majority=True)
        spared = self.rng.sample(staying, self.rng.randrange(len(staying)))
        await self.strike([node for node in coordinators if node not in spared], "dead")
        for node in staying:
            node.revive()
        await self.expect_service()
        async with self.patiently():
            for node in staying:
                while not (await self.current_status(node))["caught_up"]:
                    await asyncio.sleep(0.1)
        follow_up = users.prompts.request(RESPONSES)
        follow_up.body |= {"previous_response_id": f"resp_{turn.stream}", "input": "And?"}
        with self.period("recovered"):
            async with self.patiently():
                for stream in older:
                    await users.cancel(stream, self.rng.choice(staying))
                    await users.follow(stream, 0)
                    await users.erase(stream, self.rng.choice(staying))
                    await users.seek_erased(stream)
                await users.complete(follow_up, self.rng.choice(staying))
                for node in staying:
                    await users.ask("GET", "/usage", node)

    async def unfinished_stream(self, keyed: bool, node: Node | None = None) -> Stream:
        prompts = self.users.prompts
        request = replace(prompts.request(endless=True), key=prompts.key() if keyed else None)
        request.body["max_tokens" if "max_tokens" in request.body else "max_output_tokens"] = 400
        stream, _ = await self.users.post(request, 1, node)
        return stream

    async def storm(self) -> None:
        await self.rain_blows([self.cluster.coordinators, self.cluster.workers])

    async def rain_blows(self, kinds: list[list[Node]]) -> None:
        """They land during the recovery from earlier ones."""
        for _ in range(20):
            node = self.rng.choice(self.rng.choice(kinds))
            if not node.fault:
                await self.strike([node])
            for other in itertools.chain(*kinds):
                if other.fault and self.rng.random() < 0.35:
                    other.revive()
            await asyncio.sleep(self.rng.uniform(0, 0.25))

    async def frozen_team(self) -> None:
        """Every stream turns to the one worker that is left, and then the others return with its rows."""
        workers = self.cluster.workers
        await self.freeze_for(self.rng.choice([0.5, 1.5]), self.rng.sample(workers, len(workers) - 1))

    async def overlapping_faults(self) -> None:
        """Several nodes, each struck in its own way and for its own time. Then all is quiet for a while."""
        rng, cluster = self.rng, self.cluster

        async def blow(node: Node, kind: str, seconds: float) -> None:
            if kind == "cut":
                node.cut_off(["nodes"])
            else:
                node.strike("dead" if kind == "wiped" else kind)
            await asyncio.sleep(seconds)
            if kind == "wiped" and node in cluster.workers and await until(node.exited, self.patience_s):
                node.lose_disk(roll_back=False)
            node.revive()

        async with asyncio.TaskGroup() as blows:
            for _ in range(rng.randint(3, 7)):
                role = cluster.workers if rng.random() < 0.7 else cluster.coordinators
                kind = rng.choice(["dead", "dead", "wiped", "frozen", "frozen", "draining", "cut", "cut"])
                seconds = rng.choice([0.02, 0.1, 0.3, 1, 2, 4, 7]) * rng.uniform(0.7, 1.2)
                for node in rng.sample(role, rng.choice([1, 1, 1, 1, 2, 2, 3, len(role)])):
                    if not node.fault:
                        blows.create_task(blow(node, kind, seconds))
                await asyncio.sleep(0.01 + rng.expovariate(1.5))

    @unnoticed
    async def drain(self) -> None:
        await self.strike(
            [self.rng.choice(self.cluster.coordinators), self.rng.choice(self.cluster.workers)], "draining"
        )
        await self.expect_service()

    async def current_status(self, node: Node | None = None) -> dict:
        async with asyncio.timeout(self.patience_s):
            while not (status := await self.status(node or self.cluster.coordinators[0])):
                await asyncio.sleep(0.1)
        return status

    async def holders(self) -> list[Node]:
        """Those of one span, or of one shard where coordinators run the spans, shuffled."""
        status = await self.current_status()
        kind = "shard" if status["layout"]["kind"] == "per-layer" else "span"
        names = self.rng.choice([part["holders"] for part in status["parts"] if part["kind"] == kind])
        return [self.cluster.nodes[name] for name in self.rng.sample(names, len(names))]

    async def two_holders(self) -> None:
        """With a third holder of everything that they held, clients get no error."""
        victims = (await self.holders())[:2]
        parts = [set(part["holders"]) for part in (await self.current_status())["parts"] if part["holders"]]
        if all(part - {node.name for node in victims} for part in parts):
            with self.period("tolerated"):
                await self.strike(victims, "dead")
                await self.expect_service()
        else:
            await self.strike(victims, "dead")

    @unnoticed
    async def stutter(self) -> None:
        """Short freezes, after which a runner and its standby have both begun the same steps."""
        victim, *_ = await self.holders()
        with self.period("tolerated"):
            for _ in range(12):
                await self.freeze_for(self.rng.choice([0.005, 0.02, 0.06, 0.2]), [victim])
                await asyncio.sleep(self.rng.uniform(0, 0.1))

    async def succession(self) -> None:
        """A holder takes over, and is lost while it hands the streams back."""
        first, second, *_ = await self.holders()
        await self.strike([first])
        await asyncio.sleep(self.rng.uniform(0.3, 1))
        first.revive()
        await self.become_whole()
        await asyncio.sleep(self.rng.uniform(0, 0.2))
        await self.strike([second])
        await self.expect_service()

    def harm(self, node: Node, path: Path, others: list[Path]) -> Period:
        harm, now = self.rng.choice(HARMS), time.monotonic()
        damage(path, harm, others, self.rng)
        self.record.periods.append(Period("damaged", now, now, node.name, note=f"{harm} {path.name}"))
        return self.record.periods[-1]

    def harm_store(self, victim: Node) -> Period:
        """A file that is mixed up may get the contents of a peer's."""
        files = files_in(victim.data_dir)
        records = [path for path in files if path.suffix in (".log", ".sst")]
        others = files_in(self.rng.choice(self.cluster.coordinators).data_dir) or files
        return self.harm(victim, self.rng.choice(self.rng.choice([files, records]) or files), others)

    def wipe_or_damage(self, victim: Node) -> None:
        if self.rng.random() < 0.5:
            victim.lose_disk(roll_back=False)
        else:
            self.harm_store(victim)

    async def damaged_checkpoints(self) -> None:
        """Every worker restarts, and finds most of its caches on disk wrong."""
        await self.strike(self.cluster.workers, "dead")
        for node in self.cluster.workers:
            files = files_in(node.data_dir / "checkpoints")
            for path in files:
                if self.rng.random() < 0.7:
                    self.harm(node, path, files)

    @unnoticed
    async def damaged_store(self) -> None:
        """One of a coordinator's files goes bad, while it runs or while it is stopped."""
        victim = self.rng.choice(self.cluster.coordinators)
        running = self.rng.random() < 0.5
        if not running:
            await self.strike([victim], "dead")
        damaged = self.harm_store(victim)
        if running:
            await asyncio.sleep(self.rng.uniform(0, 6))
            # A start finds what the scan has not yet, so the next fault meets no damaged disk.
            await self.strike([victim], "dead")
            damaged.end = time.monotonic()
        for _ in range(self.rng.choice([0, 0, 3])):  # deaths during the check and the salvage
            victim.revive()
            await asyncio.sleep(self.rng.uniform(0, 0.5))
            await self.strike([victim], "dead")

    async def damaged_in_a_crash(self) -> None:
        """A bare majority has the newest tokens when every node dies, and one of its stores goes bad."""
        await self.strike(self.some_coordinators(majority=False), "dead")
        await self.expect_service()
        victim = self.rng.choice(self.working())
        await self.strike(list(self.cluster.nodes.values()), "dead")
        self.harm_store(victim)
        await self.recall()

    async def forgotten_erasure(self) -> None:
        """An erasure is forgotten, and the other coordinators have the stream."""
        users = self.users
        stream, _ = await users.post(replace(users.prompts.request(), key=users.prompts.key()))
        async with self.forgetful_witness() as witness:
            await users.erase(stream, witness)
        async with self.patiently(5):
            while True:
                await users.seek_erased(stream)
                await asyncio.sleep(0.1)

    @unnoticed
    async def cut_coordinator(self) -> None:
        sides = self.rng.choice([["nodes"], ["gateway"], ["nodes", "gateway"]])
        with self.period("tolerated"):
            self.rng.choice(self.cluster.coordinators).cut_off(sides)
            await asyncio.sleep(self.rng.uniform(0.5, 5))

    async def lagging_links(self) -> None:
        """All that a coordinator sends and gets comes in bursts, up to two seconds late."""
        victim = self.rng.choice(self.cluster.coordinators)
        for _ in range(4):
            victim.cut_off(self.rng.choice([["nodes"], ["gateway"], ["nodes", "gateway"]]))
            await asyncio.sleep(self.rng.choice([0.1, 0.5, 0.9, 2]))
            victim.revive()
            await asyncio.sleep(0.02)

    async def coordinators_in_turn(self) -> None:
        """Answers move to a coordinator that is then struck itself."""
        for node in self.rng.sample(self.cluster.coordinators, len(self.cluster.coordinators)):
            await self.strike([node])
            await asyncio.sleep(self.rng.uniform(0, 0.4))
            node.revive()
            await asyncio.sleep(self.rng.uniform(0, 0.2))

    async def all_coordinators(self) -> None:
        await self.strike(self.cluster.coordinators)
        await self.outage("no-majority", self.rng.uniform(0, 3))

    async def replace_gateway(self) -> None:
        await self.strike(self.cluster.gateways, self.rng.choice(["dead", "draining", "draining"]))

    async def calm(self) -> None:
        """Lets finished, cancelled and parked streams gather on the disks."""
        await asyncio.sleep(5)

    async def cold_restart(self) -> None:
        await self.strike(list(self.cluster.nodes.values()), "dead")
        if self.cluster.upgrades:
            self.record.periods.append(Period("earlier", 0, time.monotonic()))
        await self.recall()

    @unnoticed
    async def rolling_restart(self) -> None:
        await self.restart_in_turn(list(self.cluster.nodes.values()))

    @unnoticed
    async def upgrade_coordinators(self) -> None:
        await self.restart_in_turn(self.cluster.coordinators)

    async def restart_in_turn(self, nodes: list[Node]) -> None:
        """The restarts of `moehub deploy`. Only a draining coordinator's own clients may get an error."""
        for node in self.rng.sample(nodes, len(nodes)):
            with self.period("tolerated"):
                with self.period("draining") as period:
                    period.node = node.name
                    await self.drain_by_command(node)
                    await self.strike([node], "draining")
                node.revive()
                await self.become_whole()
            await self.expect_service()

    async def drain_by_command(self, node: Node) -> None:
        if complaint := await self.command("drain", node.name, "--url", self.rng.choice(self.working()).url):
            self.record.periods.append(Period("undrained", time.monotonic(), node=node.name, note=complaint))

    async def command(self, *arguments: object) -> str | None:
        """Runs moehub as the admin, and returns what it said if it failed."""
        process = await asyncio.create_subprocess_exec(
            *(self.cluster.program, *map(str, arguments)),
            env=os.environ | {"MOEHUB_API_KEY": self.cluster.key},
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.STDOUT,
        )
        output, _ = await process.communicate()
        return f"{arguments}: {output.decode()}" if process.returncode else None
