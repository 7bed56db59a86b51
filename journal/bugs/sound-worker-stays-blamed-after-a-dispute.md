# A sound worker stayed blamed after its rival was convicted

Rank 3, fixed.

**Found by** a model that looped `test_it_is_found_and_its_streams_are_checked`, which failed in about one run of 100.

**Showed** `moehub_node_miscomputed_timestamp_seconds` named both holders of a part, so the alert paged for a sound machine for a day.

**Cause.** The bad worker happened to spoil its repeat in the same bit as its sample. With two holders that is a dispute, "w0 or w1 miscomputes". It was convicted 0.18 s later, but the dispute stayed.

**Fix.** A dispute says nothing more once either of its nodes is convicted.

**Test.** That test's `disputed-first`, whose core spoils the same bit in one batch of two. It failed in 1 of 4 runs here, and in 6 of 8 for the finder.
