# A follow-up that waited at a suspended node saved erased text again

Rank 1, fixed.

**Found by** a tester, a model, on real processes.

**Seen.** A follow-up had read its parent, and waited at a gateway for its key's slot. The gateway was suspended for a minute, while `moehub erase` or a `DELETE` of the parent succeeded.
After the waking the follow-up got 200, and its `/input_items` showed the erased prompt.

**Cause.** An erasure covers follow-ups only for a while, and a coordinator refuses older ones by their age. The lane counted that by its monotonic clock, which stands still in a suspension.

**Fix.** The coordinator that shows a source says its group's time. The follow-up carries that, and is at least as old as that group's clock makes it. The lane also [counts its sleep](../sleeping-nodes.md).

**Tests.** `FollowUpsWhoseLaneStoodStill.*`, `Suspension.TellsTheCoordinatorWhenAFollowUpsSourceWasRead` and `Suspension.AgesARequestThatIsSentAgain`. The simulator suspends a gateway for up to two minutes.
