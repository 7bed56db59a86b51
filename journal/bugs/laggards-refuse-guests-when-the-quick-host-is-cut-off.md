# One cut link took a model away, because lagging coordinators took no guests

Rank 2, fixed.

A model that tested clients' histories found it. Two of a group's coordinators lagged, and another group's coordinator lost its link to the
third. Its requests for that group's model got 503.

**Cause.** A lagging coordinator closed itself to guests, although only their keeper knows whether another can be reached.

**Fix.** It stays open. Keepers choose it as the last resort, and leave it once there is another.

**Cost.** During an upgrade, keepers of 0.12.0 take a laggard for a host like any other.

**Test.** `GuestsTest.ALaggardIsAHostOnlyWhileNoOtherCanBeReached`.
