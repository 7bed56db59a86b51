# In a full group, a ragged return of workers left both copies of a part in one rack

Rank 3, fixed.

**Found in** a check by a model. Two workers of unequal use returned 2 s apart, in a group with no room to spare. The status then said that one span
depended on one machine, and losing that rack stopped the group. No token was at risk.

**Cause.** The first worker back is filled without regard to what the absent one can add. Every repair then needs a worker to drop a copy that only
one other keeps, which was allowed only [while the group served nothing](full-workers-do-not-restore-a-lost-part.md).

**Fix.** That move was long refused as a chosen risk, but such a group is already one rack from an outage, and for good. Once every worker has been
settled for 25 s or more, the proposer lets one take the part in place of another's second copy. It first plays the ordinary moves that would follow,
and goes ahead only if fewer copies are then missing.

**Cost.** The other part has one copy for the time of two loads.

**Tests.** `TightGroups.CopiesInOneRackShouldMoveApart`, `TightGroups.NoRackEndsUpWithBothCopiesAsWorkersReturnOneByOne` and
`Recovery.WorkersThatReturnOneByOneLeaveNoPartInOneRack`.
