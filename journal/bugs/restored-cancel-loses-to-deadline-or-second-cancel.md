# After a restore, a logged cancel lost to the deadline or to a repeated cancel

Rank 2, fixed.

**Found in** a check by a model. With every disk lost, a stream that was cancelled at 110 tokens ended at the backup's 8, as `deadline_exceeded` or by a second cancel. 0.7.0 undid every such cancel.

**Cause.** The noted length acted only when the stream was computed past it. Other endings ignored it.

**Fix.** No cancel or deadline is called for, proposed or counted below that length, and a seal that the backup holds is lifted. The stream is computed without a reader, and is voted `cancelled` as soon as it has its tokens. A logged length that the backup has passed by more than a driver can run ahead is ignored: an earlier restore undid that cancel, and applying it would cut what was delivered after the backup.

**Cost.** A restore computes those tokens at once, and until then a second cancel gets 503. Under another model such a stream gets no ending, and only expires.

**Since then.** [A restore now fences the past](../a-restore-fences-the-past.md), and takes no cancel from a log. The rule holds for a length that a record has stored.

**Tests.** `RestoredCancel.*`.
