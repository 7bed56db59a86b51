# A stream with two versions kept its slot while it waited for an absent disk

Rank 3, fixed.

**Found by** the simulator, in 1 of 3,000 `--bad-core` seeds.

**Showed** Two drivers saved different tokens while a coordinator was down, so only its disk could say which version counts. Meanwhile the others took turns to compute the stream.
One with `max_running_streams = 1` refused every new request for 40 s.

**Cause.** Drivers stop when an ending is put off. A vote that had begun did not count as that, since votes are usually short.

**Fix.** They also stop once a record has two versions, since it takes no more tokens. The last driver still logs the ending.

**Test.** `WrongTokens.AStreamWithTwoVersionsFreesItsSlotWhileItWaitsForTheAbsentDisk`.
