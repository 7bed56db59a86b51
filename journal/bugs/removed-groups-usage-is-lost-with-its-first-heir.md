# A removed group's usage was lost with its first heir

Rank 1, fixed.

**Found by** a model that tested the operator's tools.

**Seen.** Group 1 had replaced group 0. Group 2 was added and ran beside it. Group 1 died and was forgotten, and `moehub usage` lost all that group 0 had counted.

**Cause.** Only `moehub group switch` passed such counts to a later group, and only from coordinators that answered then.

**Fix.** Once the census shows a removal, a coordinator compares these counts with each one that gossips with it, and saves what it lacks. So they also reach a restored group.

**Cost.** Two new messages. In a cluster that has removed a group, each coordinator sends a few small questions a second.

**Test.** `test_a_group_that_missed_a_hand_over_gets_the_counts_from_another`.
