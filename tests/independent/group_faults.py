"""Faults in which a group loses its workers, so that another group's must compute its streams."""

import asyncio

from .cache_faults import CacheFaults
from .faults import tolerated, unnoticed
from .nodes import Node

GROUP_FAULTS = (
    "lost_workers",
    "cut_workers",
    "lost_layer",
    "lost_keeper",
    "lost_host",
    "cut_host",
    "lost_hosts_worker",
    "workers_in_turn",
    "flickering_workers",
    "storm_among_guests",
    "guests_without_a_majority",
    "no_layer",
)


class GroupFaults(CacheFaults):
    async def go_on(self) -> None:
        await self.go_on_for(self.rng.choice([0, 0.3, 1.5, 4]))

    async def lose_workers(self) -> None:
        await self.strike(self.cluster.workers, self.rng.choice(["dead", "frozen", None]))

    def abroad(self, nodes: list[Node]) -> list[Node]:
        return [node for node in nodes if node.group != 0]

    @unnoticed
    @tolerated
    async def lost_workers(self) -> None:
        await self.lose_workers()
        await self.go_on()

    @unnoticed
    @tolerated
    async def cut_workers(self) -> None:
        for node in self.cluster.workers:
            node.cut_off(["nodes"])
        await self.go_on()

    @unnoticed
    @tolerated
    async def lost_layer(self) -> None:
        await self.strike(await self.holders())
        await self.go_on()

    @tolerated
    async def lose_workers_and_then(self, candidates: list[Node]) -> None:
        await self.lose_workers()
        await asyncio.sleep(self.rng.choice([0, 0.4, 1, 2]))
        await self.strike([self.rng.choice(candidates)])
        await self.go_on()

    @unnoticed
    async def lost_keeper(self) -> None:
        await self.lose_workers_and_then(self.cluster.coordinators)

    @unnoticed
    async def lost_host(self) -> None:
        await self.lose_workers_and_then(self.abroad(self.cluster.entrances))

    @unnoticed
    async def lost_hosts_worker(self) -> None:
        await self.lose_workers_and_then(self.abroad(self.cluster.all_workers))

    @unnoticed
    @tolerated
    async def cut_host(self) -> None:
        await self.lose_workers()
        await self.go_on()
        self.rng.choice(self.abroad(self.cluster.entrances)).cut_off(["nodes"])
        await self.go_on()

    @unnoticed
    @tolerated
    async def workers_in_turn(self) -> None:
        """Guests must go home again, and their hosts' own streams with them."""
        await self.lose_workers()
        await asyncio.sleep(1)
        await self.heal()
        await self.strike(self.abroad(self.cluster.all_workers))
        await self.go_on()

    @unnoticed
    @tolerated
    async def flickering_workers(self) -> None:
        """They return about when their streams leave, so that two groups compute the same steps."""
        for _ in range(6):
            await self.freeze_for(self.rng.uniform(0.2, 0.8), self.cluster.workers)
            await asyncio.sleep(self.rng.uniform(0, 0.4))

    async def storm_among_guests(self) -> None:
        await self.lose_workers()
        await self.rain_blows([self.cluster.entrances, self.abroad(self.cluster.all_workers)])

    async def guests_without_a_majority(self) -> None:
        """Their hosts can still compute, but nothing can be saved."""
        await self.lose_workers()
        await self.go_on()
        await self.no_majority()

    async def plant_documents_abroad(self, count: int) -> None:
        """Each group saves some, and only the others' workers have their rows."""
        for workers, group in ((self.cluster.workers, 0), (self.abroad(self.cluster.all_workers), 1)):
            await self.strike(workers, "dead")
            while sum(int(stream.id[:4], 16) == group for stream, _ in self.documents) < count:
                await self.plant_documents(1)
                if int(self.documents[-1][0].id[:4], 16) != group:
                    self.documents.pop()
            await self.heal()
