# A stream was read after its reader had been told that it had expired

Rank 1, fixed.

**Found by** `moehub_sim --long-faults --replay 92501224` at 0.12.0, and shown on real processes by an independent tester, a model. In the seed, c1's clocks jumped, an open reader got 404 at 8.06 s, and c2 served the stream at 10.45 s.

**Cause.** A reader that was already open was told of an expiry by its own coordinator's time, with no majority. A new reader did ask a majority, but not for their disks, and a peer that merely lacked the record counted.
And a saved expiry counted only while its holder's time stayed past it, so clocks that stepped back within their skew undid it.

**Fix.** Every reader's 404 now comes from one place, `Opener::judge_absence`, and an open reader goes back there. For an expiry, a majority's own times must first have passed it. A majority then saves it without its condition on time.
Saving that form at once would have let one wrong clock delete every copy.

**Cost.** The first 404 after an expiry takes two commits and about 0.1 s. Without a majority that can write, it is a 503.

**Tests.** `GoneStreams.ACoordinatorThatIsAloneDoesNotTellItsReaderOfAnExpiry` and `Final404.AnExpiry*`.
