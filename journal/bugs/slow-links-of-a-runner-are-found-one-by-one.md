# A runner's slow links were found one after another

Rank 3, fixed.

**Found by** `Engine.StreamsLeaveASlowWorkerAndReturnWhenItRecovers`, which failed once. It has one fixed seed, so any change to the engine draws it anew. With other seeds it failed 21 times in 143.

**Showed** A runner whose links to all other workers were slow kept its streams for 0.5 s to over 1.5 s. Their steps went through the hub meanwhile, at three quarters of the usual pace. No token was wrong.

**Cause.** A runner loses its streams once all of its links to the next span are known to be slow, and it measures a link only when a hub asks about it. The hub stopped at the first link that was not known to be slow.
So each link cost a question and eight samples of its own, and the time grew with the number of holders.

**Fix.** Once the first link is slow, the hub asks about all the others together. A sound runner is still asked about one link. The verdict then came about 0.3 s after the fault in each of the seven runs that were traced.

**A wrong guess** was that this would cure the test: 10 seeds of 166 still fail it, for a second reason. A stream moves only if that repeats at most 31 rows. The test's streams make 1,400 tokens a second and their mirrors
are 20 ms away, which is 29 rows or more. With a limit of 62 all ten passed. The limit stays, since such a stream loses only the trip through the hub. The test is deterministic, and its own seed passes.

**Test.** `SlowLinksToOtherRunners.CostARunnerItsStreamsWithinASecondHoweverManyTheyAre` has ten holders. It failed with 20 seeds of 20 before the fix, and with none after it. The older test is unchanged.
