"""Changes of model and of release, which should go unnoticed, and faults in the middle of them."""

import asyncio
import time

from .faults import tolerated, unnoticed
from .group_faults import GroupFaults
from .nodes import Node
from .record import Period

# Each one's preset, and changes to it. Their tokenizers differ.
SHRUNK = {"num_hidden_layers": 4, "num_experts": 8, "hidden_size": 64, "moe_intermediate_size": 64}
MODELS = {
    "first": ("tiny", {}),
    "second": ("slice", SHRUNK | {"num_attention_heads": 2, "num_key_value_heads": 1}),
}
CHANGE_FAULTS = ("change_of_model", "change_of_model", "change_in_a_storm", "one_coordinator", "everything")


class ChangeFaults(GroupFaults):
    standby = 1  # group N has the Nth of MODELS

    async def edit_groups(self, *arguments: object) -> None:
        config = ["--config", self.cluster.folder / "cluster.toml", "--wait", round(3 * self.patience_s)]
        if complaint := await self.command("group", *arguments, *config):
            self.record.periods.append(Period("unhealed", time.monotonic(), note=complaint))

    async def switch(self) -> None:
        coming, self.standby = self.standby, 1 - self.standby
        with self.period("switch") as period:
            period.note = list(MODELS)[coming]
            await self.edit_groups("switch", "--from", self.standby, "--to", coming)

    @unnoticed
    @tolerated
    async def change_of_model(self) -> None:
        await self.switch()
        await asyncio.sleep(2 * self.record.slack_s)

    async def change_in_a_storm(self) -> None:
        await self.switch()
        await self.rain_blows([self.cluster.entrances, self.cluster.all_workers])

    @unnoticed
    @tolerated
    async def removed_workers(self) -> None:
        """The command waits for the old model's unfinished streams, which may take deadline_s."""
        await self.edit_groups("remove", self.standby)
        leaving = [node for node in self.cluster.all_workers if node.group == self.standby]
        await self.strike(leaving, "dead")
        self.cluster.forget(leaving)

    async def upgrade(self, nodes: list[Node]) -> None:
        for node in self.rng.sample(nodes, len(nodes)):
            node.argv[0] = self.cluster.successor
            await self.restart_in_turn([node])

    @unnoticed
    async def half_an_upgrade(self) -> None:
        """Leaves each release a coordinator and a worker of group 0, at least, for the faults that follow."""
        cluster = self.cluster
        for nodes in (cluster.coordinators, cluster.workers, self.abroad(list(cluster.nodes.values()))):
            await self.upgrade(nodes and self.rng.sample(nodes, self.rng.randint(1, len(nodes) - 1)))

    @unnoticed
    async def rest_of_an_upgrade(self) -> None:
        cluster = self.cluster
        await self.upgrade([node for node in cluster.nodes.values() if node.argv[0] != cluster.successor])
        for gateway in cluster.gateways:
            gateway.argv[0] = cluster.successor
