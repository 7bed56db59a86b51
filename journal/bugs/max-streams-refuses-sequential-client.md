# `--max-streams` refused a client that was within its limit

Rank 3, fixed.

A check by a model found it. With one stream at a time, 3% to 5% of requests got 429 on a busy host.

**Cause.** A slot was freed after the answer's last byte, and the client's next request reached another lane first.

**Fix.** It is freed before. A lane that tells a client of an ending, as after a cancel, frees the stream's slot for all
lanes.

**Cost.** None.

**Test.** `ApiBounds.ASlotIsFreeBeforeTheClientHearsThatItsStreamHasEnded`.
