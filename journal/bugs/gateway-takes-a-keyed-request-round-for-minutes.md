# A gateway took a keyed request from one coordinator to the next for over a minute

Rank 2, fixed.

**Found by** the simulator: `--long-faults --replay 557020378` at 8854e924 leaves a client in silence.

**Cause.** Each coordinator took 6 s to fail the request. That made its search overdue, and a new search forgets which coordinators were tried.

**Fix.** A keyed request is refused after as many slow failures as its group has coordinators. It costs nothing.

That fix was too narrow. `--long-faults --replay 4175160840` at 8a86a27a kept a client waiting for over 66 s with only two slow failures. Its other visits were waits for room, and requests that were sent back as late.
So there is now also a limit of time, whatever the answers were: 9 s for each coordinator. It applies only once the search has been repeated, so one long wait in a queue still leads to a stream. A wait for another attempt with the key does not count.

**Tests.** Those seeds, `GatewayTest.RefusesAKeyedRequestThatEveryCoordinatorIsSlowToFail`, `RefusesAKeyedRequestThatKeepsOutwaitingItsSearchButNotAfterOneLongWait` and `AWaitForARivalDoesNotCountAsGoingRound`.
