# A call to large experts that was lost behind a hub was repeated only after 5 s

Rank 3, fixed.

A runner sends its calls through a hub while a holder answers only that way, as it can after a cut or a restart. If the holder then restarted, the streams of that pass paused for 5 s.
This would explain a `stalled` that the independent check once saw after many restarts, but that run was not traced.

**Cause.** A call counted as lost only if the runner's own link broke. The holder soon answered probes again, so the call seemed to be waiting there.

**Fix.** A call that goes through a hub is repeated after 200 ms, and then ever more seldom. A holder drops the copy of a call that is still waiting.

**Test.** `LargeExperts.ACallThatIsLostBehindAHubIsSoonRepeated`. It was found by reading: 1,200 seeds of `StreamsGoOnSoonAfterManyRestarts` had all gone on within 0.7 s.
