# A key got one stream too many when its counter died

Rank 3, open.

**Found by** repeating `test_limits_hold_over_groups_and_gateways_whichever_coordinator_fails` on three crowded cores. It failed once in about 85 runs, and not again, so the cause was read and not traced.

**Cause.** A lane uses a grant while its report to the other two counters is still on its way. Other lanes asked the next counter 50 ms after the first had died. A new gateway must first dial it, and a lost report is repeated only after 400 ms.

**Tried.** A wait of 500 ms. It breaks the promise that a dead counter costs under 100 ms, and is still an assumption.

**Cure.** Use a grant only once the next counter has answered its report. That adds a round trip to every request of a limited key.

**Test.** `AGrantWhoseReportIsLateShouldOutliveItsCounter` expects the failure.
