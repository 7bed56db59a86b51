# The HTTP front

## The problem

Three coordinators must pass on about 100,000 tokens a second, so 35,000 each, one event a token. The earlier design
study's figure for Beast with a write each is 72,000 to 90,000 events a second on one core: enough, but with little
left for building JSON. And one stalled or replaying reader must not show in the others' gap.

## The path of a token

Beast only parses requests. An event is a prefix rendered once for the stream, plus the index and the escaped text,
written when the lane is polled, so tokens that arrive together share a write. A reader keeps its tokens, not its
output: when its socket is full nothing is rendered, and a replay gets 32 KiB a turn. The kernel times stalled readers
(`TCP_USER_TIMEOUT`), and one sweep a second sends keep-alive comments, so a token touches no timer.

I expected a direct non-blocking write to beat `async_write`, which costs a completion handler and another turn of
the lane. It did not measurably. The `tiny` model, one coordinator with two API lanes, 200 users, 3 s a run,
alternating, on 32 cores with a load average of 75 from other work; CPU is the two lanes' user and system time:

| Write | Chunks a second | CPU a chunk |
|---|---|---|
| Direct, then `async_write` for what is left | 61,000; 80,000 | 5.6 us; 4.8 us |
| Always `async_write` (98dec3a) | 67,000; 93,000 | 5.7 us; 4.4 us |

The runs differ more than the two ways do. On so busy a machine many tokens share a write, which flatters both: a run
of `fernhollow` at 2,200 chunks a second a coordinator, where few can, cost 26 us a chunk. I kept the direct write,
five lines, on the unproven ground that it should matter when each token has a write of its own. TLS always takes the
other path.

## Other choices

These were reasoned, not measured.

- **One acceptor that deals connections in turn,** not `SO_REUSEPORT`. Its hash spreads a few hundred long connections
  unevenly, and it lets a second process bind the port in silence.
- **The keys file is checked with a `stat` on each request,** not on a timer. A new or revoked key counts at once, and
  an idle node stays asleep.
- **A key's limit counts streams, not connections.** My first version counted open requests, which a background
  response escapes by returning at once. Holding its slot until it ends would then have refused the owner's own resume.
- **Browsers are recognised by `Origin`, `Sec-Fetch-Site` and `Host`.** Demanding `application/json` would be simpler,
  but breaks `curl -d`, so only the two encodings in which a form can carry JSON are refused.
- **Turns of a chat end with the end token,** which no text can produce. Text markers could be forged by a message.
- **An answer cut off at its limit ends with `response.incomplete`,** as OpenAI's does, although the SDK's
  `get_final_response()` then raises. Calling it completed would hide the cut from clients that look at the event.

## What other clients found

With strict validation on, OpenAI's Python SDK 3.77 refused our Responses usage, which lacked `cache_write_tokens`.
GuideLLM 0.8.1 (24 requests on each of the three APIs) and LiteLLM 1.116 (all three, streamed and not, as `openai`
and as `hosted_vllm`, with its mapping of context and key errors) then ran without a failure.

## What the independent check found

- **A finished response read as in progress,** in 28 of 30 tries at an 8 ms round trip. I had assumed that the driver
  knows most, but a follower counts the last token as saved half a round trip before the driver does. A snapshot of a
  running stream now costs one round trip to a peer. Waiting only when the node itself holds the last token would have
  mended that case and not a cancel, or a node that is cut off.
- **`created` changed between replays,** once in about 14,000 streams: racing attempts each stamped the record, and
  copies merge by the later time. Merging by the earlier one fails when the first attempt's coordinator returns late.
  Agreeing on the time needs a vote, so two more synced writes before each keyed acknowledgement; I did not build it.
  The time is now part of the request, and is 0 where separate requests must make the same record.
