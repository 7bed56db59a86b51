# One fast clock of three kept streams from expiring or meeting their deadline

Rank 2, fixed.

**Found in** a check by a model. With one coordinator down and another restarted a day ahead, both served, and their streams stayed for a day.

**Cause.** Requests were dated by the later of two clocks, and a clock counted as wrong only if two live peers disagreed with it.

**Fix.** Heartbeats carry the time that their sender last saw a majority agree on. Either of the two can then tell which clock is wrong: that member stops serving, and the other dates requests rightly.
If both have restarted, nobody knows, and they refuse new requests. So no request gets a date that would have to be lowered later. Taking the earlier clock was not an option, since one slow clock would then expire new streams.

**Cost.** That refusal, which takes three faults: one coordinator down, a wrong clock, and a restart of both others. A reboot of the one with a fast clock [is now enough](restarted-coordinator-takes-suspended-peers-time.md).

**Tests.** `Clocks.AMemberThatRestarts*` and `Clocks.TwoThatDisagreeAndRememberNothingDateNoRequest`.
