# An attempt that had been waiting began after a final 404 for its id

Rank 2, fixed.

**Found by** an independent tester, a model. A keyed request waited at a full coordinator. Its retry got `outcome_unknown`, and a cancel and a read got 404. Once there was room the first attempt ran, and was charged.

**Cause.** Members refuse a request that was sent before a 404, but its lane gave it a new date each time that it sent it. And while all members were up they remembered a 404 for only 19 s, though a request can wait for an hour.

**Fix.** A request is judged by when it reached the cluster, which is its date less its age. Every 404 for an id without an erasure now saves a denial, and a peer that holds one refuses such a request too. The attempt gets 503.

At first a 404 past an owner's 5,000 saved ids was again remembered for only 19 s. Now each of 10,000 is saved, and further ids get a 503 that says why.
One denial for many ids at once would keep the 404s, but a careless poller would then fail requests that had only been waiting.

**Limits.** A lane's dates are rough, so an attempt from the last 250 ms before the 404 passes for a retry from after it.
A limited key's background request still stays in the queue when its client hangs up, as one whose outcome is unknown may.

**Cost.** A 404 for an unknown id takes two guarded commits, and needs a majority that can write. In a cluster without keys, one client that names 10,000 unknown ids within a stream's life turns everyone's 404 for further ones into 503.

**Test.** `GoneStreams.AnAttemptThatHasWaitedSinceBeforeA404NeverBeginsButALaterOneDoes` and `HoweverManyIdsAKeyHasNamedA404IsFinal`.
