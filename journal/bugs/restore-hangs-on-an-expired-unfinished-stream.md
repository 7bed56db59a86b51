# A restore waited for ever for its own expired copy

Rank 2, fixed.

**Found by** a tester of the operator's tools on real processes, and by a developer in the unit test for [another bug](restored-copy-outvotes-delivered-tokens.md). Both are models. 0.13.0 has it too.
The restored member never became current, nor did peers that had just started.

**Cause.** The backup had an unfinished stream that had since expired, and a peer listed that id: a keyed retry, or its own copy just after its start. Repair waits for an expired copy to leave before it fetches another,
but a restored member expires nothing until it has seen its peers' copies.

**Fix.** A restored member waits only for a copy that it has dropped. `Homecoming` already gave an expired one up for a later stream.

**Tests.** `Usages.ARestoreEndsThoughItsUnfinishedCopyHasExpiredAndThePeersHoldARetry` and `UsageAfterALateRestore.ABackupsShortCopyDoesNotOutvoteDeliveredTokens`.
