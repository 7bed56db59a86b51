"""The stock OpenAI SDK with retries off. What it reads is recorded as any other exchange is."""

import time

import httpx2
import openai

from .prompts import CHAT, RESPONSES
from .record import Exchange, Record


class Tap(httpx2.AsyncByteStream):
    def __init__(self, stream: httpx2.AsyncByteStream, exchange: Exchange):
        self.stream, self.exchange = stream, exchange

    async def __aiter__(self):
        exchange, pending = self.exchange, b""
        streamed = "event-stream" in exchange.headers.get("content-type", "")
        async for piece in self.stream:
            pending += piece
            if streamed:
                *events, pending = pending.split(b"\n\n")
                exchange.events += [[time.monotonic(), e.decode(errors="surrogateescape")] for e in events]
            yield piece
        if not streamed:
            exchange.reply = pending.decode()

    async def aclose(self) -> None:
        await self.stream.aclose()


async def _text(client: openai.AsyncOpenAI, exchange: Exchange) -> str:
    settings = {"model": openai.omit, "stream": not exchange.unstreamed, "extra_body": exchange.body}
    if exchange.path == RESPONSES:
        reply = await client.responses.create(**settings)
        if exchange.unstreamed:
            return reply.output_text
        return "".join([event.delta async for event in reply if event.type == "response.output_text.delta"])
    if exchange.path == CHAT:
        reply = await client.chat.completions.create(messages=exchange.body["messages"], **settings)
        if exchange.unstreamed:
            return reply.choices[0].message.content
        return "".join([choice.delta.content or "" async for chunk in reply for choice in chunk.choices])
    reply = await client.completions.create(prompt=exchange.body["prompt"], **settings)
    if exchange.unstreamed:
        return reply.choices[0].text
    return "".join([choice.text async for chunk in reply for choice in chunk.choices])


async def send(record: Record, exchange: Exchange, url: str, key: str) -> None:
    async def tap(response: httpx2.Response) -> None:
        exchange.answered, exchange.status = time.monotonic(), response.status_code
        exchange.headers = dict(response.headers)
        response.stream = Tap(response.stream, exchange)

    exchange.plain, exchange.sent, outcome = True, time.monotonic(), "left"
    record.exchanges.append(exchange)
    http = httpx2.AsyncClient(event_hooks={"response": [tap]}, verify=False, trust_env=False)
    try:
        async with openai.AsyncOpenAI(
            base_url=f"{url}/v1", api_key=key, max_retries=0, timeout=None, http_client=http
        ) as client:
            exchange.returned = await _text(client, exchange)
        outcome = "whole"
    except (openai.APIConnectionError, httpx2.TransportError) as problem:
        outcome = "refused" if isinstance(problem.__cause__, httpx2.ConnectError) else "broken"
    except openai.APIError:
        outcome = "whole"
    finally:
        exchange.outcome, exchange.closed = outcome, time.monotonic()
