# After a change of model, keyed requests got 503 for a missing group that never held a key

Rank 3, fixed.

Found by a review of the promises, by a model. No release had this bug: [the search for a key's stream](keyed-retry-after-model-change-gets-another-answer.md) brought it in.

**Cause.** Once any group showed keys of an earlier epoch, every unheard group was asked. Groups were also asked in order of number, so one that was away hid a stream in a later one.

**Fix.** Only groups on [the saved list](retry-misses-former-key-holder-that-starts-late.md) are asked, and those that are up come first.

**Kept on purpose.** An unheard group that shares the keys is still asked, even if nothing seems to have changed. It may have run another model or cluster file while this group was down, which no note here could show.

**Test.** `test_a_group_that_was_never_given_keys_is_not_waited_for`, and `RelayTest.AGroupWhoseKeysAreUnknownIsSearchedAfterThoseThatAreUp`.
