# A stream with no ending was charged for tokens that were never saved

Rank 1, partly fixed.

Found by a model, by reading. A driver was cut off with 10 tokens saved, and computed 60 more. Once the stream was erased or had expired, it cost 70.

**Cause.** It was charged for its longest copy.

**Fix.** Each member notes what it held, and the stream costs the most that a majority can have held.

An independent tester, a model, then showed 32 to 64 tokens too many on real processes, with a coordinator that had been down since before they were made.
A silent member was taken to have held everything. Now each member also notes how long its copy was when a peer went out of contact, and whether it remembers all that it delivered.
Writing that bound into the silent member's own place was tried on paper first. It charges too little when the silent member and the third had saved more.

The simulator then charged 38 tokens for a stream that was cancelled at 0 (seed 557019919 at 8854e924). The first guess, an erasure that overtook the ending, was half of it:
the members that ended the stream had not heard of its driver, and so wrote no row. A property test for the whole kind failed most of its seeds, with every disk back.

| A member that | Was taken to have saved | Now |
|---|---|---|
| Ended a stream at 0, or voted on it, and knew of no driver | Everything | Writes its row |
| Took tokens after it had accepted an ending | Those too | Notes its vote, which bounds every member with no later one |
| Let the stream go while it was starting | Everything | Adds its note once its disk proves intact |
| Never had the record | Everything | Notes 0 once the stream can no longer come, unless it has lost a disk since |
| Had tokens in memory only | Those too | Notes what it handed to its store |

The seed still failed, since a reading came before such a member had seen the row. So a reading's question now carries those rows.
Reading for this also showed a count that could be too low: a member can deliver tokens that only its peers have on disk, so after a restart its own length is no bound.

A member that was away was still taken to have held what was on its way to it, or anything if the driver had since restarted. Now, where its note could change a charge, a reading gives 503 and the charge is not folded.
So the count is exact once it is back.

**In 0.14.0.** Those notes bred seven more bugs, some of which left delivered tokens uncharged, so such a stream again [cost its longest copy](../longest-copy.md).
A tester, a model, showed 513 tokens charged for 457 on real processes, with no node stopped: the driver was cut off, and its peers erased the stream.

**Fix.** [Notes of a smaller kind](../unsaved-tokens.md), with no dates, votes or 503.

**Still open.** Up to 64 unsaved tokens count if a coordinator lost its disk or its host rebooted, and the stream went before that one had caught up. They also count in a reading while the only coordinator that could tell is away.
That page shows why no rule over the disks can do better.

**Tests.** `AnErasureChargesNoTokenThatOnlyItsDriverHad`, `NorDoesAnExpiryWhileEveryMemberIsDown`, `test_tokens_that_only_a_dead_driver_had_are_not_charged`, `AnyFate` and the simulator.
`NorShouldOneAfterEveryHostHasRebooted` is expected to fail, and `UsageBesideALostDisk` plays both histories of a lost disk.
