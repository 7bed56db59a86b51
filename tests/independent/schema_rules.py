"""The promise of docs/using/tools.md that a constrained answer fits its schema."""

import json

import jsonschema

from .history import History


def constrained_answers(history: History):
    """Yields (stream, schema, text) for each that ended by itself, however it was read."""
    for stream, readings in history.streams.items():
        body, ended = readings[0].exchange.body or {}, [r for r in readings if r.ending == "stop"]
        if "tools" in body:
            schema, part = body["tools"][0]["function"]["parameters"], "arguments"
        elif "response_format" in body:
            schema, part = body["response_format"]["json_schema"]["schema"], "text"
        else:
            continue
        texts = {getattr(r, part) for r in ended if r.ids}
        pieces = {token.index: getattr(token, part) for r in readings for token in r.tokens}
        if any(r.length == len(pieces) for r in ended):
            texts.add("".join(piece for _, piece in sorted(pieces.items())))
        yield from ((stream, schema, text) for text in texts)


def valid(history: History):
    """An answer with a schema, or a forced call's arguments, are valid if the answer ends by itself."""
    for stream, schema, text in constrained_answers(history):
        try:
            jsonschema.validate(json.loads(text), schema, format_checker=jsonschema.FormatChecker())
        except (ValueError, jsonschema.ValidationError):
            yield f"{stream}: {text!r} does not fit its schema"
