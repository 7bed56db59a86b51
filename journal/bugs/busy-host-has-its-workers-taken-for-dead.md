# A busy host has its workers taken for dead

Rank 2, open.

A model found it while tracing [pauses on busy hosts](known-16-long-pauses-on-busy-hosts.md). Beside 36 busy loops on three cores, no request was served for 72 s.

**Cause.** A process that is held up for `silence_timeout_s` cannot be told from a dead one.

**Fix.** None was tried. The timeout could follow the delays that a coordinator measures, at the cost of slower failovers.

**Test.** None: it takes a machine that is starved of processor time.
