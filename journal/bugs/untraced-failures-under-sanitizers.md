# Under TSan, RocksDB seemed to lock twice, and readers got silence

Rank 2, partly fixed.

Runs of the cluster tests under TSan gave two reports of a double lock, and several tests failed with no report. No token was wrong. [The runs of 0.14.0](../sanitizers-and-fuzzers.md) have a page of their own.

**The double lock** is a false report. It needs a node under libfaketime, whose `pthread_cond_timedwait` bypasses TSan's, so the timer's thread seems to keep its mutex. A program of
six lines gets the same report under libfaketime, and none without. It is now suppressed.

**The silences** were 32 readers of one overloaded coordinator, which gave no `stalled` for 25 s though `stall_timeout_s` was 5. By reading, its `AwakeClock` took all but 20 ms of each long turn for a freeze,
so its timeouts ran many times too slowly. A lane that has lately lost 3 s more than it has had now counts up to 1 s of each turn. The cost is that it takes streams over sooner.

**Three tests of 58d61e7c** failed under TSan on an overloaded host. Their logs are gone, so each cause below was found on later code, and is only inferred for that run. None of the three is a data race.

| Test | Cause | Evidence |
|---|---|---|
| `moehub chaos` | It sends ten visitors a second by the clock, who need 200 tokens/s. Under TSan on a crowded host `per-layer` made about 20 to 50 | One run of four failed, and began to before its first fault. Up to 1,525 requests were open, and their retries reached 750 a second. 1,408 streams timed out, and all 1,267 compared answers were right |
| A client that stops reading | It reads nothing until 30,000 tokens have been made twice and read once. A node hangs up on such a client after 600 s, and the harness gives a command as long | It passed in 376 s, so a host half as fast fails it. Without a sanitizer, a client that waited 760 s lost its connection, and resumed all 30,000 tokens |
| Shared rows | [A starved usher looks frozen](first-requests-give-up-on-their-usher.md), so requests compute their prefix themselves | That page reproduces it with 0.13.1. Since its fix, all six runs under TSan have passed, three of them at the lowest priority |

Under ASan that run failed both tests of `test_gateway_time.py`. One preloaded libfaketime without the option that lets it come before ASan's runtime. The other's failure is unexplained. Both now pass under both sanitizers.

**What remains.** The first two tests keep their workloads and limits, so they still fail under TSan on a host that is too slow.
In the failed run of `chaos`, the gateway gave 235 requests no status line within 30 s, where that command gives up. The times of the others had a smooth tail up to that limit.
A gateway may try three overloaded coordinators in turn, and the manual advises a limit of 45 s. Whether it would have met that is not known.

**Test.** `AwakeClockTest.LongTurnsCountForAsLongAsAnOverloadLasts`, and `make sanitize`.
