# A salvage never read what lay between two bad blocks

Rank 1, fixed.

**Found in** a check by a model. Two wrong bits in a lone coordinator's table cost about 200 of 600 streams. One at a time they cost 0 and 6.

**Cause.** The salvage read forward to the first bad block and backward to the last. RocksDB's iterator cannot step over one.

**Fix.** After a bad block it finds the next block's first place by a binary search on the tables' indexes, and reads on from there. Within a long stretch of damage its steps grow to an eighth of that stretch, so a small intact island there can still be missed.

Searching by failed reads was the first idea, but a bad sector can take seconds to fail.

**Test.** `RocksFolder.EachBadBlockCostsOnlyItsOwnKeys`.
