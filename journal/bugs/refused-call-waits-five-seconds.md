# A refused call to large experts was repeated only after 5 s

Rank 3, fixed.

A worker that has restarted refuses calls until it has loaded its shards. If no other holder answered, the streams of that pass paused for 5 s.

**Cause.** The refusal made the holder count as silent, but its next reply, even to a probe, made it sound again. The call then seemed to be waiting there for its turn.

**Fix.** A refused call is repeated after 200 ms, like one whose link has broken.

**Test.** `LargeExperts.ACallThatEveryHolderRefusedIsSoonRepeated`.
