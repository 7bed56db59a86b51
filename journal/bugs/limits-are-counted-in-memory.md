# A key's limits do not hold across a split or a restart of all its counters

Rank 3, partly fixed.

**Found by** the project's own review, by a model.

**Showed** A key with one prompt a minute got a second after its only coordinator restarted. Each side of a split counts by itself.

**Cause** The counts were only in memory.

**Fix** Once a second a counter saves in the ledger until when each rate is paid, if that has moved by a second or more. It reads
that for its first minute. Slots need no saving, since the lanes that hold them repeat them.

**What is left** In a split, [nothing keeps both the limit and the service](../limits-of-a-key.md#why-a-split-counts-twice). The last second's
prompts are still forgotten; saving before each grant would put a commit on each request.

**Cost** At most one guarded commit a second for each counter, and a row for each key with a rate.

**Tests** `test_a_rate_outlasts_a_restart_of_its_counters` and `KeyLimitsTest.PromptsAreNotForgottenWhenTheirNodeAndEveryCounterDie`.
`KeyLimitsTest.TheTwoSidesOfASplitShouldShareOneLimit` is expected to fail.
