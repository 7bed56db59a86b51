# After 0.12.0 removed a group, the first upgraded coordinator refused keyed requests for 5 s

Rank 3, fixed.

**Found by** an independent tester, a model.

**Cause.** The removed group entered the census at once, since peers of 0.12.0 still told of keys that went there. The coordinator took it out only once it had listened for 5 s.
0.12.0 saved a removal only as usage, so only gossip could tell a removed group from a new one with its number.

**Fix.** The bug [went with the older releases](../one-release-back.md), since it needs a running 0.12.0. 0.13.1 saves a removal in the census.

**Test.** `test_keys_need_no_group_that_the_last_release_removed` passes with 0.13.1. `make test-rebuilds` runs it.
