# After a switch back to a group that lost its streams, their keys get 404

Rank 2, partly fixed.

**Found by** an independent tester, a model, on real processes. A group was removed with `--lose-streams`, and its keys ran again in another. The operator then listed it again and switched back. Retries with those keys got 404, though the new streams could be read by id. Keys that had not run again got 404 too.

**Cause.** Our own fix: `Closure::erases_lost_streams` makes ordinary erasures, which bar their keys until they expire. `Trip::on_searched` stops at the first group that has any trace of a key.

**Fix.** A group that comes back saves the time in a ledger row. A search goes past its erasures from before that, and a stream in another group comes first. Searching past every erasure would let a retry outlive a real `DELETE`.

**What is left.** A key that has not run again gets 404 until its erasure lapses, as after a `DELETE`. Its new stream would have the lost one's id. A shorter erasure would not do: by reading, each member that holds a copy prolongs it, in 0.13.0 too.
A `DELETE` of a lost id after the switch back bars its key again, so the retries of its live stream get 404: a tester, a model, showed that on real processes. By reading, so does a restore from before the switch. Undoing the first fix is worse: 0.13.0 shows the lost streams again, erased or not.

**To avoid it,** empty the group's folders before listing it again.

**Tests.** `test_a_key_that_ran_again_after_lose_streams_is_joined_after_a_switch_back`. `test_a_switch_back_after_lose_streams_leaves_their_keys_free` is expected to fail.
