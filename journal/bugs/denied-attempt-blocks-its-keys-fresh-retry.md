# An attempt from before a 404 gave its key's later retry a 503

Rank 3, fixed.

**Found by** a tester, a model, on real processes with every node healthy.

**Cause.** Members [keep such an attempt out](waiting-attempt-begins-after-final-404.md) by saying nothing. Its opening waited out its 3 s, and the later attempt joined that.

**Fix.** A coordinator that holds the denial only looks for a stream for the attempt to join, and otherwise refuses it at once, with the reason. One that has yet to get the denial from its peers still waits.

**Test.** `GoneStreams.AnAttemptFromBeforeA404DoesNotHoldUpALaterOne`.
