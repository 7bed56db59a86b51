# A slow node can still set the pace

Rank 3, open.

A model's [measurements](../measured-delay.md#still-open) found it. A lagging coordinator in `per-layer` doubled the p99 gap. Streams stay in a group that turns slow, a runner
that is slow only in attention passes its trial, and expert calls keep to an overloaded near site.

**Cause.** Nodes are judged by their links' delay and by made-up steps, and not by the pace that streams get.

**Fix.** None was tried.

**Test.** None, since no test times speed. `bench/lagging.py` measures it.
