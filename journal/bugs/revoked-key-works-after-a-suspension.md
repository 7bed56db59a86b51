# A revoked key worked at a node that had just woken from a suspension

Rank 3, fixed.

**Found by** a tester, a model, on real processes.

**Seen.** A key was revoked while a coordinator was suspended. For a round trip after the waking, that key could read and erase streams there.

**Cause.** A node trusts its keys for 2 s after a majority has vouched for them. It measured that by its monotonic clock.

**Fix.** A vouch [ages by the sleep](../sleeping-nodes.md), for new requests, for open readers, and when it is passed on to another node.

**Test.** `KeyFacts.AVouchFromBeforeASleepAgesWithIt`.
