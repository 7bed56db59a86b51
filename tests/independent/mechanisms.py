"""Counts how often the engine's mechanisms ran, so that a trial cannot pass without meeting its subject."""

import asyncio
import contextlib
import re
from collections import Counter

from .nodes import Cluster, Node
from .record import Exchange, Record
from .recorder import Recorder

PROBE = re.compile(r'^moehub_probe_total\{name="(engine\.\w+)"\} (\d+)', re.MULTILINE)
GUESSES = re.compile(r"^moehub_group_(guessed_tokens|accepted_tokens)_total\S* (\d+)", re.MULTILINE)
LOG_LINES = {"fetch": r"info: fetched .* into ", "damaged source": r" is damaged on "}


@contextlib.asynccontextmanager
async def watch_mechanisms(cluster: Cluster):
    """A process takes its counts with it, so they are read all along, and are lower bounds."""
    record, by_process, guesses = cluster.record, {}, Counter()
    urls = {node.name: node.metrics_url for node in cluster.nodes.values()}

    async def scrape(node: Node) -> None:
        pid, unjudged = node.pid, Record(record.settings, record.slack_s)
        exchange = await Recorder(unjudged, urls, cluster.key, "").send(
            Exchange(node.name, "GET", "/metrics")
        )
        if exchange.reply and exchange.status == 200 and node.pid == pid:
            by_process[pid] = Counter({name: int(count) for name, count in PROBE.findall(exchange.reply)})
            counts = Counter({name: int(count) for name, count in GUESSES.findall(exchange.reply)})
            counts["rejected_tokens"] = counts.pop("guessed_tokens", 0) - counts["accepted_tokens"]
            guesses.update(counts - guesses)  # each coordinator tells the whole group's

    async def watch(node: Node) -> None:
        while True:
            await scrape(node)
            await asyncio.sleep(0.4)

    watchers = [asyncio.create_task(watch(node)) for node in cluster.nodes.values()]
    try:
        yield
    finally:
        for watcher in watchers:
            watcher.cancel()
        logs = "".join(node.log.read_text(errors="replace") for node in cluster.nodes.values())
        logged = Counter({name: len(re.findall(line, logs)) for name, line in LOG_LINES.items()})
        for name, times in sorted(sum(by_process.values(), guesses + logged).items()):
            record.count(name, times)
