# In `mixed`, a cut between workers stalled every stream

Rank 2, fixed.

Found in a check by a model. With four workers cut into two pairs, and every coordinator still reaching every
worker, each stream got `stalled` after 30 s while `/health` said 200.

**Cause.** Only the hop from one span to the next had a detour through the hub. Expert calls always went straight to
their holder.

**Fix.** A hub checks the runners of a late batch. A runner that has a call whose holders have all been silent for
200 ms probes them through that hub. A holder that answers this way gets its calls through the hub, and replies the way
that each call came. It is still probed directly, and the first direct answer ends the detour.

**Cost.** During a cut, those calls take two round trips and pass through a hub lane. Otherwise a call costs one more
comparison. The protocol has two new messages.

**Tests.** `PartialCuts.MixedStreamsGoOnAcrossAnyCutBetweenWorkers` tries every split of four workers, one way and both,
in step and not. `ExpertCallsOutliveTheHubThatPassedThemOnAndGoDirectOnceTheCutHeals` covers the rest.
