# A prompt waited 5 s for the shared start of a request that never began

Rank 3, fixed.

**Found by** the simulator's `--healthy`, in 3 of its first 3,000 seeds, and traced by a developer, a model. With a `stall_timeout_s` under 5 s the reader got `stalled`.

**Cause.** A request joins the line of prompts with its start once it has room. If its twin was then driven by another coordinator, it stayed there until its room lapsed, and later prompts waited for it.

**Fix.** A request that has not started a second after it got its room leaves that line, whatever the reason. It joins again if it starts.

**Cost.** If saving a request takes over a second, one that comes meanwhile computes their shared start itself.

**Test.** `SharedBlocks.NobodyWaitsLongForARequestThatHasRoomButNeverStarts`.
