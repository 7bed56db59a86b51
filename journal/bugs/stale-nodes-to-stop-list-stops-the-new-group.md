# A left-over list of nodes to stop stopped the group in service

Rank 2, fixed.

**Found by** a tester of the operator's tools, a model, on real processes.

**How it showed.** A host was dead when its group was removed, so `nodes-to-stop.txt` stayed. The next group got the same names on the same hosts, and the next removal disabled it.

**Cause.** The manual's blocks kept or deleted the whole list by the last `ssh` alone, and never compared it with the cluster file. So they also forgot a node whose host was off, unless it came last.

**Fix.** They skip names that the cluster file lists, delete each line once it is done, and fail with those that are left.

**On the way.** At first the host had to match too, and a tester, a model, got past that by spelling it differently.

**Cost.** An old node whose name has gone to another machine stays enabled, and [is refused](replaced-coordinators-old-host-makes-a-second-majority.md).

**Test.** `test_a_removal_stops_no_node_in_service_and_forgets_none_that_was_off`.
