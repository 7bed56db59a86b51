# Keyed lists that were finished during an upgrade held up a removal

Rank 3, fixed.

**Found by** an independent tester, a model, as a lead: it upgraded a gateway first, and `group remove` later waited for lists that had been answered in full. The manual's order passed twice. The test below shows it between coordinators of two groups.

**Cause.** Our own fix for [half-begun lists](keyed-list-cannot-finish-while-remove-waits-for-it.md). A list counts until a `ListBegan` with `is_keyed` says that it is whole, and 0.13.0 neither sends nor reads that.

**Fix.** The bug [went with the older releases](../one-release-back.md). 0.13.1 sends and reads that message.

**Test.** `test_a_list_that_the_last_release_finished_holds_up_no_removal`.
