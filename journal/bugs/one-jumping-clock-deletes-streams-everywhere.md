# One coordinator's clock jump deleted finished streams on all three

Rank 1, fixed.

**Found in** a check by a model. When one machine's wall and monotonic clocks jumped 90 minutes together, streams that had just ended gave 404 everywhere. No release had this.

**Cause.** A member carries the group's time forward by its own monotonic clock, so that one expired its copies. Expiry had begun to leave an erasure, which the peers obeyed without asking their own time.

**Fix.** Such an erasure says when the stream expired, and takes effect at a member only once its own time has passed that.

**Cost.** None.

**Test.** `Expiry.APeersWordThatARecordHasExpiredWaitsForTheTime`.
