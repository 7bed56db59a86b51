# Workers with room for exactly two copies do not restore a part that has lost its last

Rank 3, open.

A developer, a model, found it in one run of the simulator. A part's last holder died for good, and the group could not serve, though
another part had two copies and one of each would have fitted. Saved tokens are safe. The group serves again once a holder returns or a
worker is added.

**Cause.** A worker gives up a copy only where two others remain (`kCopiesLeftByAMove` in `src/plan/placement.cc`), even for a part
that has none.

**Why it is open.** No cure has been tried. One would let a part with no copy take another's second. That leaves the other with one
while it loads, and the move must be undone when the lost holder returns.

**Test.** `TightGroups.ASecondCopyMakesWayForAPartThatHasNone` is expected to fail.
