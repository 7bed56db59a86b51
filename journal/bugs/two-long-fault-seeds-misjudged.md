# The simulator misjudges two rare seeds with long faults

Rank 3, open.

**Found by** 15,000 fresh seeds with `--long-faults` on 184ecf6d, from 800000000. Two failed. Neither rule has been changed.

**Seed 800006277:** "stream was read after its erasure".

c0 and c2 save an erasure while c1 is down. c0's log is cut, its host reboots, and its salvage drops the erasure. c0 is then put back to a snapshot from before the damage, c2 goes down, and every worker has restarted.
Nobody within reach can notice that snapshot, and [the guarantees](../../docs/guarantees.md#old-disks-and-restores) say that an erased stream can then be read.

The simulator knows that too: a print showed `damaged_unseen_at` set. But it excuses only the erasures that the snapshot itself takes off the disk, and the salvage had already taken this one, so `lost_erasures` was empty.
The cure is to note what a salvage drops, until that member is current again.

**Seed 800008293:** "index 0 came without a layer".

Clocks are wrong for a while, and erasures are dated 10,000 s ahead. At 15.31 s, while every worker is down, the simulator decides that a keyed stream has begun a second life, and drops its earlier exchanges.
The checker so takes the stream for one that was born in the outage. A retry then reads right tokens at 15.61 s, before any worker is back. They can only have been computed before the outage, so the rule's premise is false.
The seed passes since [cut-offs are no longer dated by such a time](jumped-memory-dates-a-denial.md). That is probably why a second life seemed to begin, but we did not trace it.

**Tests.** None. A seed is another run after any change to the sources, so it cannot serve as an expected failure. At this rate CI's 8,000 fresh seeds meet such a case for many changes.
