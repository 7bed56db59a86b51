# An unstreamed list that got a 503 was charged, and could be neither read nor erased

Rank 1, fixed.

**Found by** two independent testers, both models: one of clients, and one that checked a record of requests. A completion with `n` = 4 lost its workers, and got `stalled` with no ids and `resumable: false`.

**Cause.** A list is charged once all its choices are saved. A streamed one then tells their ids, but an unstreamed one tells nothing until its end, and every error of a list had its id removed.

**Fix.** Once all choices are saved, an error has all their ids and is as resumable as a single stream's. It costs nothing.

**Test.** `AnUnstreamedListThatFailsOnceItIsChargedTellsAllItsIds`.
