# `group remove` went ahead while a coordinator still sent requests to the old model

Rank 2, fixed.

A tester of upkeep, a model, found it on real processes. That coordinator then refused every request.

**Cause.** The command asked one coordinator of the leaving group whether it had read the switch.

**Fix.** It asks every coordinator that runs, and names those that lag. In a change of cut it also waits until the other group serves with its own
workers, where it had counted those in the file.

**Test.** `test_a_removal_waits_for_a_coordinator_that_has_missed_the_switch` and `GroupChecks`.
