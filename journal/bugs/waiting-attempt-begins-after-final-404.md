# An attempt that had been waiting began after a final 404 for its id

Rank 2, fixed.

**Found by** an independent tester, a model. A keyed request waited at a full coordinator. Its retry got `outcome_unknown`, and a cancel and a read got 404. Once there was room the first attempt ran, and was charged.

**Cause.** Members refuse a request that was sent before a 404, but its lane gave it a new date each time that it sent it. And while all members were up they remembered a 404 for only 19 s, though a request can wait for an hour.

**Fix.** A request is judged by when it reached the cluster, which is its date less its age. Every 404 for an id without an erasure now saves a denial, and a peer that holds one refuses such a request too. The attempt gets 503.

An owner has room for 10,000 denials. At first a 404 past that was again remembered for only 19 s. Next it became a 503, which 0.12.0 had not given while every member was up.
Now, if every member lacks the record, a majority is asked for [the mark of an attempt](delete-of-unknown-outcome-lapses-when-keys-move.md) with that id. A keyed id is named to a client only after its mark is saved, and such an id gets its denial whatever the count.
Any other gets 404 with nothing saved: a random id is not sent again once its client has been answered, and a keyed request of which no attempt has been answered might as well be still on its way from the client.
One denial for many ids at once was declined, since a careless poller would then fail requests that had only been waiting.

A lane's dates are rough, so at first an attempt from the last 250 ms before the 404 passed for a retry from after it. Now the denial of an id that has an attempt's mark is dated 350 ms ahead, and the 404 waits for that.
Exact dates would need a lane to know how long its message was on the wire.

**Limit.** A limited key's background request still stays in the queue when its client hangs up, as one whose outcome is unknown may.

**Cost.** A 404 for an unknown id takes two guarded commits, and needs a majority that can write. One for an id with a mark takes a third, and 350 to 450 ms.

**Test.** `GoneStreams.AnAttemptThatHasWaitedSinceBeforeA404NeverBeginsButALaterOneDoes` and `HoweverManyIdsAKeyHasNamedEachGetsAFinal404`, and `Erasing.ADenialRefusesAnAttemptFromJustBeforeItButNoRetry`.
