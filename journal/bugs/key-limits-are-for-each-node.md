# A key's limits hold on each node, not in the cluster

Rank 3, open.

This is a known limit, which docs/usage.md states. A user who can reach three coordinators gets three times the limits.

**Cause.** Each coordinator and gateway counts by itself.

**Why it is open.** An exact limit needs a majority's agreement before each request, across groups too, and would refuse
requests when that fails. Two smaller fixes were weighed, and neither was built. Telling peers the counts, as
revocations are told, comes too late for requests that arrive together, and a gateway would count the same stream again.
Dividing a limit by the number of nodes refuses a client that calls only one, and cannot divide a limit of 1. Letting users reach only a gateway gives them exact limits.

**Test.** `test_a_keys_limit_holds_across_coordinators`, which is expected to fail.
