# A backup's expired copy deleted the running retry of its key

Rank 1, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A keyed stream finished and was backed up. Every disk was lost, and the empty group acknowledged a retry. A restore after the first had expired made the retry give 404.

**Cause.** The backup's ending, with its expiry, replaced the unfinished retry. What an expiry or a `DELETE` had left in the backup covered the retry too.

**Fix.** An expired copy stays out if its retry is held, and one that has not expired takes the retry's times. An erasure is made to outlast every copy that there was, so a held copy that outlasts it came later, and is spared.

The same holds if [only the peers have the retry](restore-cuts-delivered-tokens-to-the-backups-cancel.md).

**Second fix.** That inference still deleted a retry with a shorter life, and one that came [within the margin](restore-spares-a-deleted-stream-after-a-margin-is-raised.md). Now an erasure stores and logs when it was made, by the group's time and past every copy that a majority held.
Copies of it merge to the latest. A stream that was created since is spared, and so are its follow-ups. That also holds if the retry is in the backup and the erasure in the logs.
The erased stream's tokens stay out of the retry.

**Not used.** A line's `at=` is one host's clock, which may be slow, and would then spare the deleted stream itself.

**Cost.** Eight bytes for an erasure, and a field in its log line.

**Third fix.** An erasure that 0.13.0 or earlier made has no date, and still deleted a retry that did not outlast it. A restore now [dates it by the backup](../a-restore-fences-the-past.md#erasures-without-a-date).

**Tests.** `AnyTwoHistories`, `AnyTwoHistoriesAndLogs`, `RetryOfADeletedStream`, `TwoHistories.WhatExpiryLeftInTheBackupSparesTheRetry` and `TwoHistories.*WithoutADate*`.
