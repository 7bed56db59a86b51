# After a switch back to a group that lost its streams, their keys got 404

Rank 2, fixed.

**Found by** an independent tester, a model, on real processes. A group was removed with `--lose-streams`, and its keys ran again in another. The operator then listed it again and switched back. Retries with those keys got 404, though the new streams could be read by id. Keys that had not run again got 404 too.

**Cause.** Our own fix: the switch had the group erase its lost streams. Those were ordinary erasures, which bar their keys until they expire.

**The first fix** saved the time of the return, and let a search go past earlier erasures. A key that had not run again still got 404. A later `DELETE` of a lost id barred its key again, so the retries of its live stream got 404 too.

**Fix.** A removed group no longer erases anything in order to return. Like a forgotten one, it opens only with empty folders, or once no trace of its streams or their keys is left.
Waiting for the streams alone would not do: a group whose streams were all deleted before its removal still bars their keys. The time that 0.13.1 saved is still read.

**Cost.** To call off a `--lose-streams`, the operator empties the group's folders. The switch says so. It erased those streams anyway.

**Tests.** Every fourth seed of `moehub_sim --changing-groups` also loses a group and switches back to it. A key with a live stream must join that, and any other must be free.
The old code failed 8 of 10 such seeds, and so did a version that waited only for the streams.
On real processes, `test_a_key_that_ran_again_after_lose_streams_is_joined_after_a_switch_back` and `test_a_switch_back_after_lose_streams_leaves_their_keys_free`.
