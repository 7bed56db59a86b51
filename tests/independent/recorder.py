"""An HTTP client that records each exchange. It reads the framing itself, to tell a cut from a clean end."""

import asyncio
import json
import time
from collections.abc import Callable
from urllib.parse import urlsplit

from .reading import is_progress
from .record import Exchange, Record


class Recorder:
    def __init__(self, record: Record, urls: dict[str, str], key: str, strangers_key: str):
        self.record = record
        self.urls = urls
        self.keys = {"": key, "stranger": strangers_key}
        self.silence_s = record.settings["stall_timeout_s"] + 2 * record.slack_s
        self.queueing_s = record.settings["queue_timeout_s"] + record.slack_s

    async def send(self, exchange: Exchange, stay: Callable[[str], bool] = lambda event: True) -> Exchange:
        """Carries out the exchange, and hangs up once `stay` returns false for an event."""
        exchange.sent = time.monotonic()
        self.record.exchanges.append(exchange)
        address = urlsplit(self.urls[exchange.node])
        writer = None
        exchange_outcome = "left"
        resumes = self._resumes(exchange)
        try:
            async with asyncio.timeout(self.silence_s) as silence:
                reader, writer = await asyncio.open_connection(address.hostname, address.port)
                writer.write(self._request(exchange, address.netloc))
                if exchange.unstreamed or exchange.in_line or (exchange.flex and not resumes):
                    silence.reschedule(None)  # Faults.expect_answers or the trial's end sets its limit
                    await self._read_head(exchange, reader)
                elif exchange.body and not resumes:
                    await self._read_head_after_queueing(exchange, reader, silence)
                else:
                    await self._read_head(exchange, reader)
                if "content-length" in exchange.headers:
                    exchange.reply = (
                        await reader.readexactly(int(exchange.headers["content-length"]))
                    ).decode()
                elif not stay("") or not await self._read_events(exchange, reader, stay, silence):
                    return exchange
                exchange_outcome = "whole"
        except TimeoutError:
            exchange_outcome = "silent"
        except (OSError, asyncio.IncompleteReadError):
            exchange_outcome = "broken" if writer else "refused"
        finally:
            exchange.outcome, exchange.closed = exchange_outcome, time.monotonic()
            if writer:
                writer.transport.abort()
        return exchange

    def _resumes(self, post: Exchange) -> bool:
        """The retry of an acknowledged request is a resume, which never queues, unless it has been erased."""
        stream = None
        for e in self.record.exchanges if post.idempotency_key else []:
            if (e.idempotency_key, e.status) == (post.idempotency_key, 200) and e.body == post.body:
                stream = e.headers.get("x-stream-id")
            elif stream and e.method == "DELETE" and e.path.endswith(stream):
                return False
        return stream is not None

    async def _read_head_after_queueing(self, exchange, reader, silence: asyncio.Timeout):
        """A new request may wait for admission, and only until then does it get longer than a reader."""
        loop = asyncio.get_running_loop()
        silence.reschedule(loop.time() + max(self.silence_s, self.queueing_s))
        await self._read_head(exchange, reader)
        silence.reschedule(loop.time() + self.silence_s)

    def _request(self, exchange: Exchange, host: str) -> bytes:
        body = b"" if exchange.body is None else json.dumps(exchange.body).encode()
        lines = [
            f"{exchange.method} {exchange.path} HTTP/1.1",
            f"Host: {host}",
            f"Authorization: Bearer {self.keys['stranger' if exchange.stranger else exchange.user]}",
            "Content-Type: application/json",
            f"Content-Length: {len(body)}",
        ]
        if exchange.idempotency_key:
            lines.append(f"Idempotency-Key: {exchange.idempotency_key}")
        return "\r\n".join([*lines, "", ""]).encode() + body

    @staticmethod
    async def _read_head(exchange: Exchange, reader: asyncio.StreamReader) -> None:
        status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        exchange.answered = time.monotonic()
        exchange.status = int(status_line.split()[1])
        for line in lines:
            name, _, value = line.partition(":")
            exchange.headers[name.lower()] = value.strip()

    async def _read_events(self, exchange, reader, stay, silence) -> bool:
        pending = b""
        while size := int(await reader.readuntil(b"\r\n"), 16):
            *events, pending = (pending + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
            now = time.monotonic()
            for event in events:
                text = event.decode(errors="surrogateescape")
                exchange.events.append([now, text])
                if is_progress(text):  # keep-alives for ever are silence too
                    silence.reschedule(now + self.silence_s)
                if not stay(text):
                    return False
        return True
