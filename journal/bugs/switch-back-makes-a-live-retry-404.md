# After a switch back to a group that lost its streams, their keys get 404

Rank 2, open.

**Found by** an independent tester, a model, on real processes. A group was removed with `--lose-streams`, and its keys ran again in another. The operator then listed it again and switched back. Retries with those keys got 404, though the new streams could be read by id. Keys that had not run again got 404 too.

**Cause.** Our own fix: `Closure::erases_lost_streams` makes ordinary erasures, which bar their keys until they expire. `Trip::on_searched` stops at the first group that has any trace of a key.

**Why it is open.** Undoing the fix is worse: 0.13.0 shows the lost streams again, erased or not. Searching past every erasure would let a retry outlive a real `DELETE`. These erasures need a cause of their own that leaves the key free, and that 0.13.0 can read. That has not been built.

**To avoid it,** empty the group's folders before listing it again.

**Test.** `test_a_switch_back_after_lose_streams_leaves_their_keys_free`, which is expected to fail.
