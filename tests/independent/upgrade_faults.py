"""The steps of docs/operating/upgrading.md, forwards and back, which should go unnoticed."""

import asyncio
import signal
import time
from pathlib import Path

from .faults import Faults, unnoticed
from .nodes import Node, until
from .record import Period


class UpgradeFaults(Faults):
    first_formats: list[int] | None = None

    async def store_formats(self) -> list[int]:
        return [(await self.current_status(node))["store_format"] for node in self.cluster.entrances]

    async def roll(self, nodes: list[Node], release: Path) -> None:
        self.first_formats = self.first_formats or await self.store_formats()
        for node in self.rng.sample(nodes, len(nodes)):
            if node.argv[0] != release:
                node.argv[0] = release
                await self.restart_in_turn([node])

    @unnoticed
    async def half_an_upgrade(self) -> None:
        """Leaves each release a coordinator and a worker of every group, for the faults that follow."""
        if self.cluster.successor != self.cluster.program:
            self.record.periods.append(Period("two-releases", 0))
        for group in sorted({node.group for node in self.cluster.entrances}):
            for role in (self.cluster.entrances, self.cluster.all_workers):
                nodes = [node for node in role if node.group == group]
                some = self.rng.sample(nodes, self.rng.randint(1, len(nodes) - 1))
                await self.roll(some, self.cluster.successor)

    @unnoticed
    async def rest_of_an_upgrade(self) -> None:
        await self.roll(list(self.cluster.nodes.values()), self.cluster.successor)

    async def change_release(
        self, nodes: list[Node], release: Path, kind: str, number: int | None = None
    ) -> None:
        for node in nodes:
            node.argv[0] = release
            node.strike(kind, number)
        for node in nodes:
            while not await until(node.exited, self.patience_s):
                if not self.is_answering(node):
                    stuck = Period("undrained", time.monotonic(), node=node.name, note="it ran on, idle")
                    self.record.periods.append(stuck)
                    break
        for node in nodes:
            node.revive()

    def is_answering(self, node: Node) -> bool:
        """A draining coordinator finishes its answers, however long they are."""
        since = time.monotonic() - self.record.slack_s
        events = (event for e in self.record.exchanges if e.node == node.name for event in e.events)
        return any(at > since and '"token_index"' in event for at, event in events)

    async def await_catch_up(self, node: Node) -> None:
        async with asyncio.timeout(self.patience_s):
            while not (await self.current_status(node))["caught_up"]:
                await asyncio.sleep(0.1)

    def strand(self, node: Node) -> Period:
        """No worker links with a coordinator of the other release, whose clients are then sent away."""
        self.record.periods.append(Period("cut", time.monotonic(), node=node.name, note="nodes"))
        return self.record.periods[-1]

    async def upgrade_in_step(self) -> None:
        """The three steps for a group in step, with time for its clients to notice each."""
        cluster, release = self.cluster, self.cluster.successor
        if release == cluster.program:
            return
        self.record.periods.append(Period("two-releases", 0))
        first, *others = self.rng.sample(cluster.coordinators, len(cluster.coordinators))
        await self.change_release([first], release, "draining")
        stranded = self.strand(first)
        await self.await_catch_up(first)
        await asyncio.sleep(self.rng.choice([0, 5]))
        left_behind = [self.strand(node) for node in others]
        await self.change_release(cluster.workers, release, "dead", signal.SIGINT)
        async with asyncio.timeout(self.patience_s):
            while not (await self.current_status(first))["health"]["serving"]:
                await asyncio.sleep(0.1)
        stranded.end = time.monotonic()
        await asyncio.sleep(self.rng.choice([0, 5]))
        for node, period in zip(others, left_behind, strict=True):
            await self.change_release([node], release, "draining")
            await self.await_catch_up(node)
            period.end = time.monotonic()

    async def upgrade_in_any_order(self) -> None:
        """It may cost time, but no answer. One coordinator stays behind at first, so that all can go back."""
        cluster, rng = self.cluster, self.rng
        self.record.periods.append(Period("two-releases", 0))
        early = [*cluster.workers, *rng.sample(cluster.coordinators, len(cluster.coordinators) - 1)]
        all_nodes = list(cluster.nodes.values())
        for nodes, release in (
            (early, cluster.successor),
            (early, cluster.program),
            (all_nodes, cluster.successor),
        ):
            for node in rng.sample(nodes, len(nodes)):
                await self.change_release([node], release, "dead")
                await asyncio.sleep(rng.uniform(0, 1.5))
            await asyncio.sleep(2)

    async def give_gateways(self, release: Path) -> None:
        for gateway in self.cluster.gateways:
            gateway.argv[0] = release
        await self.replace_gateway()

    async def upgraded_gateway(self) -> None:
        await self.give_gateways(self.cluster.successor)

    async def gateway_put_back(self) -> None:
        await self.give_gateways(self.cluster.program)

    @unnoticed
    async def going_back(self) -> None:
        """There is no way back once a group has begun a new format."""
        if await self.store_formats() == self.first_formats:
            await self.roll(list(self.cluster.nodes.values()), self.cluster.program)
