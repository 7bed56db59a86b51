# Workers with room for exactly two copies did not restore a part that had lost its last

Rank 3, fixed.

A check by a model found it in one run of the simulator. A part's last holder died for good, and the group could not serve, though
another part had two copies and one of each would have fitted. Saved tokens were safe.

**Cause.** A worker gave up a copy only where two others remained, even for a part that had none.

**Fix.** If no extra copy can make way, a part that has had no copy for 25 s or more takes the place of another's second. The proposer
then releases a copy once one other worker has confirmed keeping it. When the lost holders return, they bring both parts back to two.

**On the way.** At first that began as soon as a part was missing. Five fault tests then saw second copies dropped during ragged starts,
and while a spare was on its way.

**Cost.** The part that made way has one copy meanwhile, in a group that would otherwise serve nothing.

**Tests.** `TightGroups.ASecondCopyMakesWayForAPartThatHasNone`, `Recovery.APartWithNoCopyTakesAnothersSecondUntilItsHoldersReturn` and
`Recovery.NoLastCopyMakesWayAsAFullGroupLosesItsWorkers`.
