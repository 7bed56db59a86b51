# The status omitted a worker that got no streams

Rank 3, fixed.

**Found by** a tester, a model. Hubs had moved every stream off a worker with a slow link, and the status said "Slow: nothing".

**Cause.** The share of hubs that avoid a worker counted only while it ran steps.

**Fix.** It counts while hubs give verdicts.

**Test.** `Liveness.AWorkerThatEveryStreamHasLeftIsStillSlow`.
