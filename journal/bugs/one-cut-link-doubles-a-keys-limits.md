# One cut link let a key have twice its limits

Rank 2, fixed.

An independent check, by a model, cut only the link between a gateway and the coordinator that decided for a key. With `max_streams` at 2, the key got two
streams at the gateway and two at the coordinators. The gateway took the decider for dead and asked the next counter, and the decider no longer heard of its streams.

Lanes and counters now send each message through two other coordinators as well (`protocol/multipath.h`), so a counter is silent only if no way leads to it.
The options are in [A key's limits for the whole cluster](../limits-of-a-key.md#cut-links).

Tests: `KeyLimitsWithCutLinksTest` in `tests/unit/api/key_limits_test.cc`.
