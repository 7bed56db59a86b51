# Thousands of streams that waited for cache room froze the running ones

Rank 2, fixed.

A model that tested the cluster under load found it. One key resumed 6,000 streams, and another's running stream had gaps of 28 s.

**Cause.** Every waiting stream asked every runner ten times a second, and each answer walks the runner's streams.

**Fix.** A hub keeps them in the order in which runners give room, and only the first 16 ask. The others get keep-alives for as long as
those are told that only room is lacking.

**Cost.** A small stream cannot pass 16 older ones that do not fit.

**Test.** `FairWaits.OnlyTheOldestStreamsThatLackRoomAskForItAndAllGetIt`.
In the tester's run the longest gap is now 2.5 s, on three shared cores.
