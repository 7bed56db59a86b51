# The store's upkeep could wait for ever for a write stall, and so block reopening and stopping

Rank 2, fixed.

**Found by** a model's review of the code against RocksDB's documentation.

**Cause.** By default `Flush` and `CompactRange` first wait until a flush would stall no write. Both were called with the lock that a reopening needs, and a stall that comes from refused compactions ends only with a reopening.

**Fix.** Both now set `allow_write_stall`.

**Cost.** Upkeep can add one table to a store that is already slowing its writes.

**Test.** `RocksFolder.TheScanDoesNotWaitForAStallToPass` hangs without the fix.
