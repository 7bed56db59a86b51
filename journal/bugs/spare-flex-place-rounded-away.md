# An idle group with few planned streams and no queue refused flex requests for good

Rank 3, fixed.

The simulator found it (seed 67948092 of commit b16c644f), with `planned_streams = 1` and `max_queued_streams = 0`.

**Cause.** Spare flex places were divided among the coordinators that had flex requests at their lanes, and rounded down to none. Without a queue, no coordinator could show that it wanted one.

**Fix.** While a place is spare, each coordinator may admit at least one flex stream.

**Test.** `BudgetShare.ASpareFlexPlaceThatCannotBeDividedIsOfferedByEveryMember`.

**Also.** An API lane whose last request had left swept no more, so its last count of waiting flex requests stood, and the group never counted as idle. It now sweeps once more. That was found by reading, and has no test.
