# Every plain `DELETE` got 503 while any group lacked a majority

Rank 2, partly fixed.

**Found by** the independent check, a model, in a trial that added a standby group. The check had since been made to skip those requests.

**Cause.** A stream did not know who had copied it, so every group had to be asked.

**Fix.** A group asks for a mark before it saves a follow-up of another group's streams. A `DELETE` still asks every group, but does without a silent one that no answering group has marked. [The records](../replication-without-a-leader.md#follow-ups) have the steps.

A first design had each source marked in its own group. A conversation that had ever passed through a dead group would then have stopped, which is worse than the bug. So any group that holds a copy may mark it, and the parent's group, which has just been read, always can.

**What remains.** A silent group that has ever run can still be needed for an unknown or expired id, since marks do not last for ever, and for a stream from before its upgrade or its first minute. A mark also outlasts the follow-up that it was made for.
For an unknown id no fix is possible with bounded disks. The id may be made up. Or its stream was copied a month ago by the silent group, where the conversation has gone on since. Once the mark has gone, the other groups hold the same in both cases, and a 404 would be wrong in the second.
A group that runs 0.12.0 asks for no marks, and is known by its gossip. So do not add a group with that release to a cluster that has been upgraded.

**Cost.** The first follow-up that a group makes of another's stream waits for a round trip to that group, a guarded commit and a read there. A cluster with one group pays nothing.

**Tests.** `DeletingAcrossGroups.LeavesNoCopyOrErasesNothing`, `test_a_group_that_holds_no_copy_need_not_answer`, and the independent check without that exception. `test_a_delete_of_an_unknown_id_needs_no_other_group` is expected to fail.
