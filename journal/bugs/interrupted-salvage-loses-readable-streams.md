# A salvage that was interrupted, or short of room, lost every stream in a table with one wrong bit

Rank 1, fixed.

**Found in** a check by a model. With one wrong bit in a lone coordinator's table, a salvage kept 586 of 599 streams. If its first try was killed or ran out of room, the second kept none.

**Cause.** The salvage's second pass runs RocksDB's repair. For that it deleted damaged tables and logs from the old folder, while what had been read from them was only in a draft, which a failure throws away. 0.7.0 has the same order.

**Fix.** The repair runs in a scratch folder of links to the whole tables and the logs. No old file changes until the new store is whole.

**Cost.** None.

**Test.** `RocksFolder.ASalvageThatFailsCostsTheNextOneNothing`. That check's script passes with `--full` and `--restore`. Its plain form kills the node once the old table has gone, which is now after the salvage, and then waits in vain for damage to be reported.
