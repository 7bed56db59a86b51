# A gateway that reached two split groups refused one's model

Rank 2, fixed.

**Found by** a model that tested changes of groups on real processes.

**Seen.** The links between two groups were cut, and the gateway's were whole. From 5 s on, one model's requests got 503.

**Cause.** All its news came from one coordinator.

**Fix.** It asks each group itself of which that coordinator has had no news for 2.5 s.

**Cost.** Four questions a second for each such group.

**Test.** `test_a_gateway_uses_both_groups_though_they_do_not_reach_each_other`.
