"""The recorder, the wait and the rule together, against a server that may never answer."""

import asyncio
import random
import time

import pytest

from .faults import Faults
from .record import Exchange, Record
from .recorder import Recorder
from .rules import History, never_silent
from .users import Users


async def post_unstreamed(record: Record, answers: bool) -> None:
    arrived = asyncio.Event()

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        arrived.set()
        if answers:
            await asyncio.sleep(0.2)
            writer.write(b"HTTP/1.1 429 Too Many Requests\r\nContent-Length: 0\r\n\r\n")
        await reader.read()
        writer.close()

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
        recorder = Recorder(record, {"c0": f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"}, "", "")
        rng = random.Random(1)
        faults = Faults(Users(None, recorder, None, rng), rng, patience_s=60 if answers else 0.2)
        post = Exchange("c0", "POST", "/v1/completions", body={"stream": False})
        sending = asyncio.ensure_future(recorder.send(post))
        await arrived.wait()
        await faults.expect_answers(sent_before=time.monotonic())
        sending.cancel()
        await asyncio.wait([sending])


@pytest.mark.parametrize("answers", [True, False])
def test_an_unstreamed_post_must_be_answered(answers):
    record = Record({"stall_timeout_s": 60, "queue_timeout_s": 0}, slack_s=0)
    asyncio.run(post_unstreamed(record, answers))
    found = list(never_silent(History(record)))
    assert ["still unanswered" in sentence for sentence in found] == ([] if answers else [True])
