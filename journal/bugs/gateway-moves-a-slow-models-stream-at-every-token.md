# A gateway moved a slow model's stream at every token

Rank 3, fixed.

**Found by** a model that tested the clients and the gateway.

**Seen.** After one answer of a fast model, a slow one's took 40% longer.

**Cause.** A lane had one usual gap for all groups, and learned only from two tokens of one coordinator.

**Fix.** Each group has its own, and the gap across a move for want of tokens counts too.

**Cost.** For some tokens after such a move, the next is slower to come.

**Test.** `GatewayTest.LearnsThatLongGapsHaveBecomeUsual`.
