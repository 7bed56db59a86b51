# After a restart, a disk that was new charges up to 64 unsaved tokens

Rank 1, a limit.

**Found by** a tester of the fixes, a model, on real processes: 3 runs of 3. [A fix of ours](emptied-peers-say-they-held-nothing.md) caused it, and 0.13.0 is right here.

**How it shows.** In a cluster's first minute one coordinator is down and another hangs. A stream expires, and both restart. 209 tokens were delivered,
and 272 charged. After 75 s it no longer shows, unless the clocks were ahead at the first start: then it does until the real time has caught up.

**Cause.** A new group's first start counts as a recovery, whose date is now stored. `may_have_lost` heeds it across restarts.

**Now.** A new group cannot tell itself from one that has lost every disk, so no date could be right. Notes and the date are gone, and a stream without an ending [costs its longest copy](../longest-copy.md).
The 64 tokens are that rule's [bound](unsaved-tokens-are-charged.md).

**Test.** `AnyFate.CostsWhatWasDeliveredOrLittleMoreAndNeverFalls`.
