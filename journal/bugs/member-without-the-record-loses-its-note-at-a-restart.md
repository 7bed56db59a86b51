# A member that never had a stream lost its note at a restart

Rank 1, fixed.

**Found by** a tester of the operator's tools, a model, on real processes. One coordinator was down for a stream's whole life, and started twice while a second was away.
Up to 64 [unsaved tokens](unsaved-tokens-are-charged.md) were charged, with every disk intact.

**Cause.** Only a member that dropped a record saved a draft of its note. One that never had it kept its "0" in memory until it had heard every peer, and owed nothing after a restart.

**Fix.** It saves that as a draft too, once the stream can no longer come. Before then the draft could outlast a copy with tokens, and charge too little. A restart within the 250 ms until it looks still loses the note.

**Now.** 0.14.0 [charged the longest copy](../longest-copy.md). [Today's notes](../unsaved-tokens.md) need no date, and outlast a restart of the process. A reboot is [still open](unsaved-tokens-are-charged.md).

**Test.** `AnyFate`.
