# Erased text stayed on disk, with no warning, when the store was larger than the free space

Rank 2, fixed.

**Found in** a check by a model. With 446 MiB stored and 300 free, an erased answer was still in a table after five minutes, and each retry filled the disk.

**Cause.** A rewrite used compactions of up to 400 MiB, more than the reserve, and its failure was logged only at debug level.

**Fix.** No compaction takes more than a quarter of `min_free_disk_mib`, at most 64 MiB. On a small disk with a small reserve, the write buffers and tables shrink with it, down to an eighth.
A rewrite that fails twice is a warning, and its retries slow from 5 s to 40 s.

**Cost.** More and smaller compactions.

**Test.** `RocksFolder.IsRewrittenInLessRoomThanItTakes`. Its first version wrote faster than any compaction, and so filled the disk whatever their size.
