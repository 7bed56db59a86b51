# A keyed flex request waited for a rival attempt until its deadline

Rank 2, fixed.

**Found by** the simulator, with `--long-faults --replay 1597743848` at 14dfb013, before the release.

**Cause.** After `stall_timeout_s` of waiting for another attempt, a flex request went back to its line and began again, although nothing was computed. Why the rival outlasted a claim's life was not traced.

**Fix.** It gets 503 then, as other requests do. The first idea was to allow the wait in the simulator's rule, which a reviewer, a model, rejected.

**Test.** `RelayTest.AFlexRequestWaitsNoLongerForARivalThanOthersDo`.
