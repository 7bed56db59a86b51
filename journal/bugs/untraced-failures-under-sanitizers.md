# Under TSan, RocksDB seemed to lock twice, and readers got silence

Rank 2, partly fixed.

A model's run of the cluster tests under TSan gave two reports of a double lock within RocksDB. Three runs of `moehub chaos` failed, one with 87 violations.
Those that were looked at were silences, and no token was wrong. Under ASan, one test of 687 computed too much of a shared prompt. A second run, with its logs kept, showed the first two again.

**The double lock** is a false report. It needs a node under libfaketime, whose `pthread_cond_timedwait` bypasses TSan's, so the timer's thread seems to keep its mutex. A program of
six lines gets the same report under libfaketime, and none without. It is now suppressed.

**The silences** were 32 readers of one overloaded coordinator, which gave no `stalled` for 25 s though `stall_timeout_s` was 5. By reading, its `AwakeClock` took all but 20 ms of each long turn for a freeze,
so its timeouts ran many times too slowly. A lane that has lately lost 3 s more than it has had now counts up to 1 s of each turn. The cost is that it takes streams over sooner. That run has not been repeated since.

**What remains.** The second run covered only the tests of keys, usage, groups, erasure and retries: 172 under ASan and UBSan and 151 under TSan passed, with no other report. The shared prompt is untraced.
A third run, of 58d61e7c on an overloaded host, failed at least these, which are untraced too: under TSan one test of `moehub chaos`, one of a client that stops reading and one of shared rows.

Under ASan it failed both tests of `test_gateway_time.py`. The second preloaded libfaketime without the option that lets it come before ASan's runtime, so its nodes refused to start.
It now shares the first one's helper. That was checked on an empty program built with ASan, but not on the nodes. The first had the option, so this does not explain its failure.

**Test.** `AwakeClockTest.LongTurnsCountForAsLongAsAnOverloadLasts`, and `make sanitize`.
