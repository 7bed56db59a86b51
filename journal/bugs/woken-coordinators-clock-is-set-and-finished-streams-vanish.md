# Finished streams vanished when a woken coordinator's clock was set

Rank 1, fixed.

A check by a model suspended one coordinator's machine and set its clock right a second after it woke. Answers that finished
in the next 0.1 s were soon gone from all three disks. A trial of suspensions in the simulator found it at the same time.

**Cause.** Its peers' readings disputed the time that it remembered, which made the time unknown. Setting its clock voided
those readings, so the stale memory counted again, and dated endings. Its erasures then expired the peers' copies too.

**Fix.** A time that is unknown stays so until a majority's clocks have been read. That also covers readings that lapse and
links that break.

**Cost.** None that shows, since a member without a majority does not serve.

**Test.** `DoubtedTime.AMemberThatWasSuspendedDoesNotGoBackToItsOwnTimeWhenItsClockIsMended`.
