# Gossip that was on its way undid `group forget`

Rank 3, fixed.

**Found by** a tester of upgrades, a model, on real processes before the release. The command exited with 0, but `moehub erase` went on needing the dead group, in 3 of 6 tries with 60 ms round trips.

**Cause.** Any fresh news of a forgotten group put it back in the census, and news does not age on the wire.

**Fix.** News no longer does. A group that is alive hears of its removal, and puts itself back.

**Cost.** That takes another round of gossip.

**Test.** `GossiperTest.NewsThatWasOnItsWayBringsNoGroupBack`.
