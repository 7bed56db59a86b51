# A chown or chmod made an intact store count as copied

Rank 2, fixed.

**Found in** a check by a model. After a `chown -R` that changed nothing, a restart with a peer down made every older stream give 503. No release had this.

**Cause.** The [fix for folders that are put back](known-2-disk-put-back-unseen.md) noticed files that were overwritten in place by a change time, which owners, modes, labels and hard links also change.

**Fix.** The folder has an empty marker file instead. It gets a new name before a commit, at most every 20 ms, while a peer is away, which is when a copy could hide something.
A copy that is written over the folder brings back an earlier name, so there are two markers, or one with a new inode.

**Cost.** Up to 50 renames a second, for a lone coordinator or a group that lacks a member.

**Tests.** `RocksFolder.KeepsItsPlaceThroughWritesRestartsNewModesAndARenaming` and `ACopyHasAnotherPlaceEvenIfItOverwritesTheFiles`.
