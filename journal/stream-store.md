# The stream store

## The problem

Each coordinator writes every token of every stream, synced, and the wait is on each token's path. A steady wait only
shifts a stream, but an uneven one shows in the gap between tokens. An hour of finished streams at 50 a second is
180,000 records and about 2 GB.

RocksDB was taken on the earlier design study's figures (p99 0.9 ms for 1,000 synced batches a second, against 8.0 ms for
SQLite). The figures below are from `records_bench` at 100,000 tokens/s and 400 streams, on 32 virtual cores shared with
other work at a load average of 55 to 100. Compare them within a row; none is what a quiet machine would show.

## A key for each run, or one for each commit

With 400 streams a commit has about one token for each of a hundred streams, so a key for each run is nearly a key for
each token, and each must be erased later. The alternative puts the whole commit under one key of a ring, and folds a
record's tokens into its own value before the ring wraps. Both were built; the first is commit 0736597.

| Two runs of each | A key for each run | One slot of a ring |
|---|---|---|
| Mean commit | 6.4, 6.7 ms | 1.8, 1.3 ms |
| Wait until saved, p50 | 12.1, 13.5 ms | 3.9, 2.9 ms |
| Wait until saved, p99 | 27, 56 ms | 17, 19 ms |
| Cores for one member | 0.60, 0.43 | 0.37, 0.38 |

The ring won. It needs no erasures, and bounds both the log and the replay at start. Folding begins half a turn early
and takes a record or two in each commit, because streams that start together would otherwise all fall due in one.

## Holding tokens back for 200 us

A lane turns far more often than it commits, and would write to both peers at each turn. Sending runs at most every
200 us used 0.37 and 0.38 cores for a member, against 0.44 and 0.42 without. The median wait was 3.9 and 2.9 ms against
3.7 and 2.0 ms, where runs of one build differ by as much. The limit stays, for the CPU; its cost should be 0.1 ms on
average, and deserves a measurement on a quiet machine.

## A recycled write-ahead log: not taken

An append changes the file's size, which `fdatasync` must also write. With three writers of 4 KB, an append and sync took
0.41 to 0.67 ms at the median, and an overwrite 0.21 to 0.32 ms. The p99 was 6 to 11 ms against 7 to 8 ms. This ext4 has
no journal; with one the difference may be larger.

RocksDB turns `recycle_log_file_num` off under its safe recovery modes
([6351](https://github.com/facebook/rocksdb/pull/6351), [7271](https://github.com/facebook/rocksdb/pull/7271)), and the
fix ([12403](https://github.com/facebook/rocksdb/pull/12403)) is newer than Debian's 7.8. A log of our own in front of
RocksDB would gain about 0.3 ms of a steady wait, for a second recovery path.

## Where the tail comes from

The guess was flushes and write stalls. Timing each write over 15 ms with RocksDB's own counters, at 3,000 streams,
pointed elsewhere: the slow writes that were looked at spent their time in the log's sync, and most long waits matched
gaps of 8 to 23 ms between a lane's turns. In another run only 5 turns of three lanes in 6 s used over 2 ms of CPU, so
those gaps were the scheduler's. A bare append and sync beside the benchmark had a time-weighted p99 of 10 to 40 ms.

## Finished records

Only an index entry stays in memory, so "do I have it", repair's comparisons and expiry never wait for the disk. The index
is made of trees, since growing a hash table of that size would stop the lane. Change cursors are not stored: a stored
cursor would have to survive the peer's rollback, and listing everything again took 0.3 s for 40,000 records.

## After a failed write

The first version retried the same write on the same handle. RocksDB treats most log errors as fatal, so a passing fault
stopped the member for good. The store now reopens the database before each retry, whatever the error was.

## Ten times the records

Fernhollow's load keeps 18,000 finished records for their hour. At 180,000, of 12 KB each, a restart went from 0.15 to
1.6 s and reading one record stayed at 0.14 ms, but a wiped member's catch-up went from 1.5 to 20.6 s, and past 50 s while
the machine was busy. Its one compaction thread spent over half of its time compressing the same records at each level.
With compression only in the last level, more background jobs and Bloom filters, changed together, it took 14.7 s, and the
run's CPU time fell from 64 to 48 s. The small case then took 2.3 s. Each is one run on a shared machine, so the gain is
rough. The filters went again (8afd1ed): TSan reports their first use inside RocksDB, and without them it took 16.3 s. Blob files were not tried: collecting their garbage would rewrite old records, and without it one parked stream
would pin a whole file.
