# A request that only a stopped coordinator held survived `moehub erase`

Rank 2, fixed.

A model suspected it from reading the code, and a unit test confirmed it.

Erasing a key's streams erased those that a majority listed. A request whose outcome was unknown could be on one absent
member, which later passed it on.

The cut-off is now saved too, as an erasure of all that the owner created earlier. It is kept for good, since nobody
knows the unseen copy's lifetime. That costs one entry for each name.

Test: `Erasing.AllOfAnOwnersIncludesARequestThatOnlyAnAbsentMemberHolds` and
`Erasing.AStrandedAttemptDoesNotTakeALaterOneWithIt`.
