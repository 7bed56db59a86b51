# A 404 that a fast clock has dated keeps its key's retries out

Rank 3, open.

**Found by** a tester, a model, on real processes, in 3 of 3 runs.

**Seen.** A keyed request reaches only c0's disk, and c0 stops. c2's clock is 25 s fast for a moment, in which a read of that id gets 404. With all clocks right again, each retry gets 503 for 21 s.

**Cause.** With two clocks the group's time is the faster one, and it falls back when that is mended. The denial keeps its date, so every new attempt passes for one from before the 404.

**Why it stays.** Messages are dated by the same time. Once that has fallen back, an attempt that was sent before the 404 and held up looks just like a new one, and it must not begin.

| Cure | Verdict |
|---|---|
| Date the denial by the slower clock | It lets those old attempts pass. And a clock that is slow for a moment does the same as a fast one does now |
| Judge by the pledge's age | It lets them pass too, unless every message says in which era of the group's time it was dated |
| A coordinator that meets a denial from the future notes the time, and sends the request back to be dated again. One that came after that time takes the denial's date | Not built. It needs no new field, and is the one to try. The two short memories of a 404 must then go by their age |

**Test.** `Erasing.ADeniedKeyShouldBeServedOnceTheFastClockThatDatedItIsRight` is expected to fail.
