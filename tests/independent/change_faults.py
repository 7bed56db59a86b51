"""The steps of docs/operating/changing-the-model.md, which should go unnoticed, and faults amid them."""

import asyncio
import os
import time

from .faults import tolerated, unnoticed
from .group_faults import GroupFaults
from .nodes import until
from .record import Period

# Each one's preset, and changes to it. Their tokenizers differ.
SHRUNK = {"num_hidden_layers": 4, "num_experts": 8, "hidden_size": 64, "moe_intermediate_size": 64}
MODELS = {
    "first": ("tiny", {}),
    "second": ("slice", SHRUNK | {"num_attention_heads": 2, "num_key_value_heads": 1}),
}
NEXT_LAYOUT = {"spans": "per-layer", "per-layer": "mixed", "mixed": "spans"}
CHANGE_FAULTS = ("switch_of_groups", "switch_of_groups", "change_in_a_storm", "one_coordinator", "everything")


class ChangeFaults(GroupFaults):
    standby = 1  # with several models, group N has the Nth of MODELS

    async def insist_on(self, *arguments: object) -> None:
        if complaint := await self.command(*arguments):
            self.record.periods.append(Period("unhealed", time.monotonic(), note=complaint))
            raise TimeoutError

    async def edit_groups(self, action: str, *arguments: object) -> None:
        wait = [] if action == "add" else ["--wait", round(3 * self.patience_s)]
        await self.insist_on("group", action, *arguments, "--config", self.cluster.config, *wait)

    async def switch(self) -> None:
        coming, self.standby = self.standby, 1 - self.standby
        with self.period("switch") as period:
            period.note = list(MODELS)[coming]
            await self.edit_groups("switch", "--from", self.standby, "--to", coming)

    @unnoticed
    @tolerated
    async def switch_of_groups(self) -> None:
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

    @unnoticed
    @tolerated
    async def added_group(self) -> None:
        """It has the same model in the next layout, on loopback addresses that no other process uses."""
        cluster, hosts = self.cluster, self.cluster.folder / "new-hosts.txt"
        network = f"127.{os.getpid() // 256 % 255 + 1}.{os.getpid() % 256}"
        hosts.write_text("".join(f"{network}.{host}\n" for host in range(1, 6)))
        options = "--memory 8GiB --plain-http --port 18000 --link-port 17000"
        options += f" --set layout={NEXT_LAYOUT[cluster.layout]}"
        with self.period("unstarted"):
            await self.edit_groups(
                "add",
                "--hosts",
                hosts,
                "--model",
                cluster.model,
                "--data-dir",
                cluster.folder,
                *options.split(),
            )
            await asyncio.sleep(self.rng.choice([0, 3]))  # the others may know of it well before it runs
            nodes = cluster.start_new_nodes()
            async with asyncio.timeout(self.patience_s):
                for node in (node for node in nodes if node.url):
                    self.users.recorder.urls[node.name] = node.url
                    await self.insist_on("wait", node.name, "--url", node.url)
        for node in nodes:
            cluster.admit(node)

    async def switch_to_the_added_group(self) -> None:
        if self.standby != 0:
            await self.switch_of_groups()

    @unnoticed
    @tolerated
    async def removed_coordinators(self) -> None:
        """Once their streams have expired and their clients have left."""
        settings, leaving = self.record.settings, list(self.cluster.coordinators)
        await asyncio.sleep(settings["deadline_s"] + settings["retention_s"])
        self.cluster.forget(leaving)
        names = {node.name for node in leaving}
        await asyncio.sleep(1)
        callers = [e for e in self.record.exchanges if e.node in names and not e.closed]
        await until(lambda: all(e.closed for e in callers), self.patience_s)
        await self.edit_groups("remove", self.standby, "--and-saved-streams")
        self.record.periods += [Period("removed", time.monotonic(), node=name) for name in names]
        await asyncio.sleep(2)
        await self.strike(leaving, "draining")
        await self.go_on_for(8)
