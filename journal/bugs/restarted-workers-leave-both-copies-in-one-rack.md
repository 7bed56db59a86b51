# In a full group, a ragged return of workers can leave both copies of a part in one rack

Rank 3, open.

**Found in** a check by a model. Two workers of unequal use returned 2 s apart, in a group with no room to spare. The status then said that
one span depended on one machine, and losing that rack stopped the group. No token is at risk. Restarting all the workers together mends it.

**Cause.** The first worker back is filled without regard to what the absent one can add. Every repair then needs a worker to drop a copy that only one other keeps.

**Why it is open.** Such a move would leave a serving group one failure away from an outage, by its own choice, which the placement's fault tests forbid.
It is allowed only [while the group serves nothing](full-workers-do-not-restore-a-lost-part.md).

**Test.** `TightGroups.CopiesInOneRackShouldMoveApart` is expected to fail.
