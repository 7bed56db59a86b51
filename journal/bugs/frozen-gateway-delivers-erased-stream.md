# A gateway that woke from a freeze gave its readers the rest of an erased stream

Rank 2, fixed.

A check by a model found it with a history checker. Ten seconds after a `DELETE`, the reader got 136 more tokens and `[DONE]`.

**Cause.** Tokens counted as a coordinator's word that their stream was kept as of when they were read, although they had lain in the link since before the erasure.

**Fix.** After a freeze of over 1.5 s, an API lane words nothing for any reader until a majority has said afresh that its stream is kept. That covers coordinators,
unstreamed answers and snapshots too. Without that word the reader gets a resumable error. After a freeze longer than `retention_s` an erasure may have lapsed, so it gets one at once.

Tokens that a slow link delivers late to a node that never froze are [treated alike](slow-link-delivers-tokens-after-an-erasure.md).

**Cost.** One round trip after such a freeze.

**Tests.** `ApiBounds.TokensThatWaitedOutAFreezeAreSentOnlyIfTheirStreamIsStillKept` and `ApiBounds.AReaderThatIsBehindGetsNoMoreAfterAFreezeThatCouldOutlastAnErasure`.
