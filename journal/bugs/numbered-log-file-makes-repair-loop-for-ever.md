# An operator's numbered log file in the records folder made a coordinator repair its store for ever

Rank 3, fixed.

**Found in** a check by a model. With `2027.log` in `records` the store was salvaged three times a second, and a `1.log` was deleted.

**Cause.** The salvage had learnt to leave foreign files alone, but RocksDB still listed the folder itself, and takes any number for one of its files.

**Fix.** RocksDB now lists the folder through the same filter. A name of six or more digits, such as `20270107.log`, is one that the store itself could give, so it is still taken for the store's. The manual says so.

**Cost.** None.

**Test.** `RocksFolder.AnOperatorsNumberedLogsAreNeitherReadNorRemoved`.
