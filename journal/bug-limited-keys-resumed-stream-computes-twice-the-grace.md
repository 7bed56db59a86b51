# A limited key's resumed stream computes for twice `reader_grace_s` after its reader has left

Rank 3, open.

A tester, a model, found it. With a grace of 2 s, a key with `--max-streams` got about 200 tokens computed after it hung up, and a
key with no limit about 100. For the second half the stream holds no slot. It came with
[counting such a resume as a poll](bug-max-streams-escaped-by-polling-the-resume-route.md), which stays: without that, one key
could keep any number of streams computing.

**Cause.** To hold the slot and hear of the stream's end, the API lane stays attached as a reader for `reader_grace_s`. When it
detaches, the coordinator starts its own grace. Snapshot polls take the same path.

The slot is freed only when that reader hears of the end. So after a `DELETE` at another coordinator, a request sent at once can
still get 429. It did in 8 of 15 tries, with `rtt_ms = 10`.

**Why it is open.** Holding the slot without attaching would end the second grace, but the lane would not hear of a cancel, and the
key would get 429 for the whole grace after one. A cure needs a reader that hears of the end without keeping the stream computing.
A passive reader is over at once, so that is a new kind, and it has not been tried.

**Test.** `test_a_limited_keys_resumed_stream_computes_no_longer_than_anothers` is expected to fail. None shows the 429.
