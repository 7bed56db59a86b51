# A restore cut a retry down to a cancel in the backup

Rank 1, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A keyed stream was cancelled at 35 tokens and backed up. Every disk was lost, and the empty group gave its retry 400. After the restore it had 35. Restoring an older backup and later a newer one did the same without a key.

**Cause.** A backup's copy was merged as a peer's is. An ending then wins over all tokens but those known to be saved, and a disk's count of those lags. That is safe only if the majority that chose the ending knew of every saved token.

**Fix.** `two_histories.cc` fits a backup's copy to the one that is held if their dates or restore numbers differ. The longer run of tokens is kept, with the retry's times. An earlier cancel does not end the retry.
If the retry was cancelled and the backup has more tokens, two promises conflict. Delivered tokens win, as they do elsewhere, so the stream ends after those, or as the backup's complete answer.

**Second fix.** A restore sees one folder, so a retry that only the peers held was still cut. Now the restore marks the header. A member so marked gives its peers nothing to merge
until `homecoming.cc` has applied the same rules to their copies. That at first missed [holders that were restored too, or started late](restoring-every-coordinator-still-cuts-a-retry.md).

**Declined.** Bringing in every cancelled stream as unfinished would move endings in ordinary restores. Narrowing every erasure to the backup's time would free erased keys.
Rules in every merge would need members to take back endings and erasures that had already spread.

**Cost.** A restore reads each record that both sides have. The peers' first question to the restored member is lost, so they catch up about half a second later.

**Tests.** `AnyTwoHistories` tries 80 combinations, each restored twice. In half of them only the peers hold the retry. `TwoBackups` has no key. See also `TwoHistories.*`.
