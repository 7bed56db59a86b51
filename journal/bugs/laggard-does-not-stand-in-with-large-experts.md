# With large experts, a holder that lags did not stand in for a frozen one

Rank 2, fixed.

**Found** by a model that read how runners choose holders. On seven workers, two holders of a shard had 60 ms more of round trip, and the third was frozen for 8 s
with `silence_timeout_s = 20`. Streams paused for up to 9.3 s. With the default timeout the roster would have ended that after about a second.

**Cause.** A laggard is cleared once the quick holders have been silent for as long as its round trip. But a runner judged that only when it dealt a call, and a call to large experts with
no other hope is dealt again after 5 s. A wide team also did not probe its quick holders, so it never measured their silence.

**Fix.** A runner that waits for a silent holder goes on judging, and a wide team that has a laggard probes its silent holders. The longest pause in that run is now 0.7 s.

**Test.** `LaggardsWithLargeExperts.StandInForAFrozenHolder`, with 7 and 21 workers.
