# A group whose records had filled its disks refused requests even after they had all expired

Rank 2, fixed.

**Found in** a check by a model, with a reserve of 32 MiB. A review of RocksDB's source had predicted it.

**Cause.** After one compaction runs out of space, RocksDB 7.8 refuses any whose input exceeds the free space, even if nothing of it would be kept. Only opening the database again clears that.

**Fix.** A failed rewrite has the database opened again. Compactions also [fit into the reserve](erased-text-stays-when-store-exceeds-free-space.md) now, so the first failure is rare.

**Cost.** Commits wait for that opening.

**Test.** `RocksFolder.ShrinksOnceAllIsErasedThoughARewriteHadNoRoom`.
