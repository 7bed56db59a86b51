"""Faults that aim at weights: on their way from other nodes, and in a running node's memory."""

import asyncio
import contextlib
import re
import shutil
import time
from pathlib import Path

from .damage import HARMS, damage
from .faults import Faults, tolerated, unnoticed
from .nodes import Node, until
from .record import Period

FETCH_FAULTS = (
    "emptied_worker",
    "lost_source",
    "damaged_source",
    "interrupted_fetch",
    "damaged_weights",
    "emptied_workers",
)
FLIP_FAULTS = ("flipped_weights", "flipped_rows")
CACHE_POOL_BYTES = 64 << 20
FLIP_LINE = "a bit has flipped in"


def _regions(node: Node, of_rows: bool) -> list[range]:
    """Weights and the KV cache ask for huge pages, and the cache's mappings have one size."""
    maps = Path(f"/proc/{node.pid}/smaps").read_text()
    found = re.findall(r"^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:([^\n]*)", maps, re.MULTILINE | re.DOTALL)
    regions = [range(int(low, 16), int(high, 16)) for low, high, flags in found if " hg" in flags]
    return [region for region in regions if (len(region) % CACHE_POOL_BYTES == 0) == of_rows]


class WeightFaults(Faults):
    def model_of(self, node: Node) -> Path:
        return self.cluster.folder / f"model-of-{node.name}"

    def weights_of(self, node: Node) -> list[Path]:
        return sorted(self.model_of(node).glob("layer-*.safetensors"))

    async def part_the_folders(self) -> None:
        """Each node gets a model folder of its own, and only two coordinators' have anything in them."""
        cluster = self.cluster
        await self.strike(list(cluster.nodes.values()), "dead")
        for node in cluster.coordinators[1:]:
            shutil.copytree(cluster.model, self.model_of(node))
        for node in cluster.nodes.values():
            at, own = node.argv.index("--config") + 1, cluster.folder / f"{node.name}.toml"
            text = Path(node.argv[at]).read_text()
            own.write_text(re.sub(r"(?m)^model = .*", f'model = "{self.model_of(node)}"', text, count=1))
            node.argv[at] = own
        await self.heal()

    def compare_weights(self, nodes: list[Node]) -> None:
        for node in nodes:
            for path in self.model_of(node).glob("*.safetensors"):
                if path.read_bytes() != Path(self.cluster.model, path.name).read_bytes():
                    self.record.periods.append(
                        Period("wrong-weights", time.monotonic(), node=node.name, note=path.name)
                    )

    @contextlib.asynccontextmanager
    async def returning_empty(self, nodes: list[Node]):
        await self.strike(nodes, "dead")
        for node in nodes:
            node.lose_disk(roll_back=False)
            shutil.rmtree(self.model_of(node))
            node.revive()
        yield
        await self.heal()
        self.compare_weights(nodes)

    @contextlib.asynccontextmanager
    async def halfway(self):
        """Gives a worker that is frozen with some of its files."""
        worker = self.rng.choice(self.cluster.workers)
        async with self.returning_empty([worker]):
            await until(lambda: self.weights_of(worker), self.patience_s)
            await self.strike([worker], "frozen")
            fetched = len(self.weights_of(worker))
            self.compare_weights([worker])
            yield worker
        if 0 < fetched < len(self.weights_of(worker)):
            self.record.count("fetch cut short")

    @unnoticed
    @tolerated
    async def emptied_worker(self) -> None:
        async with self.returning_empty([self.rng.choice(self.cluster.workers)]):
            await self.expect_service()

    async def emptied_workers(self) -> None:
        async with self.returning_empty(self.cluster.workers):
            await asyncio.sleep(self.rng.uniform(0, 0.5))
            await self.strike([self.rng.choice(self.cluster.coordinators[1:])])
            await self.expect_service()

    async def await_loading(self, worker: Node, observer: Node) -> None:
        async with asyncio.timeout(self.patience_s):
            while not any(
                row["name"] == worker.name and row["state"] == "up" and not row["loading"]
                for row in (await self.current_status(observer))["nodes"]
            ):
                await asyncio.sleep(0.1)

    async def lost_source(self) -> None:
        """One coordinator with the whole model is left, so the fetch must end while the others stay away."""
        async with self.halfway() as worker:
            other = self.rng.choice([node for node in self.cluster.workers if node is not worker])
            await self.strike([self.rng.choice(self.cluster.coordinators[1:]), other])
            worker.revive()
            await self.await_loading(worker, self.cluster.coordinators[0])

    @unnoticed
    @tolerated
    async def interrupted_fetch(self) -> None:
        """The worker dies, and what it had begun may rot."""
        async with self.halfway() as worker:
            await self.strike([worker], "dead")
            begun = [path for path in self.model_of(worker).glob(".fetching/**/*") if path.is_file()]
            for path in begun:
                damage(path, self.rng.choice(HARMS), begun, self.rng)

    @unnoticed
    @tolerated
    async def damaged_source(self) -> None:
        source = self.rng.choice(self.cluster.coordinators[1:])
        files = self.weights_of(source)
        for path in files:
            damage(path, self.rng.choice(["flip", "scramble", *HARMS]), files[:1], self.rng)
        async with self.returning_empty([self.rng.choice(self.cluster.workers)]):
            await self.expect_service()
        for path in files:
            shutil.copy(Path(self.cluster.model, path.name), path)

    @unnoticed
    @tolerated
    async def damaged_weights(self) -> None:
        """A worker restarts on files that have rotted. It mends only those that it loads."""
        worker = self.rng.choice(self.cluster.workers)
        await self.strike([worker], "dead")
        files = self.rng.sample(self.weights_of(worker), min(10, len(self.weights_of(worker))))
        for path in files:
            damage(path, self.rng.choice(["flip", "truncate", "delete"]), [], self.rng)
        await self.heal()

    def flip(self, node: Node, of_rows: bool, bit: int) -> None:
        """In a line that is in use. It does nothing if the node ends meanwhile."""
        with contextlib.suppress(OSError), Path(f"/proc/{node.pid}/mem").open("r+b", buffering=0) as memory:
            regions = _regions(node, of_rows)
            for _ in range(20000 * bool(regions)):
                (region,) = self.rng.choices(regions, list(map(len, regions)))
                address = memory.seek(self.rng.choice(region[:-64]))
                if (line := memory.read(64)) and line.count(0) < 16:
                    memory.seek(address)
                    memory.write(bytes([line[0] ^ 1 << bit]))
                    return

    async def flip_until_it_stops(self, node: Node, of_rows: bool) -> None:
        """Each flip has another place in its byte, so that no two can cancel under one parity."""
        reported = node.log.read_text(errors="replace").count(FLIP_LINE)
        node.doom()
        for bit in self.rng.sample(range(8), 8):
            await asyncio.to_thread(self.flip, node, of_rows, bit)
            if await until(node.exited, 0.4):
                if node.log.read_text(errors="replace").count(FLIP_LINE) == reported:
                    self.record.periods.append(Period("crashed", time.monotonic(), node=node.name))
                self.record.count("flip in rows" if of_rows else "flip in weights")
                break
        await self.strike([node], "dead")
        (node.data_dir / "flipped-bits").unlink(missing_ok=True)  # or the third would keep it down

    @unnoticed
    @tolerated
    async def flipped_weights(self) -> None:
        role = self.cluster.workers if self.rng.random() < 0.8 else self.cluster.coordinators
        await self.flip_until_it_stops(self.rng.choice(role), of_rows=False)
        await self.expect_service()

    @unnoticed
    @tolerated
    async def flipped_rows(self) -> None:
        """They may be a mirror's, which come into use while another holder stutters."""
        victim, other, *_ = await self.holders()
        flipping = asyncio.ensure_future(self.flip_until_it_stops(victim, of_rows=True))
        await asyncio.wait([flipping], timeout=2)
        if not flipping.done():
            await self.freeze_for(0.3, [other])
        await flipping
        await self.expect_service()
