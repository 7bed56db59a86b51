# A request that had left its key's line was still granted a slot

Rank 3, fixed.

**Found by** a model that ran `test_limits_hold_over_groups_and_gateways_whichever_coordinator_fails` on crowded cores. In 4 runs of 34 only one of two free slots was given.

**Cause.** A request that timed out or hung up left the line, but its want stayed at the counter for up to half a second. If a slot came free meanwhile, the want got it, and
its prompts counted against the key's rate. The slot was dropped once the other counters had consented, which takes a second if one is frozen. With `queue_timeout_s=1`, real requests got 429 by then.

**Fix.** The line withdraws the want, and the lane reports that in the same turn. Prompts that were granted before then still count.

**Test.** `test_a_request_that_has_left_the_line_is_granted_nothing`.
