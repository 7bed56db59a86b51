# A refused `DELETE` bars follow-ups for 6 s

Rank 3, fixed.

**Found by** a tester of the fixes, a model, on real processes. After a restart with a peer away, a plain `DELETE` got 503, and so did the next follow-up.

**Cause,** by the tester's reading. `Deletion::ask` lifts no bar when its search fails. [A fix](delete-erases-a-follow-up-that-a-snapshot-hid.md) made that search fail while follow-ups can still be saved.

**Fix.** A `DELETE` that fails after raising its bars, and before ordering the erasure, lifts them before it answers. One [whose client has left](abandoned-delete-still-bars-follow-ups.md) did not, at first.

**Cost.** That 503 comes one round later, which is one more timeout if a group has just gone silent.

**Tests.** `Deleting.ThatFailsBeforeItOrdersTheErasureLeavesNoBar` and `test_a_refused_delete_bars_no_follow_up`. That has the restart in a second group, since in the same one [the follow-up must wait too](hidden-delete-takes-a-later-follow-up.md).
