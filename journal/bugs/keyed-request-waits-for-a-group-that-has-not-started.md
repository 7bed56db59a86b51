# A keyed request got 503 because a new group had not started

Rank 2, partly fixed.

**Found by** `test_three_changes_with_a_full_line_and_a_kill_in_each_step` under ASan, whose new coordinators took 5 s to start. Without a sanitizer they start within the 3 s that a request waits, which hid it. 0.13.1 has it too.

**Showed** 503, "no coordinator of group 3 can be reached from here", after `moehub group add`. The manual says that a change of model refuses no request. Nothing was lost, and a retry would have been served.

**Cause.** The gateway read the new cluster file 25 to 210 ms before the coordinators. Until one of them says that a group has no idempotency keys, a gateway must look for keys there too.
A search that began in that moment kept its list of groups, and waited for the new one long after the gateway knew better.

**Fix.** A search that waits for a group begins again once a new search would leave that group out. With real processes and the gateway's file read first, 0.13.1 and the code before the fix gave 503, and the fixed code gave the answer.

**What remains.** If a gateway has the file for over 3 s before any coordinator that it follows, its keyed requests still get 503 until one has it. That is by reading. The gateway cannot tell a new group from one that those coordinators' files lack.

**Test.** `RelayTest.AGatewayWaitsForAnAbsentGroupOnlyUntilItIsToldThatThatHasNoKeys` fails without the fix. The simulator has no rule for it.
