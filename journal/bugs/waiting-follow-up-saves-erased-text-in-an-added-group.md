# A waiting follow-up saved erased text in a group that was added afterwards

Rank 1, fixed.

**Found by** an independent tester, a model, with no fault. Flex follow-ups waited while their parent was erased, by `DELETE` or by `moehub erase`. A new group then took them.

**Cause.** Erasures and cut-offs are saved only in the groups of that moment.

**Fix.** A group [asks the parent's group](delete-needs-every-group.md) before it copies. That now tells it of an erasure of the follow-ups, and does not answer if a cut-off has come between.

**Cost.** Two fields.

**Tests.** `GoneStreams.AGroupThatIsAddedAfterAnErasureSavesNoWaitingFollowUp` and `NorDoesOneThatIsAddedAfterTheOwnerWasErased`.
