# Workers on one machine pinned their threads to the same cores

Rank 3, fixed. No release had it.

**Found by** starting three workers with `HWLOC_SYNTHETIC="pack:1 [numa] l3:32 pu:1"` and reading their threads' affinity.

**How it shows.** A virtual machine may present each core as a socket with a cache of its own. Every placed worker there bound its helpers to the same single cores.
Two workers with half of the cores each would share one half, and leave the other idle.

**Cause.** A helper may run on any core of its cache, and nothing required a cache to have more than one.

**Fix.** If any cache or NUMA node has only one of the worker's cores, the system decides, as it did in 0.13.1.

**Test.** `Topology.NoThreadIsBoundToASingleCore`.
