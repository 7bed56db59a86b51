# Short replays stayed at the last runner after the others had come back

Rank 3, fixed.

**Found by** [the independent check of the promises](../checking-promises.md#pauses-under-overlapping-faults), on real processes. Of 15 workers in step, 14 were frozen for 1.5 s. Streams with contexts of about 400 tokens stayed paused for up to 12 s after the thaw, and for 3.3 s after a freeze of 0.5 s.

**Cause.** Every stream began a replay at the one runner that was left. A replay asked the runners again only when the roster grew, and only if it had over 512 rows left to send. So these waited in line, though their own runners had all their rows.
A stream that had gone back to position 0 also told its absent runners to release them.

**Fix.** A stream remembers which of its runners were out of reach when it chose its start. When one of them is sound again, a replay with over 32 rows to go asks once more. An answer that has begun keeps its rows at absent runners.
Lowering the limit of 512 was not tried: the shorter freeze changes no roster, so it would have been missed.

In one run on a busy Zen 5, the last of 40 streams now went on 0.2 s after the longer freeze, and 0.1 s after the shorter.

**Test.** `ThawedWorkers.GetTheirStreamsBackInsteadOfTheReplaysGoingOn`, on simulated time. The rows that are replayed after the thaw fell from 3,192 and 5,308 to 145.
