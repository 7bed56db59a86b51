# Tokens that a slow link holds up reach a reader after their erasure

Rank 3, open.

**Found by** a developer, a model, from the code, while fixing [the frozen gateway](frozen-gateway-delivers-erased-stream.md). A unit test shows it; it was not run on real processes.

**How it shows.** A coordinator sends tokens to a gateway, and the link holds them while the stream is erased. The reader gets them, and only then `stream_not_found`.
They were sent before the erasure, to their owner. A link that stops altogether is given up after 3 s.

**Cause.** Tokens do not tell when they were sent, so they count as word that their stream is kept as of when they arrive.

**Fix left to try.** Date each delivery by the receiver's clock, through an echo, and treat late ones as after a freeze. That is on the path of every token, and was not built.

**Test.** `ApiBounds.TokensThatASlowLinkHeldUpShouldNotOutlastAnErasure` is expected to fail.
