# In `per-layer`, streams stalled at a healthy coordinator while another was cut off from the workers

Rank 2, fixed.

Found in a check by a model. Streams begun at c2 and resumed at c0 got `stalled`, though c0 served new requests.

**Cause and fix.** Coordinators are the runners here, and c2 offered the most rows, so c0 sent each stream back to it. This
is [the same mistake](cut-off-runner-with-prefix-traps-requests.md) as with a kept prefix, and has the same fix and cost.

**Test.** `PartialCuts.StreamsLeaveARunnerThatHasTheirOnlyCacheButCannotReachTheExperts`.
