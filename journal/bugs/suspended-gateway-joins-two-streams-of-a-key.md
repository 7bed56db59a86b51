# A suspended gateway joined the start of one answer to the rest of another

Rank 1, fixed.

**Found by** a tester, a model, on real processes.

**Seen.** A gateway was suspended during a keyed chat with a dated template. On the next day the same key began a second stream, with another prompt.
The gateway woke, and gave its reader the rest of that one. The answer ended as a success, and was no reference's.

**Cause.** A reader that changes its coordinator asks for its stream by the id alone. Nothing compared the request that it was then shown with the first. Only timers caught a freeze.

**Fix.** A reader remembers its stream's deadline. A stream that was created after that is another one, and the reader gets `stream_not_found`. No clock at the lane matters.

**Test.** `RelayTest.AMovedReaderGoesOnOnlyInTheStreamThatItBegan`.
