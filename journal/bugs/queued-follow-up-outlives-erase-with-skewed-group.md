# A queued follow-up outlived `moehub erase` if two groups' clocks differed

Rank 2, fixed.

**Found by** an independent tester, a model, on real processes.

**How it showed.** The parent's group was 5 s ahead. Follow-ups that waited in another group were saved after the erasure, with the erased text.

**Cause.** The parent's date, by its own group's time, was compared with the other group's cut-off.

**Fix.** A follow-up that reads from another group always asks it for a mark. The answer now tells that group's time, and the date is moved by the greatest lead that those groups can have.
Comparing the follow-up's arrival instead needs no clock, but misses one that arrives between the two groups' cut-offs.

**Cost.** Eight bytes in a message. A group on 0.13.0 tells no time, and is taken to agree.

**Test.** `SkewedGroups.AnOwnersErasureCoversAFollowUpWhoseParentOnlySeemsLater`.
