# A key got two streams if a whole group restarted while keys moved

Rank 1, fixed.

**Found by** the simulator with `--changing-groups`, in one seed of 5,000. It was not run on real processes.

**Cause.** An attempt claimed its key in group 0, whose coordinators then all restarted before its request arrived. Claims are in memory, so a retry from a node with a newer file met none, and was saved in group 1 while the first was saved in group 0.

**Fix.** A search already saves the attempt's mark in its target group. For a claim's life after a start, a member takes a mark with another id for a rival.

**Cost.** After a majority's restart, a retry whose key has moved, and whose first attempt was never saved, can wait `queue_timeout_s` plus 18 s.

**Test.** `KeyClaims.AClaimOutlastsARestartOfTheWholeGroup`.
