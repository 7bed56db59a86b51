# A member that never had a stream lost its note at a restart

Rank 1, partly fixed.

**Found by** a tester of the operator's tools, a model, on real processes. One coordinator was down for a stream's whole life, and started twice while a second was away.
Up to 64 [unsaved tokens](unsaved-tokens-are-charged.md) were charged, with every disk intact.

**Cause.** Only a member that dropped a record saved a draft of its note. One that never had it kept its "0" in memory until it had heard every peer, and owed nothing after a restart.

**Fix.** It saves that as a draft too, once the stream can no longer come. Before then the draft could outlast a copy with tokens, and charge too little. A restart within the 250 ms until it looks still loses the note.

**What remains.** A member that may have lost writes says nothing, since a false "0" would leave delivered tokens uncharged. That is so after every restart with `distrust_restarts`,
and for the streams of a new or refilled disk's first minute, or for `deadline_s` longer if they have keys. A row does not say which boots saw its stream made, so a new group looks like one whose disks were just lost.
That needs another stored field, which has not been built.

**Tests.** `UsageWithoutTheRecord.UnsavedTokensDoNotCountHoweverOftenItStarts`. `ASnapshotFromBeforeAStreamDoesNotSayThatItHeldNothing` guards the other side.
`UnsavedTokensShouldNotCountIfRestartsAreDistrusted` and `UnsavedTokensShouldNotCountInAGroupThatHasJustBeenMade` are expected to fail.
