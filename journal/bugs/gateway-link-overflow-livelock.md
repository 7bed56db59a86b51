# Moving readers overflowed a gateway's links, again and again

Rank 2, fixed.

A check by a model found it. With 700 readers of a scored stream, a pause of 0.2 s at each coordinator stalled
hundreds of them, and paused other users for seconds.

**Cause.** Each `Attach` was answered at once with the whole record. Past 32 MiB the link broke, and all its readers went to
the next coordinator in one burst.

**Fix.** A transport tells how much waits for a peer. A reader that is owed more than 1 KiB waits while that is over 1 MiB,
and owners take turns. New tokens wait only past 24 MiB. An ended stream stays watched until all its readers are served.
Lanes of one process are paced in the same way.

A window of unanswered attaches at the gateway was declined: it cannot know their sizes, and would slow every failover.

**Cost.** One look at the backlog for each delivery. A moved reader still gets its whole record again.

**Test.** `CoordinatorBounds.ReadersOfALargeRecordWaitForRoomAndOwnersTakeTurns`.
