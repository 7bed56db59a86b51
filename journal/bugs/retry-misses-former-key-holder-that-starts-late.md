# After a restart of every node, a retry skipped a former key holder that was not back yet

Rank 2, fixed.

Found in a check by a model, as a gap in [the search for a key's stream](keyed-retry-after-model-change-gets-another-answer.md).

**Seen.** `key_groups` was lowered, every node was restarted, and a retry came before the former holder was back. It started a second stream.

**Cause.** A group that had not been heard was asked only if it holds keys now.

**Fix.** Each coordinator saves the list of groups that have ever been given keys, and passes it on by gossip. An unheard group on that list is asked. The list only grows, so it needs no clock.

**First try.** It asked unheard groups while any other showed keys of an earlier epoch. That missed a change when the groups that were up held no keys, and [waited for groups that never had any](keyed-requests-wait-for-group-that-never-held-keys.md).

**Cost.** A former holder that stays down after a restart of every node refuses keyed requests, as a present one does. 0.7.0 kept no list, so `key_groups` must not be lowered in the restart that upgrades.

**Test.** `test_a_former_holder_that_starts_late_is_waited_for`, and `GossiperTest.AnUnheardGroupMayHoldKeysOnlyIfSomeCoordinatorKnowsThatItWasGivenAny`.
