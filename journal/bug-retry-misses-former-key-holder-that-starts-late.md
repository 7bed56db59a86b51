# After a restart of every node, a retry skipped a former key holder that was not back yet

Rank 2, partly fixed.

Found by a tester of the fixes, a model, as a gap in [the search for a key's stream](bug-keyed-retry-after-model-change-gets-another-answer.md).

**Seen.** `key_groups` was lowered, every node was restarted, and a retry came before the former holder was back. It started a second stream.

**Cause.** A group that had not been heard was asked only if it holds keys now.

**Fix.** It is also asked while any other group shows keys of an earlier epoch.

**Left.** If the groups that are up hold no such key, nothing shows that there was a change. Asking every unheard group always would mend that, but after any full restart one missing group would then refuse all keyed requests, also where `key_groups` never changed. A sound fix saves the list of former holders.

**Test.** `RelayTest.AnUnheardGroupThatHoldsNoKeysNowIsSearchedOnlyAfterAChange`. What is left fails in `test_a_former_holder_that_starts_late_is_waited_for`.
