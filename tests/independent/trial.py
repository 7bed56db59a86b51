"""One cluster's run: load, faults, healing, and a last reading of every stream."""

import asyncio
import contextlib
import itertools
import json
import random
import runpy
import subprocess
import time
from dataclasses import dataclass
from pathlib import Path

from .change_faults import MODELS, ChangeFaults
from .dialogues import Dialogues
from .faults import FAULTS, Faults
from .links import Links
from .mechanisms import watch_mechanisms
from .nodes import running_cluster, until
from .oracle import reference_answers, reference_requests, split_by_model
from .place_faults import PlaceFaults
from .prompts import CALL, Prompts, Request
from .reading import read_choices
from .record import Period, Record
from .recorder import Recorder
from .regulars import Regulars
from .tenants import Tenants
from .upgrade_faults import UpgradeFaults
from .users import Stream, Users
from .weight_faults import WeightFaults

# Each second is another date. The reference gets the prompt of the stream's `created`, by way of `now`.
DATED_TEMPLATE = (
    "{{ now if now is defined else strftime_now('%s') }};"
    "{% for m in messages %}{{ m.role }}:{{ m.content }};{% endfor %}assistant:"
)
TOOLS_TEMPLATE = (
    '{% if tools %}{{ tools | tojson }}<tool_call>"arguments"</tool_call>{% endif %}'
    "{% for m in messages %}{% for call in m.tool_calls or [] %}"
    "{{ call.id }}:{{ call.function.name }}{{ call.function.arguments | tojson }};"
    "{% endfor %}{{ m.tool_call_id }}{% endfor %}"
)


class AllFaults(ChangeFaults, PlaceFaults, UpgradeFaults, WeightFaults):
    pass


@dataclass(frozen=True)
class Trial:
    options: str  # for `moehub up`
    users: int = 24
    longest_prompt: int = 1500
    longest_answer: int = 400
    deadline_s: float = 3600
    max_queued_streams: int = 512
    slack_s: float = 2.5
    patience_s: float = 25  # for service to return
    faults: tuple[str, ...] = FAULTS
    opening: tuple[str, ...] = ()  # faults that come before the shuffled ones
    closing: tuple[str, ...] = ()  # and after them
    sdk_users: int = 0  # with them come a gateway and the default time limits
    tenants: bool = False  # whether those of tenants.py are at work too
    retention_s: float | None = None  # only for tenants, since the other users expect nothing to expire
    dated: bool = False  # whether the model is an imported one whose chats tell the second
    shape: dict | None = None  # changes to the config.json of `base`, which is then the model
    base: str = "--preset tiny"
    talkers: int = 0  # users of dialogues.py who share prefixes
    waiters: int = 0  # and those who wait, as flex or for their key's turn
    constraints: tuple[dict, ...] = ()  # see prompts.py. Calls need the `dated` model
    instruction_sets: tuple[str, ...] = ()  # dealt out to the nodes, for when they restart
    carries_workers: bool = False  # whether workers' links can be cut and slowed too
    reboots: bool = False  # whether a node that starts again has lost its page, as after a reboot
    has_models: bool = False  # whether the groups take those of change_faults.py in turn
    repeats: bool = False  # whether answers repeat themselves
    regulars: tuple[str, ...] = ()  # the habits of further users, from regulars.py
    mechanisms: tuple[str, ...] = ()  # of mechanisms.py, which must have run
    successor: Path | None = None  # the release to which upgrades go
    earlier: Path | None = None  # a release that starts the cluster and gives the reference's answers
    referee: Path | None = None  # a release that only gives the reference's answers

    def run(self, program: Path, folder: Path, seed: int, seconds: float | None = None) -> Record:
        """Inflicts each fault once, or shuffled rounds of them for `seconds`. The seed fixes their order."""
        settings = {
            "stall_timeout_s": 3,
            "queue_timeout_s": 10,
            "max_queued_streams": self.max_queued_streams,
            "keep_alive_s": 1,
            "reader_grace_s": 0.5,
            "drain_time_s": 2,
            "restore_after_s": 5,
            "deadline_s": self.deadline_s,
        }
        if self.sdk_users:
            settings |= {"stall_timeout_s": 30, "drain_time_s": 3600}
        if self.retention_s:  # so that charges are soon folded into totals
            settings |= {"retention_s": self.retention_s, "max_clock_skew_s": 3}
        record = Record(
            settings, self.slack_s, self.patience_s, must_judge=self._purposes() if seconds else []
        )
        record.must_run = list(self.mechanisms)
        model, requests = asyncio.run(self._drive(program, folder, record, seed, seconds))
        for name, own in (split_by_model(record, requests) if self.has_models else {model: requests}).items():
            record.answers |= reference_answers(self.earlier or self.referee or program, folder / name, own)
        return record

    def _purposes(self) -> list[str]:
        rules = {
            "reference experts majority undisturbed unnoticed reused wiped": True,
            "order replay idempotency": self.users,
            "one_ending erased ownership": self.users >= 20 and not self.earlier,  # these habits are rare
            "usage": not self.earlier,
            "plain_clients": self.sdk_users,
            "valid": self.constraints,
            "calls": CALL in self.constraints,
            "models": self.has_models,
            "cached": self.talkers or self.tenants,
            "queues": self.waiters,
            "priority": self.waiters >= 8,
            "commands": "watched" in self.regulars,
            "follow_ups limits revoked": self.tenants,
        }
        return [rule for names, is_meant in rules.items() if is_meant for rule in names.split()]

    async def _drive(self, program, folder, record, seed, seconds):
        first, options = self.earlier or program, self.options.split() + ["--gateway"] * bool(self.sdk_users)
        if self.shape:
            options += ["--model", self._make_model(first, folder / "model", self.base, self.shape)]
        for name, (preset, shape) in MODELS.items() if self.has_models else []:
            options += [
                "--model",
                self._make_model(first, folder / name, f"--preset {preset}", shape | {"name": name}),
            ]
        if self.dated:
            options += ["--model", self._import_dated_model(first, folder)]
        async with (
            contextlib.AsyncExitStack() as cleanup,
            running_cluster(first, program, folder / "cluster", options, record) as cluster,
        ):
            urls = {node.name: node.url for node in cluster.entrances + cluster.gateways}
            rng = random.Random(f"users {seed}")
            prompts = Prompts(rng, self.longest_prompt, self.longest_answer, adjusts=not self.earlier)
            prompts.constraints, prompts.repeats = self.constraints, self.repeats
            users = Users(cluster, Recorder(record, urls, cluster.key, cluster.strangers_key), prompts, rng)
            faults = AllFaults(users, random.Random(f"faults {seed}"), self.patience_s)
            cleanup.callback(asyncio.create_task(self._note_own_stalls(record)).cancel)
            record.groups = cluster.groups
            tenants = Tenants(users, folder / "cluster", random.Random(f"tenants {seed}"))
            prompts.models = tenants.prompts.models = tuple(MODELS) * self.has_models
            cluster.successor = self.successor
            habits = tenants.move_in() if self.tenants else [tenants.auditing] * (not self.earlier)
            dialogues = Dialogues(users, random.Random(f"dialogues {seed}"))
            talks = dialogues.move_in(self.talkers, self.waiters, 4 * (CALL in self.constraints))
            regulars = Regulars(users, random.Random(f"regulars {seed}"), folder)
            talks += regulars.move_in(self.regulars)
            if self.mechanisms:
                await cleanup.enter_async_context(watch_mechanisms(cluster))
            for node, name in zip(cluster.nodes.values(), itertools.cycle(self.instruction_sets)):
                node.environment["MOEHUB_ISA"] = name
            for node in cluster.entrances:
                node.reboots = self.reboots
            if cluster.gateways and "switch_of_groups" not in self.faults:  # that needs one file for all
                await faults.strike(cluster.processes, "dead")
                carried = list(cluster.nodes.values()) if self.carries_workers else cluster.entrances
                Links(cluster, cluster.config, cleanup).reroute(carried)
                await faults.heal()
            if "emptied_worker" in self.faults:
                await faults.part_the_folders()
            if {"erased_rows", "lost_workers"} <= set(self.faults):
                await faults.plant_documents_abroad(1)
            elif "erased_rows" in self.faults or "expired_rows" in self.opening:
                await faults.plant_documents(2 if seconds else 1)
            async with asyncio.TaskGroup() as group:
                load = [group.create_task(users.live(modern=not self.earlier)) for _ in range(self.users)]
                load += [group.create_task(users.use_sdk()) for _ in range(self.sdk_users)]
                lodgers = [group.create_task(tenants.live(habit)) for habit in habits]
                talkers = [group.create_task(dialogues.live(habit)) for habit in talks]
                await self._inflict(faults, random.Random(seed), seconds)
                tenants.leaving = dialogues.leaving = True
                await until(lambda: all(task.done() for task in lodgers), self.patience_s)
                await faults.expect_answers(sent_before=time.monotonic())
                for task in load + lodgers:
                    task.cancel()
                if not await until(lambda: all(task.done() for task in talkers), 2 * self.patience_s):
                    record.periods.append(Period("starved", time.monotonic()))
                for task in talkers:
                    task.cancel()
            await self._read_everything(users, faults)
            await faults.await_wipes()
            if not self.earlier:  # whose counts were not exact
                with faults.period("settled"):
                    async with faults.patiently():
                        await tenants.read_all_usage()

            async def tokenize(messages: list[dict], created: int) -> dict:
                body = {"messages": messages} | (
                    {"chat_template_kwargs": {"now": created}} if self.dated else {}
                )
                if self.has_models:  # a name may have gone to another model since
                    return body
                running = next(node for node in cluster.entrances if not node.exited())
                reading = await users.ask("POST", "/tokenize", running, body=body)
                return {"prompt": json.loads(reading.exchange.reply)["tokens"]}

            return cluster.model, await reference_requests(record, tokenize)

    @staticmethod
    async def _note_own_stalls(record: Record) -> None:
        while True:
            due = time.monotonic() + 0.1
            await asyncio.sleep(0.1)
            if time.monotonic() > due + 0.5:
                record.periods.append(Period("blind", due, time.monotonic()))

    @staticmethod
    def _make_model(program: Path, folder: Path, base: str, shape: dict) -> Path:
        command = [program, "synth", *base.split(), "--no-weights", "--out", folder]
        subprocess.run(command, check=True, capture_output=True)
        version = {name: value for name, value in shape.items() if name == "arithmetic_version"}
        for file, changes in ((folder / "config.json", shape), (folder / "manifest.json", version)):
            file.write_text(json.dumps(json.loads(file.read_text()) | changes))
        return folder

    def _import_dated_model(self, program: Path, folder: Path) -> Path:
        write = runpy.run_path(Path(__file__).parents[1] / "trained/random_checkpoints.py")[
            "write_checkpoint"
        ]
        checkpoint = write(folder / "checkpoint", "granitemoe")
        (checkpoint / "chat_template.jinja").write_text(
            TOOLS_TEMPLATE * (CALL in self.constraints) + DATED_TEMPLATE
        )
        subprocess.run(
            [program, "import", checkpoint, "--out", folder / "model"], check=True, capture_output=True
        )
        return folder / "model"

    async def _inflict(self, faults: Faults, rng: random.Random, seconds: float | None) -> None:
        end = time.monotonic() + (seconds or float("inf"))
        rounds = (rng.sample(self.faults, len(self.faults)) for _ in (itertools.count() if seconds else [0]))
        timely = itertools.takewhile(lambda _: time.monotonic() < end, itertools.chain.from_iterable(rounds))
        for fault in itertools.chain(self.opening, timely, self.closing):
            await asyncio.sleep(rng.uniform(0.2, 0.8))
            try:
                await faults.inflict(fault)
            except TimeoutError:
                faults.record.periods.append(Period("unhealed", time.monotonic(), note=fault))
                return

    @staticmethod
    async def _read_everything(users: Users, faults: Faults) -> None:
        faults.current = "the wait for background streams"
        with faults.period("must-serve") as period:
            period.streams = [stream.id for stream in users.unattended]
            await users.short_request()
            async with faults.patiently():
                for stream in users.unattended:
                    while not (await users.ask("GET", f"/v1/responses/resp_{stream.id}")).ending:
                        await asyncio.sleep(0.1)

        for e in faults.record.exchanges:
            if e.body and e.status == 200 and not e.user:  # also those whose user was stopped in mid-answer
                for id in (reading.stream for reading in read_choices(e)):
                    users.streams.setdefault(id, Stream(id, Request(e.path, e.body, 0)))
        waiting = list(users.streams.values())

        async def reread() -> None:
            while waiting:
                stream = waiting.pop()
                async with faults.patiently():
                    await users.follow(stream, 0)

        await asyncio.gather(*(reread() for _ in range(64)))
