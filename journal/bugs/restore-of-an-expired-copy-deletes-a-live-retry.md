# A backup's expired copy deleted the running retry of its key

Rank 1, partly fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A keyed stream finished and was backed up. Every disk was lost, and the empty group acknowledged a retry. A restore after the first had expired made the retry give 404.

**Cause.** The backup's ending, with its expiry, replaced the unfinished retry. What an expiry or a `DELETE` had left in the backup covered the retry too.

**Fix.** An expired copy stays out if its retry is held, and one that has not expired takes the retry's times. An erasure is made to outlast every copy that there was, so a held copy that outlasts it came later, and is spared.

The same holds if [only the peers have the retry](restore-cuts-delivered-tokens-to-the-backups-cancel.md).

**What remains.** A retry that does not outlast the backup's erasure, because it has a shorter deadline or retention or came [within the margin](restore-spares-a-deleted-stream-after-a-margin-is-raised.md), is still deleted.
The case within the margin is a regression from the fix for raised margins. That fix stays, since sparing a deleted stream is worse.

**Tests.** `AnyTwoHistories` and `TwoHistories.WhatExpiryLeftInTheBackupSparesTheRetry`.
