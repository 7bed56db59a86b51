# Tokens that a slow link held up reached a reader after their erasure

Rank 3, fixed.

**Found in** a check by a model, from the code, while fixing [the frozen gateway](frozen-gateway-delivers-erased-stream.md). A unit test shows it; it was not run on real processes.

**Seen.** A coordinator sent tokens to a gateway, and the link held them while the stream was erased. The reader got them, and only then `stream_not_found`.

**Cause.** Tokens counted as word that their stream was kept as of when they arrived.

**Fix.** A link keeps its order, and a lane already asks each coordinator that it reads from `AreYouThere` every 100 ms. So whatever arrives was sent after the
last answered question was put, and after the reader's own order. The relay passes that time on with each opening, token and ending. If it is over 1.5 s ago, the reader is
treated as after a freeze: it gets no more until a majority says that the stream is kept.

| Option | Bytes a delivery | Weakness |
|---|---|---|
| The sender's monotonic time in each delivery, and the least offset for each link | 8 | Blind to a link that was slow from its start; the offset must be reset with the link, and clocks drift |
| **The last answered question** | 0 | 100 ms and a round trip too cautious |

**Cost.** Two comparisons a delivery. Readers pause while a link's round trip is over 1.4 s, and end with `stalled` if that lasts.

**Tests.** `GatewayLane.TokensThatASlowLinkHeldUpDoNotOutlastAnErasure`, and the next, in which the link recovers. They replace a test that had no link: it
only waited before sending the tokens within one process, which no design could tell from a stream that had paused.
