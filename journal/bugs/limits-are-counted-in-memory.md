# A key's limits do not hold across a split or a restart of all its counters

Rank 3, a limit.

**Found by** the project's own review, by a model.

**Showed** A key with one prompt a minute got a second after its only coordinator restarted. Each side of a split counts by itself.

**Cause** The counts were only in memory.

**Fix** Once a second a counter saves in the ledger until when each rate is paid, if that has moved by a second or more. It reads
that for its first minute. Slots need no saving, since the lanes that hold them repeat them.

**What is left** In a split, [nothing keeps both the limit and the service](../limits-of-a-key.md#why-a-split-counts-twice). The last second's
prompts are still forgotten if all three counters die in it. Only saving before each grant would mend that. It would put a commit on each request, and refuse a key
whose counter's group has no majority although its own serves. Taking the whole allowance as spent at each start would refuse keys that had used none.

**Cost** At most one guarded commit a second for each counter, and a row for each key with a rate.

**Tests** `test_a_rate_outlasts_a_restart_of_its_counters` and `KeyLimitsTest.PromptsAreNotForgottenWhenTheirNodeAndEveryCounterDie`.
`KeyLimitsTest.EachSideOfASplitServesUpToTheLimit` asserts the default.
