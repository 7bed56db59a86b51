# The simulator's recovery drill took a barred follow-up for a lost one

Rank 3, fixed.

**Found by** the simulator: `--long-faults --replay 827374035` at a94a45a5.

**Cause.** The drill's power cut ended a `DELETE` whose bar stood, just after a follow-up was acknowledged. Coordinators lift such a bar after 6 s, and until then the follow-up gets 503. The drill ran only their replicas, and asked once.

**Fix.** The drill settles bars as coordinators do, and asks again only after a 503 while a bar stands. Its 10 s are unchanged. Settling alone was not enough.

**Test.** That seed.
