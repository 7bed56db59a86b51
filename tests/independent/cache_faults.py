"""Faults that aim at the rows which workers keep, or coordinators in `per-layer`."""

import asyncio
import contextlib
import fcntl
import re
import signal
import time
from pathlib import Path

from .damage import files_in
from .faults import Faults, tolerated
from .nodes import Node
from .prompts import COMPLETIONS, Request
from .record import Period
from .users import Stream

CACHE_FAULTS = (
    "one_worker",
    "two_holders",
    "succession",
    "stutter",
    "storm",
    "lost_caches",
    "damaged_checkpoints",
    "rotting_blocks",
    "hung_disks",
    "empty_worker_disks",
    "erased_rows",
    "one_coordinator",
)
ERASURE_LIMIT_S = 300
MARK_BYTES = 64  # several rows, since one row of the first layer depends on its token alone
LATENT_MARK_BYTES = 800  # its rows are longer


class CacheFaults(Faults):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.documents: list[tuple[Stream, set[bytes]]] = []  # each with pieces of its rows
        self.erased: list[tuple[float, set[bytes]]] = []
        self.strays: set[tuple[Path, int]] = set()  # where a mix-up of ours has put such pieces

    @staticmethod
    def places_of(marks: set[bytes], paths: list[Path]) -> set[tuple[Path, int]]:
        places = set()
        for path in paths:
            with contextlib.suppress(FileNotFoundError):
                contents = path.read_bytes()
                found = (re.finditer(re.escape(mark), contents) for mark in marks if mark in contents)
                places |= {(path, match.start()) for matches in found for match in matches}
        return places

    def harm(self, node: Node, path: Path, others: list[Path]) -> Period:
        """A worker cannot know of rows that were copied over another stream's."""
        marks = {mark for _, marks in self.documents + self.erased for mark in marks}
        before = self.places_of(marks, [path])
        period = super().harm(node, path, others)
        self.strays |= self.places_of(marks, [path]) - before
        return period

    @staticmethod
    def blocks_of(nodes: list[Node]) -> list[Path]:
        folders = (folder for node in nodes for folder in sorted(node.data_dir.glob("checkpoints*")))
        return [path for folder in folders for path in files_in(folder)]

    def all_runners(self) -> list[Node]:
        return self.cluster.entrances if self.cluster.layout == "per-layer" else self.cluster.all_workers

    def runners(self) -> list[Node]:
        return [node for node in self.all_runners() if node.group == 0]

    def on_disks(self) -> bytes:
        contents = []
        for path in self.blocks_of(self.all_runners()):
            with contextlib.suppress(FileNotFoundError):
                contents.append(path.read_bytes())
        return b"".join(contents)

    async def ask_about(self, prompt: list[int]) -> Stream:
        body = {"prompt": prompt, "max_tokens": 2, "seed": 1, "logprobs": 1, "return_token_ids": True}
        return (await self.users.post(Request(COMPLETIONS, body, 2, self.users.prompts.key())))[0]

    async def plant_documents(self, count: int) -> None:
        """In an idle cluster, whatever is new on the disks is the latest prompt's. That needs no format."""
        is_latent = "latent_size" in Path(self.cluster.model, "config.json").read_text()
        size = LATENT_MARK_BYTES if is_latent else MARK_BYTES
        for _ in range(count):
            before, marks = self.on_disks(), set()
            stream = await self.ask_about(self.users.prompts.ids(520))
            async with asyncio.timeout(self.patience_s):
                while not marks:
                    await asyncio.sleep(1)
                    after = self.on_disks()
                    pieces = (after[at : at + size] for at in range(0, len(after), len(after) // 200 + 1))
                    marks = {p for p in pieces if len(set(p)) > MARK_BYTES * 0.6 and p not in before}
            self.documents.append((stream, marks))

    async def erased_rows(self) -> None:
        """A coordinator and some workers miss an erasure. await_wipes() looks for its rows."""
        if not self.documents:
            return
        stream, marks = self.documents.pop(self.rng.randrange(len(self.documents)))
        async with asyncio.timeout(2 * self.patience_s):
            follower = await self.ask_about(stream.request.body["prompt"] + [5])
            await self.strike(self.some_coordinators(majority=False))
            await self.strike(self.rng.sample(self.cluster.workers, self.rng.randint(0, 4)))
            await self.users.erase(stream)
            await self.users.erase(follower)
        self.erased.append((time.monotonic(), marks))

    async def expired_rows(self) -> None:
        """The documents were answered before the first fault, so they expire within retention_s."""
        expiry = time.monotonic() + self.record.settings["retention_s"]
        self.erased += [(expiry, marks) for _, marks in self.documents]
        self.documents.clear()

    async def await_wipes(self) -> None:
        for erased_at, marks in self.erased:
            for node in self.all_runners():
                period = Period("rows-kept", erased_at, erased_at, node.name)
                self.record.periods.append(period)
                while period.end - erased_at <= ERASURE_LIMIT_S:
                    looked_at = time.monotonic()
                    if self.places_of(marks, self.blocks_of([node])) <= self.strays:
                        break
                    period.end = looked_at
                    await asyncio.sleep(1)

    async def remembered_prefix(self) -> None:
        """For clusters with room to spare: a finished turn's rows outlast every worker's process."""
        prompt = self.users.prompts.ids(520)
        async with asyncio.timeout(2 * self.patience_s):
            await self.ask_about(prompt)
            await asyncio.sleep(2)
            await self.strike(self.cluster.workers, "dead")
            await self.heal()
            await asyncio.sleep(2)
            with self.period("must-reuse") as period:
                period.streams = [(await self.ask_about([*prompt, 5])).id]

    @tolerated
    async def rotting_blocks(self) -> None:
        """Files go bad under running nodes, and may get another node's contents."""
        for _ in range(10):
            node = self.rng.choice(self.runners())
            if files := self.blocks_of([node]):
                self.harm(node, self.rng.choice(files), self.blocks_of(self.runners()))
            await asyncio.sleep(0.2)

    async def hung_disks(self) -> None:
        """While this process has a lease on a file, a worker's open() of it waits."""
        signal.signal(signal.SIGIO, signal.SIG_IGN)
        with contextlib.ExitStack() as leases:
            for path in self.blocks_of(self.runners()):
                with contextlib.suppress(FileNotFoundError, BlockingIOError):  # or it is open just now
                    fcntl.fcntl(leases.enter_context(path.open("rb")), fcntl.F_SETLEASE, fcntl.F_WRLCK)
            with self.period("tolerated"):
                await asyncio.sleep(self.rng.uniform(1, 5))
                await self.expect_service()
            if self.rng.random() < 0.5:
                await self.strike(self.cluster.workers, "dead")
                await self.heal()

    async def empty_worker_disks(self) -> None:
        await self.strike(self.cluster.workers, "dead")
        for path in self.blocks_of([node for node in self.cluster.workers if self.rng.random() < 0.6]):
            path.unlink()
