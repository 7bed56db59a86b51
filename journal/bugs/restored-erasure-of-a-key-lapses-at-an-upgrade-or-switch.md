# A keyed erasure that a restore took from the logs lapsed when ids changed

Rank 1, fixed.

**Found by** a model that tested switches and upgrades.

**Seen.** A keyed answer was made and erased after the backup, and the restore got the logs. After an upgrade or a switch, its retry got 200 with the erased text.

**Cause.** The log's line had no key mark, and a search took an earlier release's id only for a record of 0.7.0's format.

**Fix.** A search takes such an id for anything without a digest, and new lines carry the mark.

**Cost.** None.

**Lines of 0.12.0.** A line that 0.12.0 wrote does not show that its stream had a key. So it cannot bar the key under another model, or in another group if its own holds no other earlier key.
Its id is a hash of the key and of the prompt as the old model's tokenizer made it, so once that model is gone nothing links a retry to it.
A restore no longer takes such lines, since they [name no cluster](restore-takes-another-clusters-backup.md). It says how many it left out, and their erasures are as unknown as any that no log has.

**Test.** `KeyClaims.AnErasureWithNoMarkIsFoundByTheIdThatAnEarlierReleaseGave` and `ErasureLog.ReadsTheLinesOfEarlierReleasesThatNameTheirCluster`.
