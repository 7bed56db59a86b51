# A gateway with a right clock took one coordinator's wrong one

Rank 3, fixed.

A check by a model set one coordinator's clock a day ahead. After 6 of 48 such jumps, some answers through the gateway had a `created` a day ahead.
It came from [the fix for a gateway's wrong clock](gateway-with-wrong-clock-dates-streams.md), and was never released.

**Cause.** One coordinator that said that it served could overrule the gateway's clock, and it says so for up to 100 ms after a jump.

**Fix.** It takes a majority of one group's coordinators, each of which finds the gateway's clock far off, and which agree with each other. While the one that it follows
objects, the gateway asks the rest of that group too. One that agrees with the gateway's clock ends the correction.

**Cost.** A gateway with a wrong clock is corrected up to a round trip after its `/health` passes, and not while it reaches only a minority. New requests wait for that.

**Tests.** `KeepsARightClockThoughOneCoordinatorServesWithAWrongOne`, `CorrectsAWrongClockByTheMajority` and `CorrectsItsClockWhileOneOfEachGroupDoesNotServe`.
