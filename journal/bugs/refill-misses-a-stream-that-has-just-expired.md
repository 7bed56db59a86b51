# A refilled member missed the charge of a stream that had just expired

Rank 1, fixed.

**Found by** a tester, a model, by reading. A test then gave a reading without delivered tokens, at 9 of 10 moments.

**Cause.** A member stops listing an unfinished record when it expires, but dropped and charged it up to 250 ms later. A wiped peer that merged in between got neither, and became current. If the holder then went away, usage was short.

**Fix.** A member charges such a record whenever it leaves it out of a list or a fetch.

**Test.** `UsageOfAStreamThatExpiresDuringARefill`.
