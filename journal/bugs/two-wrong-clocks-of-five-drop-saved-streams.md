# Two wrong clocks of five dropped unexpired streams

Rank 1, fixed.

A check by a model made both clocks of one coordinator jump and restarted another with a fast clock, while the rest were
away. Both dropped a stream that had just finished, and with one more disk lost it was gone for good.

**Cause.** A member that had just started took its own clock and one peer's memory for a confirmed time. That is a majority
of three, but not of five.

**Fix.** It takes the time only from enough peers to make a majority with it.

**Cost.** Until then its time is unknown, and it refuses new requests.

**Test.** `FiveClocks.OneThatJumpedAndOneThatStartsFastDropNoCopy`.
