# After `moehub erase` and a restore, the key of an erased stream ran again

Rank 3, fixed.

A check by a model backed up while a keyed stream ran, erased its owner, lost every disk and restored with the logs. The
same POST then got 200 instead of 404. No stored text came back.

**Cause.** An unfinished copy that an owner's erasure kept out left no erasure of its id, in case it was a stray attempt.

**Fix.** It leaves one if anybody has acted on it. That covers only attempts from before the cut-off, so it cannot erase a retry.
A stream that began after the backup is unknown, erased or not, as [the guarantees](../../docs/guarantees.md#limits) say.

**Test.** `RestoringAfterAnOrder.RefusesTheKeyOfAStreamThatWasRunningInTheBackup`.
