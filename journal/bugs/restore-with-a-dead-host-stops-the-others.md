# With one host dead, the manual's restore stopped the live coordinators and then gave up

Rank 3, fixed.

A review by a model read it in the manual, and a test showed it.

**Cause.** The block first called the other hosts when it stopped their coordinators, one by one.

**Fix.** It calls every host before it changes anything. The manual says how to restore without a dead one. Skipping such
a host by itself was declined, since a coordinator may still run where `ssh` fails.

**Cost.** None.

**Test.** `test_a_dead_host_stops_no_coordinator_and_can_be_left_out`.
