# A damaged disk let a slow reader go on with an erased stream

Rank 2, fixed.

**Found by** a simulator seed with long faults. Two coordinators had saved an erasure. One died and the other's store was salvaged, and a gateway's stalled client then got the whole answer, 3 s after the erasure.

**Cause.** A reader that is behind needs a majority's word that its stream is still kept. A member gave that once it had caught up with the peers in reach, even from a disk that was known to have lost writes.

**Fix.** Such a member vouches only for streams that are younger than its start.

**Cost.** While that disk is needed for a majority, slow readers of older streams pause, as new readers already did.

**Test.** `LingeringText.ADiskThatHasLostAnErasureDoesNotLetASlowReaderGoOn`.
