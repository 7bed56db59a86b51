# A gateway took a keyed request from one coordinator to the next for over a minute

Rank 2, fixed.

**Found by** the simulator: `--long-faults --replay 557020378` at 8854e924 leaves a client in silence.

**Cause.** Each coordinator took 6 s to fail the request. That made its search overdue, and a new search forgets which coordinators were tried.

**Fix.** A keyed request is refused after as many slow failures as its group has coordinators. It costs nothing.

**Test.** That seed, and `GatewayTest.RefusesAKeyedRequestThatEveryCoordinatorIsSlowToFail`.
