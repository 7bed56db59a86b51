# A store's test measured the free room before a compaction's old files had gone

Rank 3, fixed.

**Found by** a developer, a model: `RocksFolder.ShrinksOnceAllIsErasedThoughARewriteHadNoRoom` failed once on a busy host, with 9.4 MB free of the 16 it wants. It then passed 515 times.

**Cause,** by reading, since it did not repeat. RocksDB's `CompactRange` can return before the old files are deleted.

**Fix.** The test waits up to 30 s for the same bound, and still fails without `close_soon()`. Another model read the change, and found it as strict but for that wait.
