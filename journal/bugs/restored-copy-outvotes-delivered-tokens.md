# A backup's short copy outvoted delivered tokens

Rank 1, fixed.

**Found by** a tester of the operator's tools, a model, on real processes. One disk was lost and restored after a running stream had expired. Hundreds of delivered tokens went uncharged, though another disk had them. 0.13.0 does not have it.

**Cause.** Our [notes on what each member held](unsaved-tokens-are-charged.md) took a current member's copy for merged with its peers'. A restored member expires nothing until it has seen their copies, and they had dropped theirs.
So it noted the backup's length, and with a peer that had died early that made a majority.

**Fix.** A member whose disk has recovered writes no note for a stream that had expired by then. Expiring just before it becomes current would miss a member that does not yet know the time.

**Cost.** As after any lost disk, such a stream can count 64 unsaved tokens. At first [a restart just then](restart-just-after-a-late-restore-notes-the-backups-length.md) still wrote the short note.

**Test.** `UsageAfterALateRestore.ABackupsShortCopyDoesNotOutvoteDeliveredTokens`.

That fix went with those notes in 0.14.0. [Today's](../unsaved-tokens.md) pass the same tests.
