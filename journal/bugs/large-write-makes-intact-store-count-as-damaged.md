# After a crash during a large write, an intact store counted as damaged

Rank 1, fixed.

**Found in** a check by a model, which killed a coordinator while it erased 500,000 streams. It reported that "RocksDB got stuck", and the salvage then lost other keys' streams.

**Cause.** The process that checks a log was ended after 1.5 s of CPU time without reading. RocksDB replays one write without reading, at about 0.2 s a MiB. The salvage's readers had the same limit, and it then gave up the log.

**Fix.** The limit grows by 1.6 s for each MiB of log read. Splitting commits instead would not have opened the stores that earlier releases left, and a commit is what keeps a record's keys together.

**Cost.** A log that really makes RocksDB loop is found later: after 14 s for a full one of 8 MiB.

**Test.** `RocksFolder.AWriteThatTakesSecondsToReplayIsNoDamage`.

It was also suspected that a needless salvage gives up intact tables. `RocksFolder.ANeedlessSalvageLosesNothing` salvages a store with tables on several levels, and finds every key.
