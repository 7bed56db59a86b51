"""The clients: each habit is one way to use a stream. All but the SDK's resume as docs/using/api.md says."""

import asyncio
import random
import time
from collections import Counter
from dataclasses import dataclass, replace

from . import sdk
from .nodes import Cluster, Node, add_key
from .prompts import CHAT, COMPLETIONS, RESPONSES, Prompts, Request
from .reading import COMPLETE, EVENTS_BEFORE_FIRST_TOKEN, PROMPT_PATHS, Reading, read, read_choices
from .record import Exchange
from .recorder import Recorder

FOREVER = 10**9


@dataclass
class Stream:
    id: str
    request: Request
    reach: int = 0  # one past the highest index received
    heard: float = 0.0  # when a token or the ending last came
    ended: bool = False
    erased: bool = False  # or about to be


class Users:
    def __init__(self, cluster: Cluster, recorder: Recorder, prompts: Prompts, rng: random.Random, name=""):
        self.cluster, self.recorder, self.prompts, self.rng = cluster, recorder, prompts, rng
        self.name = name  # of the key that they share
        self.streams: dict[str, Stream] = {}
        self.followers: Counter[str] = Counter()
        self.unattended: list[Stream] = []

    def with_new_key(self, name: str, terms: list[str], prompts: Prompts, rng: random.Random) -> "Users":
        self.recorder.keys[name] = add_key(self.cluster.program, self.cluster.folder, name, *terms)
        return Users(self.cluster, self.recorder, prompts, rng, name)

    def entrance(self) -> Node:
        """A gateway half of the time, if there is one."""
        return self.rng.choice(
            self.rng.choice([self.cluster.entrances, self.cluster.gateways]) or self.cluster.entrances
        )

    async def ask(self, method: str, path: str, node=None, tokens: int = FOREVER, **fields) -> Reading:
        """One exchange, left after `tokens` tokens, or soon after its coordinator is frozen."""
        node = node or self.entrance()
        exchange = Exchange(node.name, method, path, user=self.name, **fields)

        def stay(event: str) -> bool:
            nonlocal tokens
            if '"token_index"' in event:
                tokens -= 1
                stream = self.streams.get(exchange.headers.get("x-stream-id"))
                if stream:
                    stream.heard = time.monotonic()
            return tokens > 0

        sending = asyncio.ensure_future(self.recorder.send(exchange, stay))
        patience_s = self.rng.choice([0.2, 0.5, 2])
        try:
            while not sending.done():
                await asyncio.wait([sending], timeout=patience_s)
                if node.is_frozen() and time.monotonic() - node.fault.start > patience_s:
                    break
        finally:
            sending.cancel()
            await asyncio.wait([sending])
        if not sending.cancelled():
            sending.result()
        reading = read(exchange)
        self._learn(reading)
        return reading

    def _learn(self, reading: Reading) -> None:
        stream = self.streams.get(reading.stream)
        if stream and reading.tokens:
            stream.reach = max(stream.reach, reading.tokens[-1].index + 1)
        if stream and (reading.not_found or (reading.ending and not reading.cancels)):
            stream.ended, stream.heard = True, time.monotonic()

    async def post(self, request: Request, tokens: int = FOREVER, node=None) -> tuple[Stream, Reading]:
        """Sends the request until it is acknowledged, or has a saved ending."""
        while True:
            reading = await self.ask(
                "POST", request.path, node, tokens, body=request.body, idempotency_key=request.key
            )
            if reading.exchange.status == 200 or reading.ending:
                stream = self.streams.setdefault(reading.stream, Stream(reading.stream, request))
                if reading.tokens:
                    stream.heard = max(stream.heard, reading.tokens[-1].time)
                self._learn(reading)
                return stream, reading
            node = None
            await asyncio.sleep(0.1)

    async def follow(self, stream: Stream, start: int, stop: int = FOREVER) -> list[Reading]:
        """Reads tokens from `start`, on any coordinators, until `stop` or the end."""
        readings = []
        self.followers[stream.id] += 1
        try:
            while start < stop:
                path = f"/v1/streams/{stream.id}?from={start}"
                if stream.request.path == RESPONSES and self.rng.random() < 0.5:
                    after = start + EVENTS_BEFORE_FIRST_TOKEN - 1 if start else self.rng.randrange(4)
                    path = f"/v1/responses/resp_{stream.id}?stream=true&starting_after={after}"
                reading = await self.ask("GET", path, tokens=stop - start)
                readings.append(reading)
                start += len(reading.tokens)
                if reading.ending or reading.exchange.status in (400, 404):
                    break
                if not reading.tokens:
                    await asyncio.sleep(0.1)
        finally:
            self.followers[stream.id] -= 1
        return readings

    async def complete(self, request: Request, node=None) -> list[Reading]:
        # Some leave after a token and resume at once, so that `followers` knows of their streams.
        stream, first = await self.post(request, self.rng.choice([1, FOREVER]), node)
        return [first] if first.ending else [first, *await self.follow(stream, len(first.tokens))]

    async def cancel(self, stream: Stream, node=None) -> None:
        api = (
            "responses/resp_" if stream.request.path == RESPONSES and self.rng.random() < 0.5 else "streams/"
        )
        await self.ask("POST", f"/v1/{api}{stream.id}/cancel", node)

    async def erase(self, stream: Stream, node=None) -> None:
        stream.erased = True
        api = "responses/resp_" if stream.request.path == RESPONSES else "streams/"
        while (await self.ask("DELETE", f"/v1/{api}{stream.id}", node)).exchange.status not in (200, 404):
            await asyncio.sleep(0.1)

    async def seek_erased(self, stream: Stream) -> None:
        """Tries each way to get at it, on every coordinator."""
        request = stream.request
        for node in self.cluster.entrances + self.cluster.gateways:
            await self.ask("GET", f"/v1/streams/{stream.id}?from=0", node)
            if request.path == RESPONSES:
                await self.ask("GET", f"/v1/responses/resp_{stream.id}", node)
            if request.key:
                await self.ask("POST", request.path, node, body=request.body, idempotency_key=request.key)

    async def erasing(self) -> None:
        """Erases a stream under a reader or after its end, and looks for it and for an earlier one."""
        request = self.prompts.request()
        stream, _ = await self.post(request, self.rng.choice([1, 1, FOREVER]))
        await asyncio.gather(self.erase(stream), self.follow(stream, stream.reach))
        await self.seek_erased(stream)
        await self.seek_erased(self.rng.choice([s for s in self.streams.values() if s.erased]))

    async def use_sdk(self) -> None:
        """Asks in any of the three APIs, streamed or not, and never resumes."""
        while True:
            request, node = self.prompts.request(self.rng.choice(PROMPT_PATHS), endless=True), self.entrance()
            if self.rng.random() < 0.5:
                request.body |= {"stream": False, "stream_options": None}
            exchange = Exchange(node.name, "POST", request.path, request.body)
            await sdk.send(self.recorder.record, exchange, node.url, self.cluster.key)
            if exchange.returned is None:
                await asyncio.sleep(0.2)

    async def reading_through(self) -> None:
        request = self.prompts.request()
        readings = await self.complete(request)
        if request.path == RESPONSES:
            path = f"/v1/responses/resp_{readings[0].stream}"
            await asyncio.gather(*(self.ask("GET", path, node) for node in self.cluster.entrances))

    async def unstreamed(self) -> None:
        request = self.prompts.request()
        request.body |= {"stream": False, "stream_options": None}
        await self.post(request)

    async def hopping(self) -> None:
        """Moves between coordinators, steps back, and sometimes stays away until the stream is parked."""
        stream, _ = await self.post(self.prompts.request(), 1)
        for _ in range(8):
            if stream.ended:
                break
            if self.rng.random() < 0.15:
                await asyncio.sleep(2 * self.recorder.record.settings["reader_grace_s"])
            start = self.rng.choice([stream.reach, self.rng.randint(0, stream.reach)])
            await self.follow(stream, start, stream.reach + self.rng.randint(1, 40))
        await self.follow(stream, stream.reach)

    async def crowded(self) -> None:
        """Four readers at once, some waiting for tokens that do not exist yet."""
        request = self.prompts.request(endless=True)
        stream, _ = await self.post(request, 1)
        ahead = [
            self.ask("GET", f"/v1/streams/{stream.id}?from={self.rng.randint(0, request.limit)}")
            for _ in range(2)
        ]
        await asyncio.gather(self.follow(stream, 0), self.follow(stream, stream.reach), *ahead)

    async def retrying(self) -> None:
        """One key on several coordinators at once, perhaps with no seed; then with another body."""
        request = replace(self.prompts.request(), key=self.prompts.key())
        if self.rng.random() < 0.5:
            request.body["seed"] = None
        await asyncio.gather(*(self.complete(request, node) for node in self.cluster.entrances[-5:]))
        await self.complete(request)
        if self.rng.random() < 0.3:
            other = replace(self.prompts.request(request.path), key=request.key)
            reading = await self.ask("POST", other.path, tokens=1, body=other.body, idempotency_key=other.key)
            # An earlier release gives it a stream, and so does this one once the first has been forgotten.
            if reading.exchange.status == 200:
                await self.complete(other)

    async def cancelling(self) -> None:
        """Two cancels race each other, a reader, and often the last token."""
        request = self.prompts.request(endless=True)
        at = self.rng.choice(
            [self.rng.randint(1, request.limit), max(1, request.limit - self.rng.randint(1, 4))]
        )
        stream, first = await self.post(request, at)
        await self.follow(stream, len(first.tokens), at)
        await asyncio.gather(self.cancel(stream), self.cancel(stream), self.follow(stream, stream.reach))
        if request.key:
            await self.complete(request)

    async def choosing(self) -> None:
        """Asks for several choices at once, and resumes each by its own id."""
        request = self.prompts.request(self.rng.choice([COMPLETIONS, CHAT]))
        request.body |= {"n": self.rng.randint(2, 4), "stream_options": None}
        tokens = self.rng.choice([self.rng.randint(1, request.limit), FOREVER])
        exchange = (await self.ask("POST", request.path, tokens=tokens, body=request.body)).exchange
        for reading in read_choices(exchange) if exchange.status == 200 else []:
            stream = self.streams.setdefault(reading.stream, Stream(reading.stream, request))
            await self.follow(stream, len(reading.tokens))

    async def conversing(self) -> None:
        """Three turns, each of which extends the last one's prompt and answer."""
        request = self.prompts.request()
        for _ in range(3):
            readings = await self.complete(request)
            if readings[-1].ending not in COMPLETE:
                return
            tokens = [token for reading in readings for token in reading.tokens]
            earlier, request = request.body, self.prompts.request(request.path)
            if request.path == CHAT:
                answer = {"role": "assistant", "content": "".join(token.text for token in tokens)}
                request.body["messages"] = [*earlier["messages"], answer, {"role": "user", "content": "And?"}]
            elif request.path == RESPONSES:
                request.body |= {"previous_response_id": f"resp_{readings[0].stream}", "input": "And?"}
            elif isinstance(earlier["prompt"], list):
                request.body["prompt"] = earlier["prompt"] + self.prompts.quoted(tokens) + self.prompts.ids(5)

    async def leaving(self) -> None:
        """Walks away from a stream, which a stranger then tries to read, cancel and erase."""
        stream, _ = await self.post(self.prompts.request(), 1)
        await self.ask("GET", f"/v1/streams/{stream.id}?from=0", stranger=True)
        await self.ask("POST", f"/v1/streams/{stream.id}/cancel", stranger=True)
        if not self.cluster.upgrades:
            await self.ask("DELETE", f"/v1/streams/{stream.id}", stranger=True)

    async def backgrounding(self) -> None:
        request = self.prompts.request(RESPONSES)
        request.body |= {"background": True, "stream": False}
        stream, _ = await self.post(request)
        self.unattended.append(stream)
        await asyncio.sleep(0.5)

    async def short_request(self, node=None) -> Reading:
        body = {
            "prompt": self.prompts.ids(4),
            "max_tokens": 8,
            "seed": 1,
            "stream": True,
            "return_token_ids": True,
        }
        return await self.ask("POST", COMPLETIONS, node, body=body)

    async def live(self, modern: bool) -> None:
        """Release 0.6.0 is not `modern`."""
        habits = [self.reading_through, self.unstreamed, self.hopping, self.crowded, self.retrying]
        habits += [self.conversing, self.cancelling, self.cancelling, self.leaving, self.backgrounding]
        habits += [self.erasing, self.choosing] * modern
        while True:
            await self.rng.choice(habits)()
