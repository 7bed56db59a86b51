"""Prints an answer as it comes, carrying on at another coordinator whenever one fails.

OPENAI_API_KEY=... python resuming_client.py "Why is the sky blue?" http://c0:8000 http://c1:8000
"""

import itertools
import os
import secrets
import sys
import time
import uuid
from collections.abc import Iterator
from typing import Any

import openai

PATIENCE_S = 300
# A stream that gets no further fails within this time, so a longer try was getting on.
LONGEST_FAILURE_S = 30
# Longer than the 10 s between keep-alive comments, so that only a dead or frozen coordinator reaches it.
SILENCE_S = 15


def may_pass(error: openai.APIError) -> bool:
    """Whether another try, or another coordinator, could do better."""
    if isinstance(error, openai.APIStatusError):
        # A proxy's 504 may pass, but a stream's deadline is its saved ending.
        return error.status_code in (429, 502, 503, 504) and error.code != "deadline_exceeded"
    if isinstance(error, openai.APIConnectionError):
        return True
    return isinstance(error.body, dict) and bool(error.body.get("resumable"))


def new_key() -> str:
    """A version 7 UUID, whose time becomes the answer's `created_at` and the date that the model is told."""
    return str(uuid.UUID(int=time.time_ns() // 10**6 << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62)))


def read(events: openai.Stream[Any]) -> Iterator[Any]:
    """Older SDKs raise their HTTP library's own errors when a stream breaks."""
    try:
        yield from events
    except openai.OpenAIError:
        raise
    except Exception as error:
        raise openai.APIConnectionError(request=events.response.request) from error


def answer(urls: list[str], api_key: str, **request: Any) -> Iterator[str]:
    """Yields each piece of the answer exactly once. `request` is what responses.create takes."""
    clients = [
        openai.OpenAI(base_url=f"{url}/v1", api_key=api_key, max_retries=0, timeout=SILENCE_S) for url in urls
    ]
    # With this header, asking again joins the same stream, even if the first reply was lost.
    headers = {"Idempotency-Key": new_key()}
    response_id, last_event, failed_s = None, -1, 0.0
    tried_at = time.monotonic()
    for client in itertools.cycle(clients):
        try:
            if response_id is None:
                events = client.responses.create(
                    stream=True, background=True, extra_headers=headers, **request
                )
            else:
                events = client.responses.retrieve(response_id, stream=True, starting_after=last_event)
            for event in read(events):
                last_event, failed_s = event.sequence_number, 0.0
                if event.type == "response.created":
                    response_id = event.response.id
                elif event.type == "response.output_text.delta":
                    yield event.delta
                elif event.type in ("response.completed", "response.incomplete"):
                    return
        except openai.APIError as error:
            failed_s += min(time.monotonic() - tried_at, LONGEST_FAILURE_S)
            tried_at = time.monotonic()
            if not may_pass(error) or failed_s > PATIENCE_S:
                raise
        if client is clients[-1]:
            time.sleep(0.2)


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    for piece in answer(
        sys.argv[2:], os.environ.get("OPENAI_API_KEY", "none"), input=sys.argv[1], max_output_tokens=200
    ):
        print(piece, end="", flush=True)
    print()
