"""The steps of docs/operating/upgrading.md, forwards and back, which should go unnoticed."""

import asyncio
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

    async def change_release(self, node: Node, release: Path) -> None:
        node.argv[0] = release
        node.strike("dead")
        await until(node.exited, self.patience_s)
        node.revive()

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
                await self.change_release(node, release)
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
