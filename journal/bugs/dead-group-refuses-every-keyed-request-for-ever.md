# After a change of `key_groups`, one dead group stopped every keyed request for ever

Rank 2, fixed.

Found in a check by a model. No release had this bug: [the search for a key's stream](keyed-retry-after-model-change-gets-another-answer.md) brought it in.

**Seen.** A group died while it held keys of an earlier epoch. Every new keyed request got 503 in the healthy group, long after those streams had expired.

**Cause.** What a silent group last said of its keys was kept and passed on with no time on it.

**Fix.** It has an age, and lapses after `deadline_s` plus `retention_s`. So does the doubt about a group that was never heard.

**Left.** If those settings were lowered at the same time, a stream in the dead group can outlast the wait, and a retry after that starts a second one.

**Test.** `SilentGroups.CountAsHoldingKeysOnlyWhileAStreamOfTheirsCanLast`.
