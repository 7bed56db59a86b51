"""Asks `moehub reference` for the answer to every request that has a stream."""

import json
import subprocess
from collections import defaultdict
from pathlib import Path

from .calls import CALLER, as_message
from .prompts import ADJUSTMENTS, CALL, CHAT, COMPLETIONS
from .reading import COMPLETE, read_choices
from .record import Record

SETTINGS = ("seed", "temperature", "top_p", "top_k", "stop", "ignore_eos", "max_tokens", *ADJUSTMENTS)
SETTINGS += ("logprobs", "response_format")


async def reference_requests(record: Record, tokenize) -> dict[str, dict]:
    """The /v1/completions body for each stream. `tokenize` turns a chat and its time into fields of it."""
    requests, chats, texts, outputs = {}, {}, {}, {}
    readings = [r for e in record.exchanges if e.ordinary or e.user == CALLER for r in read_choices(e)]
    created = defaultdict(int, {r.stream: time for r in readings for time in r.created})
    for reading in readings:
        stream, body, path = reading.stream, reading.exchange.body, reading.exchange.path
        if reading.ending in COMPLETE and reading.text is not None:
            texts[stream], outputs[stream] = reading.text, reading.output
        if not reading.creates or not stream or stream in requests or body["seed"] is None:
            continue
        request = {name: body.get(name) for name in SETTINGS}
        request["max_tokens"] = body.get("max_output_tokens", request["max_tokens"])
        earlier = body.get("previous_response_id", "").removeprefix("resp_")
        if path == COMPLETIONS:
            request["prompt"] = body["prompt"]
        elif "tools" in body:
            history = chats[earlier] + outputs[earlier] if earlier else []
            chats[stream] = body.get("messages") or history + body["input"]
            request |= CALL | {"messages": [as_message(item) for item in chats[stream]]}
            request |= {"tools": body["tools"], "chat_template_kwargs": {"now": created[stream]}}
        elif path == CHAT:
            request |= await tokenize(body["messages"], created[stream])
        else:
            history = [*chats[earlier], {"role": "assistant", "content": texts[earlier]}] if earlier else []
            chats[stream] = [*history, {"role": "user", "content": body["input"]}]
            request |= await tokenize(chats[stream], created[stream])
        requests[stream] = request
    return requests


def reference_answers(program: Path, model: Path, requests: dict[str, dict]) -> dict[str, dict]:
    lines = {stream: json.dumps(request) + "\n" for stream, request in requests.items()}
    distinct = list(dict.fromkeys(lines.values()))
    output = subprocess.check_output(
        [program, "reference", "--model", model], input="".join(distinct).encode()
    )
    answers = dict(zip(distinct, map(json.loads, output.splitlines()), strict=True))
    return {stream: answers[line] for stream, line in lines.items()}


def split_by_model(record: Record, requests: dict[str, dict]) -> dict[str, dict[str, dict]]:
    """By the name in its answer. A stream that was erased unread has none."""
    split = defaultdict(dict)
    for r in (r for e in record.exchanges for r in read_choices(e) if r.stream in requests):
        for name in r.models:
            split[name][r.stream] = requests[r.stream]
    return split
