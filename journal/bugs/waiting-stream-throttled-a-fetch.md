# A waiting stream throttled the fetch that would end an outage

Rank 2, fixed.

**Found by** a tester, a model, that lost every holder of a part.

**How it showed.** With one stream waiting at the coordinator that had the model, the outage took 52 to 56 s instead of 2.

**Cause.** A coordinator with any stream counted as busy, and sent 64 KiB for every three round trips.

**Fix.** It is not busy while a part has no holder. Going by recent tokens was rejected, since a large model makes fewer than one for each look.

**Tests.** `test_a_stream_that_waits_for_a_part_does_not_hold_its_fetch_back`.
