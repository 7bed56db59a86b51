# A restore cut a retry down to a cancel in the backup

Rank 1, partly fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A keyed stream was cancelled at 35 tokens and backed up. Every disk was lost, and the empty group gave its retry 400. After the restore it had 35. Restoring an older backup and later a newer one did the same without a key.

**Cause.** A backup's copy was merged as a peer's is. An ending then wins over all tokens but those known to be saved, and a disk's count of those lags. That is safe only if the majority that chose the ending knew of every saved token.

**Fix.** `two_histories.cc` fits a backup's copy to the one that is held if their dates or restore numbers differ. The longer run of tokens is kept, with the retry's times. An earlier cancel does not end the retry.
If the retry was cancelled and the backup has more tokens, two promises conflict. Delivered tokens win, as they do elsewhere, so the stream ends after those, or as the backup's complete answer.

**Cost.** A restore reads each record that both sides have.

**What remains.** A restore sees one folder. If only the peers have the retry, they merge as usual and cut it, so the manual has that coordinator catch up first. Bringing in every cancelled stream as unfinished was declined, since it would move endings in ordinary restores. Applying these rules between running members has not been tried.

**Tests.** `AnyTwoHistories` tries 40 combinations, each restored twice. `TwoHistories.ANewerBackupsCancelCutsNothingThatRanOnAfterAnOlderOne` has no key. `TwoHistories.ARetryThatOnlyThePeersHoldShouldKeepItsTokens` is expected to fail.
