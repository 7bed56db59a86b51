# A host's clock that jumps can vouch for itself, and misdate requests

Rank 1, open.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** A coordinator tells its machine's time, with a health that it observed before the jump. A gateway or another group's coordinator on the same host takes that one word as the check of its own clock.

A fix would tell the time that a majority has confirmed. None has been tried.

**Test.** `test_a_coordinator_does_not_vouch_for_a_jump_of_the_clock_that_it_shares` expects the failure, which depends on the phase of gossip.
