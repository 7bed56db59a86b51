# A group with full workers never gave a spare back

Rank 3, fixed.

Found in a check by a model.

**Seen.** The returning worker was given third copies of other parts, so the spare stayed, and another group went without.

**Cause.** The spare's copies counted like any others, so nothing made the copies that would free it.

**Fix.** Once a spare is surplus, the group is planned as if it had gone. It keeps its parts until they have enough other holders.

**Test.** `AReturningWorkerTakesOverFromItsSpare`, in `tests/unit/membership/recovery_test.cc`.
