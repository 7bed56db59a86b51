# A host's clock that jumped vouched for itself, and misdated requests

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release. A gateway that shared a coordinator's host dated streams two days ahead for 0.3 s. A coordinator without a majority, which passed requests on, did so for good.

**Cause.** A coordinator told its machine's time, with a health that it had observed before the jump. A node on the same host took that one word as the check of its own clock.

**Fix.** Coordinators tell their group's time, which a majority has agreed on and the monotonic clock carries forward. A coordinator also reads its own clock before it checks it, and not after, so that a jump between the two cannot pass.

The report also proposed withdrawing a check that later answers contradict. That is not needed: a check was right when it was made, and lapses when the clock is set.

**It came back** for a few hours with [the fix for sleeping nodes](../sleeping-nodes.md), and the test below caught it in a full run. A clock that is set forward now counts as a sleep until the peers have been read. For that round trip the coordinator served, and told a group time that included the jump.
It now tells only a time that it knows, and marks its news meanwhile. The test also runs on slow links, where that moment is long.

**Cost.** None.

**Tests.** `GatewayTest.NeverTellsTheTimeOfAWrongClockThatItSharesWithACoordinator`, `GossiperTest.AWrongClockIsNotConfirmedByAnotherGroupsCoordinatorThatSharesIt` and `test_a_coordinator_does_not_vouch_for_a_jump_of_the_clock_that_it_shares`.
