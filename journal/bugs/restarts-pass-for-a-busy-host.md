# A worker that had restarted twice was waited for as if its host were busy

Rank 3, fixed.

**Found by** a developer, a model, in a trial of 0.13.0 with workers behind proxies. After two restarts a worker froze, and `/health` stayed 200 for the 2.6 s that it lasted.

**Cause.** A late answer to a roll call counts as a hold-up. A proxy keeps the calls for a process that is still starting, so a start can look like one.

**Fix.** A new process inherits no hold-ups.

**Cost.** On a host that really is busy, a restarted worker's first two silences count as deaths again.

**Test.** `BusyHost.RestartsDoNotPassForHoldUps`. With the fix, one run of the independent check's `guests-tenants` trial passed (45 s, seed 127966, ten faults, a lost layer among them).
The seed was a new one, so it need not have had the same restarts.
