# One limited key froze other users' streams and `/health` for seconds

Rank 2, fixed.

A check by a model found it, with 400 `HEAD` requests for one response of 9 MB.

**Cause.** A whole answer was worded on the API lane, which did that for every due reader before anything else.

**Fix.** A piece of more than about 64 KiB is worded on one of two threads, at which keys take turns. What arrives for its
reader meanwhile waits. The [room for answers](unread-answers-exhaust-memory.md) bounds how many are in line.

**Cost.** Two more threads, and two wake-ups for each large piece.

**Test.** `ApiBounds.WordsLargePiecesOffTheLaneAndNothingElse`.
