# After a restart, a disk that was new charges up to 64 unsaved tokens

Rank 1, fixed.

**Found by** a tester of the fixes, a model, on real processes: 3 runs of 3. [A fix of ours](emptied-peers-say-they-held-nothing.md) caused it, and 0.13.0 is right here.

**How it shows.** In a cluster's first minute one coordinator is down and another hangs. A stream expires, and both restart. 209 tokens were delivered,
and 272 charged. After 75 s it no longer shows, unless the clocks were ahead at the first start: then it does until the real time has caught up.

**Cause.** A new group's first start counts as a recovery, whose date is now stored. `may_have_lost` heeds it across restarts.

**Now.** 0.14.0 [charged the longest copy](../longest-copy.md). [Today's notes](../unsaved-tokens.md) need no date, and outlast a restart of the process. A reboot is [still open](unsaved-tokens-are-charged.md).

**Test.** `AnyFate`.
