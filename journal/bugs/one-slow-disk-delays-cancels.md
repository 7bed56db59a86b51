# One slow disk of three delayed cancels by seconds

Rank 3, fixed.

A check by a model cancelled streams at a coordinator with slow syncs. About 2% got 503.

That member outbid its own ballot before a peer could take it over, and each new ballot doubled everybody's wait.

A member calls no ballot while it is still writing the last one. A cancel there still takes the 100 to 200 ms after
which a peer takes over.

Test: `Voting.TwoFastMembersDecideASlowOnesCancel`.
