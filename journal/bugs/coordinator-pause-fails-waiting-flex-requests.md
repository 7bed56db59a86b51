# A coordinator's pause of 2 s failed every request that waited at it

Rank 3, fixed.

A model that tested the cluster under load found it. 300 flex requests got 503 as their coordinator woke.

**Cause.** It lacks a majority for a moment, and the 3 s for which an outage is waited out counted from each request's arrival.

**Fix.** They count from the outage's start, if that is later. A flex request whose `queue_timeout_s` ends within them goes back to its
line.

**Test.** `QueueWaits.AnOutageCountsFromItsStartAndNotFromARequestsArrival`.
