# A checkpoint whose size was damaged aborted its worker

Rank 1, fixed.

Found in a check by a model.

**Seen.** While a worker ran, a checkpoint file's size grew past the machine's memory. When a stream went back to that checkpoint, the worker died of `std::bad_alloc`.

**Cause.** `CheckpointFolder::read` allocated the size that the file system reported. Sizes were compared only at the start.

**Fix.** The reader names the size that the file must have, and only that much is read. The checksum decides the rest. Listing the folder no longer throws on an I/O error either. It costs nothing.

**Test.** `CheckpointFolder.ReadsNoMoreThanIsAskedForWhateverSizeAFileClaims`. It uses the new signature, so the failure before the fix was seen with that check's script. The error while listing has no test.
