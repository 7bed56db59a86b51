# A member that never had a stream lost its note at a restart

Rank 1, a limit.

**Found by** a tester of the operator's tools, a model, on real processes. One coordinator was down for a stream's whole life, and started twice while a second was away.
Up to 64 [unsaved tokens](unsaved-tokens-are-charged.md) were charged, with every disk intact.

**Cause.** Only a member that dropped a record saved a draft of its note. One that never had it kept its "0" in memory until it had heard every peer, and owed nothing after a restart.

**Fix.** It saves that as a draft too, once the stream can no longer come. Before then the draft could outlast a copy with tokens, and charge too little. A restart within the 250 ms until it looks still loses the note.

**Now.** A member that may have lost writes could never say that it held nothing, so this was only partly fixed. Notes are gone, and a stream without an ending [costs its longest copy](../longest-copy.md).
The 64 tokens are that rule's [bound](unsaved-tokens-are-charged.md), whoever restarts.

**Test.** `AnyFate.CostsWhatWasDeliveredOrLittleMoreAndNeverFalls`.
