"""What an exchange means, by docs/using/api.md."""

import json
from dataclasses import dataclass, field, replace
from urllib.parse import parse_qs, urlsplit

from .record import Exchange

PROMPT_PATHS = ("/v1/completions", "/v1/chat/completions", "/v1/responses")
EVENTS_BEFORE_FIRST_TOKEN = 4  # in the Responses API
COMPLETE = ("stop", "length")


def is_progress(event: str) -> bool:
    return event == ": computing" or not event.startswith(":")


@dataclass
class Token:
    time: float
    index: int
    ids: list[int]
    text: str
    event: str
    scores: tuple | None = None  # a completion's logprob and alternatives
    arguments: str = ""  # its piece of a chat's tool call


@dataclass
class Reading:
    exchange: Exchange
    stream: str | None = None
    choice: int | None = None  # its place among several
    first: int = 0  # the token index asked for
    first_number: int | None = None  # the Responses event asked for
    tokens: list[Token] = field(default_factory=list)
    numbered: list[tuple[int, str]] = field(default_factory=list)  # Responses events
    ending: str | None = None  # a finish reason, or the code of a saved failure
    finished: float | None = None  # when a chunk brought the finish reason
    length: int | None = None  # of the whole stream, if stated
    text: str | None = None  # of the whole stream, if stated
    ids: list[int] | None = None  # likewise
    created: set[int] = field(default_factory=set)  # the times stated for the stream's start
    prompts: set[tuple[int, int]] = field(
        default_factory=set
    )  # the prompt's stated length, and cached tokens
    models: set[str] = field(default_factory=set)  # the names stated
    arguments: str = ""  # of an unstreamed chat's tool call
    output: list[dict] | None = None  # a finished response's items
    error: dict | None = None
    done: bool = False
    flaws: list[str] = field(default_factory=list)

    @property
    def creates(self) -> bool:
        return self.exchange.path in PROMPT_PATHS

    @property
    def cancels(self) -> bool:
        return self.exchange.path.endswith("/cancel")

    @property
    def erases(self) -> bool:
        return self.exchange.method == "DELETE"

    @property
    def not_found(self) -> bool:
        return bool(self.error) and self.error["code"] == "stream_not_found"

    @property
    def streamed(self) -> bool:
        return self.exchange.headers.get("content-type", "").startswith("text/event-stream")

    def __str__(self) -> str:
        e = self.exchange
        return f"{e.method} {e.node}{e.path} ({self.stream}, sent {e.sent:.3f}, {e.status}, {e.outcome})"


def read(exchange: Exchange, choice: int | None = None) -> Reading:
    reading = Reading(exchange, exchange.headers.get("x-stream-id"), choice)
    url = urlsplit(exchange.path)
    if url.path.startswith(("/v1/streams/", "/v1/responses/")):
        reading.stream = url.path.split("/")[3].removeprefix("resp_")
    query = {name: values[0] for name, values in parse_qs(url.query).items()}
    reading.first = int(query.get("from", 0))
    if "starting_after" in query:
        reading.first_number = int(query["starting_after"]) + 1
        reading.first = max(0, reading.first_number - EVENTS_BEFORE_FIRST_TOKEN)
    elif reading.first == 0:
        reading.first_number = 0
    try:
        for time, event in exchange.events:
            _take_event(reading, time, event)
        if exchange.reply is not None and url.path.startswith("/v1/"):
            _take_reply(reading, json.loads(exchange.reply))
    except (ValueError, KeyError, IndexError, TypeError) as problem:
        reading.flaws.append(f"unreadable: {problem!r}")
    if reading.ending and reading.length is None and reading.streamed:
        if reading.tokens:
            reading.length = reading.tokens[-1].index + 1
        elif reading.first == 0:
            reading.length = 0
    return reading


def read_choices(exchange: Exchange) -> list[Reading]:
    """A streamed answer with `n` choices is one reading of each, as if choice i had asked with seed + i."""
    streams = exchange.headers.get("x-stream-id", "").split(",")
    if not (exchange.body or {}).get("n") or streams == [""]:
        return [read(exchange)]
    readings = []
    for choice, stream in enumerate(streams):
        # The others' chunks only show that the answer is moving.
        events = [[t, e if _is_for(e, choice) else ": computing"] for t, e in exchange.events]
        body = exchange.body | {"seed": exchange.body["seed"] + choice}
        headers = exchange.headers | {"x-stream-id": stream}
        readings.append(read(replace(exchange, body=body, headers=headers, events=events), choice))
    if len(streams) != exchange.body["n"]:
        readings[0].flaws.append(f"{len(streams)} streams for {exchange.body['n']} choices")
    return readings


def _is_for(event: str, choice: int) -> bool:
    choices = json.loads(event.removeprefix("data: ")).get("choices") if event.startswith("data: {") else None
    return not choices or choices[0]["index"] == choice


def _take_event(reading: Reading, time: float, event: str) -> None:
    event.encode()  # raises unless it was valid UTF-8
    if event.startswith(":"):
        return
    *others, last = event.split("\n")
    if not last.startswith("data: ") or not all(line.startswith("event: ") for line in others):
        raise ValueError(event)
    if reading.done or reading.error:
        reading.flaws.append(f"an event after the end: {event}")
    if last == "data: [DONE]":
        reading.done = True
        return
    data = json.loads(last.removeprefix("data: "))
    if data.get("error"):
        _take_error(reading, data["error"])
    if "sequence_number" in data and not (reading.error and reading.error["resumable"]):
        reading.numbered.append((data["sequence_number"], event))
    choice = (data.get("choices") or [{}])[0]
    _take_model(reading, data)
    if "created" in data:
        reading.created.add(data["created"])
    if "token_index" in data:
        if reading.ending:
            reading.flaws.append(f"a token after the finish reason: {event}")
        ids = (choice or data)["token_ids"]
        scores = scores_in(choice["logprobs"])[0] if choice.get("logprobs") else None
        text, arguments = _text(choice or data), _arguments(choice.get("delta", {}))
        reading.tokens.append(Token(time, data["token_index"], ids, text, event, scores, arguments))
    if choice.get("finish_reason"):
        reading.ending, reading.finished = choice["finish_reason"].replace("tool_calls", "stop"), time
    _take_usage(reading, data.get("usage"))
    if data.get("usage") and reading.ending:
        reading.length = data["usage"]["completion_tokens"]
    if "response" in data:
        _take_response(reading, data["response"])


def scores_in(logprobs: dict) -> list[tuple]:
    return list(zip(logprobs["token_logprobs"], logprobs["top_logprobs"], strict=True))


def _take_model(reading: Reading, holder: dict) -> None:
    if "model" in holder:
        reading.models.add(holder["model"])


def _take_usage(reading: Reading, usage: dict | None) -> None:
    if usage and reading.choice is None:
        name = "prompt_tokens" if "prompt_tokens" in usage else "input_tokens"
        reading.prompts.add((usage[name], usage.get(f"{name}_details", {}).get("cached_tokens", 0)))


def _text(holder: dict) -> str:
    if "text" in holder:
        return holder["text"]
    part = holder["message"] if "message" in holder else holder.get("delta", "")
    return part if isinstance(part, str) else part.get("content") or ""


def _arguments(message: dict) -> str:
    return "".join(call["function"].get("arguments", "") for call in message.get("tool_calls") or [])


def _take_error(reading: Reading, error: dict) -> None:
    reading.error = error
    if reading.choice is not None:
        return  # it may be another choice's ending
    if not error["resumable"] and (
        reading.streamed or error["code"] in ("cancelled", "deadline_exceeded", "diverged")
    ):
        reading.ending = error["code"]


def _take_response(reading: Reading, response: dict) -> None:
    reading.created.add(response["created_at"])
    _take_model(reading, response)
    _take_usage(reading, response.get("usage"))
    status = response["status"]
    if status in ("completed", "incomplete"):
        reading.ending = "stop" if status == "completed" else "length"
        reading.length, reading.output = response["usage"]["output_tokens"], response["output"]
        reading.text = "".join(
            part["text"] for item in response["output"] for part in item.get("content", [])
        )
    elif status == "cancelled":
        reading.ending = status
    elif status == "failed":  # OpenAI's codes have none for a deadline, so only the message tells
        reading.ending = "deadline_exceeded" if "deadline" in response["error"]["message"] else status


def _take_reply(reading: Reading, reply: dict) -> None:
    if reading.exchange.status != 200:
        _take_error(reading, reply["error"])
    elif reading.erases:
        if reply["deleted"] is not True:
            raise ValueError(reply)
    elif reply.get("object") == "response":
        _take_response(reading, reply)
    elif reading.cancels:
        reading.ending, reading.length = reply["finish_reason"], reply["length"]
    else:
        reading.created.add(reply["created"])
        _take_model(reading, reply)
        _take_usage(reading, reply["usage"])
        choice = reply["choices"][0]
        reading.ending, reading.text, reading.ids = (
            choice["finish_reason"].replace("tool_calls", "stop"),
            _text(choice),
            choice["token_ids"],
        )
        reading.length = reply["usage"]["completion_tokens"]
        reading.arguments = _arguments(choice.get("message", {}))
