# A group that did not know the time served erased and expired streams

Rank 1, fixed.

**Found in** a check by a model. A coordinator was down until an erasure had lapsed. When the group restarted with it, and its clocks disagreed or five members had not yet believed their agreement, the text could be read again. No release had this.

**Cause.** An erasure is forgotten because every copy has expired by then. But with no time known, nothing counted as expired, and members vouched for such a copy.

**Fix.** While the time is unknown, a member vouches only for a record that is unexpired by every clock that it has seen. A read needs a majority's word, and every majority has a right clock in it.

**Cost.** If the wrong clock is the fast one, streams that have expired by it give 503 until the time is known. The members cannot tell that case from the other.

**Tests.** `DoubtedTime.AnExpiredStreamIsNotServedWhileTheTimeIsUnknown` and `NorIsOneWhoseErasureHasLapsed`.
