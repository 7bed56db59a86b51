"""Faults of distance and of whole sites, for a cluster all of whose links pass through links.py."""

import asyncio
import signal
import time

from .faults import Faults, tolerated, unnoticed
from .nodes import Node

LAG_FAULTS = (
    *2 * ("lagging_workers", "lagging_coordinator"),
    "loss_beside_a_laggard",
    "one_worker",
    "one_coordinator",
    "cut_coordinator",
)
SITE_FAULTS = ("lost_site", "cut_site", "destroyed_site")


class PlaceFaults(Faults):
    async def lag(self, nodes: list[Node], seconds: float) -> None:
        """Their links move only for a moment in each period. No rule excuses anything for that."""
        period_s, end = self.rng.choice([0.005, 0.02, 0.05, 0.2, 0.5]), time.monotonic() + seconds
        with self.period("lagging") as period:
            period.note = f"{[node.name for node in nodes]} by {period_s} s"
            while time.monotonic() < end:
                for number, wait_s in ((signal.SIGSTOP, period_s), (signal.SIGCONT, 0.002)):
                    for node in nodes:
                        node.signal_carriers(list(node.carriers), number)
                    await asyncio.sleep(wait_s)

    @unnoticed
    @tolerated
    async def lagging_workers(self) -> None:
        await self.lag((await self.holders())[:1], self.rng.uniform(1, 5))

    @unnoticed
    @tolerated
    async def lagging_coordinator(self) -> None:
        await self.lag([self.rng.choice(self.cluster.coordinators)], self.rng.uniform(1, 6))

    async def loss_beside_a_laggard(self) -> None:
        """The node that has taken over a laggard's work is lost."""
        slow, quick = self.rng.sample(self.rng.choice([self.cluster.coordinators, await self.holders()]), 2)
        lagging = asyncio.ensure_future(self.lag([slow], 5))
        await asyncio.sleep(self.rng.uniform(0.3, 3))
        await self.strike([quick])
        await lagging

    def site(self) -> list[Node]:
        site = self.rng.choice(self.cluster.coordinators).site
        return [node for node in self.cluster.nodes.values() if node.site == site]

    async def do_without(self) -> None:
        await self.go_on_for(self.rng.choice([0, 1, 2 * self.record.settings["restore_after_s"]]))

    @unnoticed
    @tolerated
    async def lost_site(self) -> None:
        await self.strike(self.site(), self.rng.choice(["dead", "frozen"]))
        await self.do_without()

    @unnoticed
    @tolerated
    async def cut_site(self) -> None:
        """Its nodes still reach each other, and its coordinators their own clients."""
        sides = self.rng.choice([["nodes"], ["nodes", "gateway"]])
        for node in self.site():
            node.cut_off(sides)
        await self.do_without()

    @unnoticed
    @tolerated
    async def destroyed_site(self) -> None:
        await self.strike(site := self.site(), "dead")
        for node in site:
            node.lose_disk(roll_back=False)
        await self.do_without()
