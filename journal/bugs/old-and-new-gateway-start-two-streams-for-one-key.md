# Gateways of two releases started two streams for one key

Rank 1, fixed.

**Found by** a model that tested switches and upgrades.

**Seen.** All coordinators were upgraded, and no group held a key yet. Two attempts at an old and a new gateway both got streams. No release had this bug.

**Cause.** The releases hash a key to different groups, but only coordinators' placements counted as differing. So neither search asked the other's group.

**Fix.** A gateway's question for news says how it names keys. Any other way than the coordinator's counts as another placement, which gossip spreads.

**Cost.** Keyed requests search every key holder until the last gateway is upgraded.

**Test.** `LoweredKeyGroups.NoNewsHasSettledWhileAGatewayOfAnotherReleaseRuns`.
