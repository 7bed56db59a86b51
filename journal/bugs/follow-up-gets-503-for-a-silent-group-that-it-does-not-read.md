# A follow-up got 503 for a silent group that it did not read

Rank 3, fixed.

**Found by** a tester of the fixes, a model, before the release. A conversation went from group 2 to group 0, and group 2 died. The next turn, keyed to group 0, also referred to an item in group 1, and got 503.

**Cause.** What comes from another group may be of a key's second stream, so an earlier fix had `sources_to_mark` distrust the home group's marks once any source was read elsewhere. A request did not say which of its sources came through which parent.

**Fix.** The lane sends the group in which it read each source, and only those from elsewhere need new marks. With over 16,384 sources behind its references it sends none, and all do.

**Test.** `test_a_follow_up_needs_no_group_that_it_does_not_read`.
