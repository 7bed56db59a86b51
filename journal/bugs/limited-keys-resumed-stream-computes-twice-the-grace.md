# A limited key's resumed stream computed for twice `reader_grace_s` after its reader had left

Rank 3, fixed.

A check by a model found it. With a grace of 2 s, a key with `--max-streams` got about 200 tokens computed after it hung up, and a
key with no limit about 100. For the second half the stream held no slot. It came with
[counting such a resume as a poll](max-streams-escaped-by-polling-the-resume-route.md).

**Cause.** To hold the slot and hear of the stream's end, the API lane stays attached as a reader for `reader_grace_s`. When it
detached, the coordinator started its own grace. Snapshot polls took the same path.

**Fix.** `Detach` says whether a grace follows, and that reader's has none. No new kind of reader was needed, as had been thought.

A slot is still freed only when its node hears of the end. So a request that is sent to one coordinator at the moment that a `DELETE` at
another returns can get a 429, with `Retry-After: 1`.

**Cost.** One byte in `Detach`.

**Tests.** `test_a_limited_keys_resumed_stream_computes_no_longer_than_anothers` and `ApiBounds.APollKeepsAStreamComputingOnlyWithASlot`.
