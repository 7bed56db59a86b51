# A follow-up gets 503 for a silent group that it does not read

Rank 3, open.

**Found by** a tester of the fixes, a model, before the release. A conversation went from group 2 to group 0, and group 2 died. The next turn, keyed to group 0, also referred to an item in group 1, and got 503.

**Cause.** What comes from another group may be of a key's second stream, so `sources_to_mark` no longer trusts the home group's marks once any source was read elsewhere. A request does not say which of its sources came through which parent.

That change caused this bug. It stays, since without it a follow-up can escape an erasure. A fix would send each parent's sources apart; none has been tried.

**Test.** `test_a_follow_up_needs_no_group_that_it_does_not_read` is expected to fail.
