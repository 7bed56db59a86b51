# Keyed lists that were finished during an upgrade hold up a removal

Rank 3, open.

**Found by** an independent tester, a model, as a lead: it upgraded a gateway first, and `group remove` later waited for lists that had been answered in full. The manual's order passed twice. The test below shows it between coordinators of two groups.

**Cause.** Our own fix for [half-begun lists](keyed-list-cannot-finish-while-remove-waits-for-it.md). A list counts until a `ListBegan` with `is_keyed` says that it is whole, and 0.13.0 neither sends nor reads that.

**Why it is open.** Nothing is lost, and the wait ends when the list's first choice expires. Undoing the fix would leave charged lists that can never be finished. Marking lists only once every node and gateway runs 0.13.1 would do the same for the length of an upgrade, and has not been built: groups do not tell each other their releases.

**Test.** `test_a_list_that_an_older_node_finished_holds_up_no_removal`, which is expected to fail.
