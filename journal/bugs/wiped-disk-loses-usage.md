# One wiped disk lost that coordinator's usage for good

Rank 2, fixed.

Found in a check by a model. After a coordinator's disk was replaced, 10 requests and 400 tokens became 0. `moehub usage` exited with 0
and no warning, and its "Since" was still the earliest of the coordinators'.

**Cause.** The counts were in a file beside the store, which the peers did not refill.

**Fix.** They are in the [ledger](../ledger.md), and a member is not current until it has merged that.

**Tests.** `test_a_wiped_disk_loses_no_usage`, and `Usages.AnErasedStreamCountsAfterEachDiskHasBeenWipedInTurn`.
