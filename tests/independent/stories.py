"""Made-up exchanges, for the tests of the rules."""

import json

from .record import Exchange

IDS, TEXTS = [11, 12, 13], ["a", "b", "c"]


def data(value: dict) -> str:
    return f"data: {json.dumps(value)}"


def chunk(index: int, created: int = 1, **changes) -> str:
    choice = {
        "text": TEXTS[index],
        "token_ids": [IDS[index]],
        "finish_reason": "length" if index == 2 else None,
    }
    return data({"created": created, "token_index": index, "choices": [choice | changes]})


def exchange(method: str, path: str, sent: float, events=(), reply=None, status=200, **fields) -> Exchange:
    """Its events come 0.1 s apart."""
    return Exchange(
        "c0",
        method,
        path,
        sent=sent,
        answered=sent + 0.05,
        status=status,
        headers={
            "x-stream-id": "0000s",
            "content-type": "text/event-stream" if events else "application/json",
        },
        events=[[sent + 0.1 * number, event] for number, event in enumerate(events, 1)],
        reply=reply and json.dumps(reply),
        closed=sent + 0.1 * (len(events) + 1),
        outcome="whole",
        **fields,
    )
