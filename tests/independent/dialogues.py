"""Users whose prompts begin alike, and users who are content to wait."""

import asyncio
import contextlib
import random

from .calls import CALLER, call_a_tool
from .prompts import COMPLETIONS, Request
from .reading import read_choices
from .tenants import BLOCK
from .users import Stream, Users

TEAMS = {"payer-t1": "team", "payer-t2": "team", "payer-u": "payer-d"}  # one is named like a key
TALKERS = ("payer-d", "payer-e", *TEAMS)
QUEUED_SLOTS = 2
RANKED = "ranked"  # a key with one slot
SALTS = (None, "x", "team")


class Dialogues:
    def __init__(self, admin: Users, rng: random.Random):
        self.admin, self.prompts, self.rng = admin, admin.prompts, rng
        self.users: dict[str, Users] = {}
        self.leaving = False

    def move_in(self, talkers: int, waiters: int, callers: int) -> list:
        """Adds the keys, and returns the habits."""
        terms = {name: ["--team", TEAMS[name]] if name in TEAMS else [] for name in TALKERS if talkers}
        if waiters:
            terms |= {"payer-flex": [], "payer-queued": ["--max-streams", str(QUEUED_SLOTS)]}
            terms[RANKED] = ["--max-streams", "1"]
        if callers:
            terms[CALLER] = []
        for name, options in terms.items():
            self.users[name] = self.admin.with_new_key(name, options, self.prompts, self.rng)
        habits = talkers * [self.discussing] + callers * [lambda: call_a_tool(self.users[CALLER])]
        return habits + waiters * [self.flexing, self.queueing] + waiters // 8 * [self.ranking]

    async def live(self, habit) -> None:
        while not self.leaving:
            await habit()

    def _request(self, prompt: list[int], **fields) -> Request:
        request = self.prompts.request(COMPLETIONS)
        every_chunk = {"include_usage": True, "continuous_usage_stats": True}
        # A wrong row far back seldom changes a token, but does change its logprob.
        request.body |= {"prompt": prompt, "logprobs": 1, "stream_options": every_chunk} | fields
        request.key = self.prompts.key()
        return request

    async def _answer(self, user: Users, prompt: list[int], **fields) -> list[int]:
        readings = await user.complete(self._request(prompt, **fields))
        return prompt + self.prompts.quoted([token for reading in readings for token in reading.tokens])

    def _cut(self, length: int) -> int:
        """Most often at the edge of a block."""
        edge = BLOCK * self.rng.randint(0, length // BLOCK) + self.rng.choice([-1, 0, 0, 1])
        return max(1, min(length, self.rng.choice([edge, edge, self.rng.randint(1, length)])))

    def _variant(self, text: list[int]) -> list[int]:
        rng, more, at = self.rng, self.prompts.ids(self.rng.choice([1, 20, 150])), self._cut(len(text))
        next_turn, fork, shortened = text + more, text[:at] + more, text[:at]
        edited, spliced = text[:at] + more[:1] + text[at + 1 :], text[:at] + text[at + BLOCK :]
        variant = rng.choice([next_turn, next_turn, next_turn, text, fork, fork, shortened, edited, spliced])
        return variant[: 2 * self.prompts.longest_prompt]

    async def discussing(self) -> None:
        """Several keys and salts grow one tree of texts from a new document, each following the others."""
        rng = self.rng
        texts = [self.prompts.ids(max(BLOCK, self._cut(self.prompts.longest_prompt)))]
        (one, other), salts = rng.sample([self.users[name] for name in TALKERS], 2), rng.sample(SALTS, 2)
        askers = [(one, salts[0]), (one, salts[1]), (other, salts[0])]
        for user, salt in askers:
            await self._answer(user, texts[0] + self.prompts.ids(1), cache_salt=salt, max_tokens=2)
        for _ in range(8):
            if self.leaving:
                return
            user, salt = rng.choice([askers[0], *askers])
            text = rng.choice([texts[-1], rng.choice(texts)])
            move = rng.choice([self._turn, self._turn, self._fan_out, self._choose, self._abandon])
            texts += await move(user, text, salt)

    async def _turn(self, user: Users, text: list[int], salt: str | None) -> list[list[int]]:
        return [await self._answer(user, self._variant(text), cache_salt=salt)]

    async def _fan_out(self, user: Users, text: list[int], salt: str | None) -> list[list[int]]:
        """They share rows that nobody has yet, and the first to ask for those may be cancelled or erased."""
        stem = self._variant(text) + self.prompts.ids(self.rng.choice([0, 2 * BLOCK]))

        async def quit() -> None:
            stream, _ = await user.post(self._request(stem, cache_salt=salt), tokens=0)
            await self.rng.choice([user.cancel, user.erase])(stream)
            await user.follow(stream, 0)

        prompts = [stem + self.prompts.ids(self.rng.choice([0, 3])) for _ in range(3)]
        _, *texts = await asyncio.gather(quit(), *(self._answer(user, p, cache_salt=salt) for p in prompts))
        return texts

    async def _choose(self, user: Users, text: list[int], salt: str | None) -> list[list[int]]:
        prompt, texts = self._variant(text), []
        request = self._request(prompt, cache_salt=salt, n=self.rng.randint(2, 4), stream_options=None)
        exchange = (await user.ask("POST", COMPLETIONS, tokens=request.limit, body=request.body)).exchange
        for first in read_choices(exchange) if exchange.status == 200 else []:
            rest = await user.follow(Stream(first.stream, request), len(first.tokens))
            texts.append(prompt + self.prompts.quoted([token for r in [first, *rest] for token in r.tokens]))
        return texts

    async def _abandon(self, user: Users, text: list[int], salt: str | None) -> list[list[int]]:
        """Hangs up during the prompt, asks anew, and only then returns for the first answer."""
        prompt = self._variant(text) + self.prompts.ids(3 * BLOCK)
        first = self._request(prompt, cache_salt=salt)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(user.post(first), self.rng.choice([0.005, 0.03, 0.1]))
        answer = await self._answer(user, prompt, cache_salt=salt)
        await user.complete(first)
        return [answer]

    async def flexing(self) -> None:
        await self._wait(self.users[self.rng.choice(["payer-flex"] * 5 + ["payer-queued"])], "flex")

    async def queueing(self) -> None:
        await self._wait(self.users["payer-queued"], None)

    async def ranking(self) -> None:
        async def ask(priority: int) -> None:
            body = self.prompts.request(COMPLETIONS, endless=True).body
            body |= {"prompt": self.prompts.ids(4), "max_tokens": 40, "priority": priority}
            await self.users[RANKED].ask("POST", COMPLETIONS, body=body)

        await asyncio.gather(*map(ask, self.rng.sample(range(-9, 9), 8)))

    async def _wait(self, user: Users, tier: str | None) -> None:
        request = self._request(
            self._variant(self.prompts.shared_ids), service_tier=tier, priority=self.rng.randint(-2, 2)
        )
        if self.rng.random() < 0.2:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(user.post(request), self.rng.uniform(0, 0.5))
        await asyncio.gather(*(user.complete(request) for _ in range(self.rng.choice([1, 1, 1, 2]))))
