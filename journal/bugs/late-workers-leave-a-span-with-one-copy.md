# Workers that started one by one could leave a span with one copy for good

Rank 3, fixed.

A check by a model found it, in one of 60 random tight clusters. Five other parts had three copies.

**Cause.** A worker made room for a short part by giving up extra copies, or by handing parts to workers that had room. Extra copies had
taken all of that room, on workers too small for the span.

**Fix.** The parts that are in the way are first copied to other workers, in place of their extra copies. That makes them extra, and the
usual move follows.

**Cost.** One more round of loads. Only the first 16 workers are tried, and no longer chain of moves.

**Tests.** `TightGroups.ExtraCopiesOnSmallWorkersMakeWayForALargePartsSecond` and `TightGroups.MovesComeToAnEndAsWorkersStartOneByOne`.
