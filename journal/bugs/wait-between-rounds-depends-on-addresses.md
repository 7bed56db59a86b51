# A runner's wait between rounds depends on where caches were allocated

Rank 3, fixed. It was never released.

**Found by** the simulator's rule that a second run is the same: seed 4163470917 with `--bad-core`.

**Cause.** `Gathering` remembered the streams that it had waited for in vain by their caches' addresses. A new cache at a freed one's address counted as such a stream, and lengthened the next wait.
The addresses were never followed, so only timing changed. Audits had no part in it.

**The wrong guess** was a read of uninitialised memory, since the trace had changed with `MALLOC_PERTURB_`. But two runs with one value differed too.
`GLIBC_TUNABLES=glibc.malloc.tcache_count=1000`, which changes the order of reuse, gave the other trace at will. Under a debugger, the first difference between the two runs was one more match in `time_the_hubs`.

**Fix.** It remembers the caches' names. The other tables that are keyed by a cache's address keep that cache alive.

**Test.** Only the simulator's rule, since a test cannot choose addresses.
