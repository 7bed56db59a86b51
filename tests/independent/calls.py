"""A user of tools in the Responses API, whose events are not one to a token, and the rule for them."""

import asyncio
import json
from collections import defaultdict

import jsonschema

from .history import History
from .prompts import CALL, RESPONSES, SCHEMA
from .reading import Reading
from .users import FOREVER, Users

CALLER = "caller"
RESPONSE_CALL = CALL | {"tools": [{"type": "function"} | tool["function"] for tool in CALL["tools"]]}


def events_of(reading: Reading) -> dict[int, dict]:
    return {number: json.loads(event.partition("data: ")[2]) for number, event in reading.numbered}


async def call_a_tool(user: Users) -> None:
    """Sends each call's result back, with the turns before it by their id or as items."""
    items = [{"role": "user", "content": user.prompts.text(8)}]
    fields = {"input": items}
    for _ in range(3):
        stream, output = await _read_a_call(user, fields)
        if [item["type"] for item in output or []] != ["function_call"]:
            return
        call = output[0]
        result = {"type": "function_call_output", "call_id": call["call_id"], "output": user.prompts.text(4)}
        items = [*items, call, result]
        fields = user.rng.choice(
            [{"input": items}, {"input": [result], "previous_response_id": f"resp_{stream}"}]
        )


def as_message(item: dict) -> dict:
    """In the form of a chat, which the reference takes."""
    if item.get("type") == "function_call":
        function = {"name": item["name"], "arguments": item["arguments"]}
        call = {"id": item["call_id"], "type": "function", "function": function}
        return {"role": "assistant", "content": "", "tool_calls": [call]}
    if item.get("type") == "function_call_output":
        return {"role": "tool", "tool_call_id": item["call_id"], "content": item["output"]}
    return item


async def _read_a_call(user: Users, fields: dict) -> tuple[str, list[dict] | None]:
    """Reads a forced call a few tokens at a time, then again in one piece, and then unstreamed."""
    request = user.prompts.request(RESPONSES)
    request.body |= RESPONSE_CALL | {"ignore_eos": False, "stop": None} | fields
    stream, reading = await user.post(request, 1)
    path = f"/v1/responses/resp_{stream.id}"
    for after, tokens in ((max(events_of(reading), default=0), user.rng.randint(1, 20)), (0, FOREVER)):
        while not (
            reading := await user.ask("GET", f"{path}?stream=true&starting_after={after}", tokens=tokens)
        ).done:
            if reading.exchange.status in (400, 404):
                break
            after = max(events_of(reading), default=after)
            await asyncio.sleep(0.01 if reading.numbered else 0.1)
    await user.ask("GET", path)
    return stream.id, reading.output


def _wrong_in(events: list[dict], answer: dict):
    response = events[-1]["response"]
    ids = [id for event in events for id in event.get("token_ids", [])]
    # Tokens before the first item have no event, and some answers end there.
    if ids != answer["token_ids"] and (ids or response["output"]):
        yield f"its tokens are {ids}, not {answer['token_ids']}"
    pieces = [event["delta"] for event in events if event["type"] == "response.function_call_arguments.delta"]
    arguments = [item["arguments"] for item in response["output"] if item["type"] == "function_call"]
    if "".join(pieces) != "".join(arguments):
        yield f"its arguments came as {pieces}, but are {arguments}"
    if response["status"] == "completed":
        try:
            jsonschema.validate(json.loads("".join(arguments)), SCHEMA)
        except (ValueError, jsonschema.ValidationError):
            yield f"{arguments} is not one call that fits its schema"


def calls(history: History):
    """A response with a call has the reference's tokens and valid arguments, the same in every read."""
    streams = defaultdict(list)
    for r in history.by_user[CALLER]:
        yield from (f"{r}: {flaw}" for flaw in r.flaws)
        if r.exchange.status == 200:
            streams[r.stream].append(r)
        elif r.exchange.status not in (None, 429, 503):
            yield f"{r}: refused with {r.exchange.reply}"
    for stream, readings in streams.items():
        seen = {}
        for r in readings:
            events = events_of(r)
            if [number for number, _ in r.numbered] != [r.first_number + n for n in range(len(events))]:
                yield f"{r}: events are not numbered from {r.first_number} without gaps"
            if changed := [
                event for number, event in events.items() if seen.setdefault(number, event) != event
            ]:
                yield f"{r}: {changed[0]} was another event earlier"
        events = [seen[number] for number in sorted(seen)]
        if not events or events[-1]["type"] not in ("response.completed", "response.incomplete"):
            yield f"{stream} never came to its end"
            continue
        yield from (f"{stream}: {flaw}" for flaw in _wrong_in(events, history.record.answers[stream]))
        for r in readings:
            if (
                r.exchange.reply
                and json.loads(r.exchange.reply)["output"] != events[-1]["response"]["output"]
            ):
                yield f"{r}: its output differs from the streamed one"
