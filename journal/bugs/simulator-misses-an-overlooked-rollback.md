# The simulator did not catch the planted bug `overlook-a-rollback`

Rank 3, open.

**Showed.** The bug applies and compiles, but the first 6,000 seeds passed with it. `plant.py` tries up to 100,000, which were not run. No fault of the server is known here.

**Tried.** Leaving out the whole call of `doubt_disk` in `compare_write_counter` broke no rule in 100 s of seeds on ten crowded cores.

**Cause.** Unknown. A rolled-back disk may now be doubted at its start for other reasons, which would hide the bug.

**Cure, untried.** As for [two earlier bugs](simulator-misses-two-planted-bugs.md), the fault could check the coordinator itself: a disk that a peer remembers as newer must count as behind.
