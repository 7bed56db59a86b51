# `group forget` believed the one coordinator that had been cut off

Rank 1, fixed.

**Found by** a tester of the operator's tools, a model, on real processes. One coordinator was cut off for longer than a stream's life. Another group died, the cut healed, and `moehub group forget` succeeded 10 s after the death. The group's hosts later showed a stream that had been erased.

**Cause.** A coordinator counted all the time since it had last heard the group, also that in which it could hear nobody. One coordinator's yes is enough, since gossip spreads it.
A coordinator without a majority even kept the removal in memory after it had answered 503, and spread it later.

**Fix.** `Silences` counts only while the coordinator reaches a majority of its own group and hears every other listed group, since any news would then reach it. So one yes is a proof. A coordinator without a majority changes nothing.

**Not chosen.** If the command failed on any refusal, the coordinator that agreed would already have acted. Gossip of when each group was last heard is lost when those who know it restart.

**Cost.** The wait is 5 s longer. It begins again when any other group has been out of reach for 5 s, or is added, and not only at a restart.

**Tests.** `Silences.NeverReachBackToWhenAnyoneHeardTheGroup`. `test_a_coordinator_that_was_cut_off_does_not_take_that_for_the_groups_silence` and `test_a_coordinator_without_a_majority_forgets_no_group` in `tests/cluster/availability/test_forgotten_groups.py`.
