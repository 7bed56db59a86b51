# A worker that had been dismissed as a spare was never given parts

Rank 2, fixed.

**Found in** a check by a model. A spare was given back and at once made an ordinary worker. It stayed idle, even in an outage, until the coordinators restarted.

**Cause.** The proposer's note that it was dismissed outlived the edit.

**Fix.** The note goes when the worker is no longer a spare.

**Test.** `Recovery.AWorkerThatWasDismissedAsASpareGetsPartsOnceItIsNone`.
