# One coordinator's wrong clock spent the whole rate of idle keys

Rank 2, fixed.

**Found by** an independent tester, a model, which tried to break [the saving of rates](limits-are-counted-in-memory.md). No release had it.

**Showed** One coordinator of three restarted with its clock an hour slow. Keys that had sent one prompt got 429 at the healthy ones.

**Cause** A counter wrote and read the saved debt by its machine's clock. To a slow clock an old row lay in the future, and was read as a whole minute's debt,
which the lanes then spread.

**Fix** The row goes by the group's time, and is neither read nor written until that is known. It also holds the debt itself, which bounds what is read if the
group's time is set back. A row over two minutes ahead is ignored.

**Cost** After all of a key's counters restart, its saved debt counts only once they know the time. Requests that need no time can pass until then.

**Tests** `test_a_slow_clock_spends_no_rate` and `KeyLimitsTest.ASavedDebtCountsOnceTheTimeIsKnown`.
