"""Seeded requests for the three APIs."""

import random
import time
import uuid
from dataclasses import dataclass

from .reading import PROMPT_PATHS, Token

COMPLETIONS, CHAT, RESPONSES = PROMPT_PATHS
END_TOKEN = 2
WORDS = ["revenue", "fell", "in", "the", "third", "quarter", "naïve", "東京", "🙂", "\n", '"', "data:", "12%"]
STOPS = ["t s", "ea", "n th", "ou", " the ", "t  ", "\ufffd"]  # some straddle tokens, some only nearly match
ADJUSTMENTS = {
    "presence_penalty": 1.5,
    "frequency_penalty": 0.5,
    "repetition_penalty": 1.3,
    "min_p": 0.05,
    "logit_bias": {"100": 4, "2000": -100},
}
SCHEMA = {
    "type": "object",
    "properties": {
        "unit": {"enum": ["day", "week", "東京"]},
        "count": {"type": "integer", "minimum": -5, "maximum": 1200},
        "notes": {"type": "array", "items": {"type": "string", "maxLength": 12}, "maxItems": 3},
    },
    "required": ["unit", "count", "notes"],
    "additionalProperties": False,
}
FORMAT = {"response_format": {"type": "json_schema", "json_schema": {"name": "report", "schema": SCHEMA}}}
# Its values are short, so most answers reach their end.
CHOICE_SCHEMA = {
    "type": "object",
    "properties": {
        "at": {"anyOf": [{"$ref": "#/$defs/host"}, {"const": [1, "東"]}, {"type": "boolean"}]},
    },
    "required": ["at"],
    "additionalProperties": False,
    "$defs": {"host": {"type": "string", "format": "ipv4"}},
}
CHOICE = {"response_format": {"type": "json_schema", "json_schema": {"name": "at", "schema": CHOICE_SCHEMA}}}
CALL = {
    "tools": [{"type": "function", "function": {"name": "report", "parameters": SCHEMA, "strict": True}}],
    "tool_choice": "required",
    "parallel_tool_calls": False,
}


@dataclass
class Request:
    path: str
    body: dict
    limit: int
    key: str | None = None


class Prompts:
    def __init__(self, rng: random.Random, longest_prompt: int, longest_answer: int, adjusts: bool):
        self.rng, self.longest_prompt, self.longest_answer = rng, longest_prompt, longest_answer
        self.adjusts = adjusts
        self.constraints: tuple[
            dict, ...
        ] = ()  # of FORMAT, CHOICE and CALL. With any come more kinds of draws
        self.models: tuple[str, ...] = ()
        self.repeats = False  # whether most answers wander among a few tokens, and so can be guessed
        self.shared_ids = self.ids(longest_prompt)
        self.shared_text = self.text(150)

    def ids(self, count: int) -> list[int]:
        return [self.rng.randrange(3, 4096) for _ in range(count)]

    def quoted(self, tokens: list[Token]) -> list[int]:
        """For the next turn, which may go to a model with a smaller vocabulary."""
        return [token.ids[0] % 4096 if self.models else token.ids[0] for token in tokens]

    def text(self, words: int) -> str:
        return " ".join(self.rng.choices(WORDS, k=words))

    def request(self, path: str | None = None, endless: bool = False) -> Request:
        """A streamed request. An `endless` one runs to its limit."""
        rng = self.rng
        path = path or rng.choice([COMPLETIONS, *PROMPT_PATHS])
        limit = rng.choice(
            [1, 2, rng.randint(3, 40), *(rng.randint(20, self.longest_answer) for _ in range(4))]
        )
        body = {
            "max_output_tokens" if path == RESPONSES else "max_tokens": limit,
            "seed": rng.randrange(2**31),
            "temperature": rng.choice([0, 0.7, 1, 1, 2]),
            "top_p": rng.choice([None, 0.9]),
            "top_k": rng.choice([None, None, 40]),
            "ignore_eos": endless or rng.random() < 0.5,
            "stop": rng.sample(STOPS, 2) if not endless and rng.random() < 0.3 else None,
            "stream": True,
            "return_token_ids": True,
        }
        if self.adjusts and rng.random() < 0.3:
            body |= rng.sample(list(ADJUSTMENTS.items()), 2)
            if path == COMPLETIONS:
                body["logprobs"] = 2
        if path != RESPONSES and rng.random() < 0.3:
            body["stream_options"] = {"include_usage": True}
        if self.models:
            body["model"] = rng.choice([None, *self.models, *self.models])
        if self.constraints:
            self._vary_draws(path, body, endless)
        if self.repeats and rng.random() < 0.8:
            self._narrow_draws(path, body)
        text = rng.choice(["", self.shared_text]) + self.text(rng.randint(1, 12))
        if path == COMPLETIONS:
            body["prompt"] = text if rng.random() < 0.3 else self._token_prompt()
        elif path == CHAT:
            body["messages"] = [{"role": "user", "content": text}]
        else:
            body["input"] = text
        return Request(path, body, limit, self.key() if rng.random() < 0.5 else None)

    def _vary_draws(self, path: str, body: dict, endless: bool) -> None:
        rng = self.rng
        body |= {
            "top_p": rng.choice([None, 0.01, 0.5, 0.999]),
            "top_k": rng.choice([None, None, 1, 40, 3000]),
        }
        if path == COMPLETIONS:
            body["logprobs"] = rng.choice([None, 0, 1, 20])
        constraint = rng.choice(self.constraints)
        if (
            not endless
            and rng.random() < 0.5
            and path in ((CHAT,) if constraint is CALL else (CHAT, COMPLETIONS))
        ):
            body |= constraint | {"ignore_eos": False, "stop": None}

    def _narrow_draws(self, path: str, body: dict) -> None:
        """The rarer tokens spoil guesses, and the end token or a stop string may fall in mid-guess."""
        rng = self.rng
        usual, *rare = self.ids(rng.randint(1, 4))
        biases = {token: rng.randint(93, 99) for token in rare} | {END_TOKEN: rng.choice([0, 94]), usual: 100}
        body["logit_bias"] = {str(token): bias for token, bias in biases.items()}
        if path == COMPLETIONS:
            body["logprobs"] = rng.choice([None, 1, 5])

    def key(self) -> str:
        """An Idempotency-Key: any text, or a UUID of version 4 or 7. Some clients' clocks are a day slow."""
        rng = self.rng
        random_uuid = str(uuid.UUID(int=rng.getrandbits(128), version=4))
        ms = f"{int(1000 * (time.time() - rng.choice([0, 86400]))):012x}"
        timed_uuid = f"{ms[:8]}-{ms[8:]}-7{random_uuid[15:]}"
        return rng.choice([f"key-{random_uuid}", random_uuid, timed_uuid, timed_uuid.upper()])

    def _token_prompt(self) -> list[int]:
        rng = self.rng
        if rng.random() < 0.1:
            return self.ids(rng.randint(1, self.longest_prompt))
        # Cached prefixes are cut at multiples of 128.
        shared = 128 * rng.randint(1, self.longest_prompt // 128) + rng.choice([-1, 0, 0, 1])
        return self.shared_ids[:shared] + self.ids(rng.choice([0, 1, 30]))
