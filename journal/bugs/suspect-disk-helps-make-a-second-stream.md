# A disk that had forgotten a keyed stream helped to make a second

Rank 2, fixed.

**Found by** the simulator, with a keyed request that had no key mark. One from the API is first searched for by its mark, and a suspect disk does not answer that.

**Cause,** as read from the trace. The stream was on A and C. A's disk was damaged while C was away. A and B both said that they lacked it, so a retry made a new record. Nobody acknowledged that, but
when C returned it was the later of the two, and replaced the first, which had expired.

**Fix.** A member that may have forgotten such a record neither makes it nor says that it lacks it.

**Test.** `CatchUp.ADiskThatMayHaveForgottenAKeyHelpsMakeNoSecondStream`.
