# A member that dropped a denied attempt caught up without the acknowledged one

Rank 1, fixed.

The simulator found it, in one of many thousands of seeds. No release had it.

A member returned with a stray first attempt at a keyed request, learned that it had been denied, and dropped it. A
dropped record stays in memory until its removal is on disk, and keeps other copies out meanwhile. The member fetched
the acknowledged second attempt just then, threw it away, and called itself caught up with one copy too few.

Repair now waits until the dropped copy has left, and a waiting read no longer holds it in memory.

Test: `Erasing.AMemberThatDropsADeniedAttemptStillTakesTheLaterOne`.
