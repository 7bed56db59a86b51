# A keyed retry with several choices kept streams computing past `--max-streams`

Rank 3, fixed.

A model noted it while mending [the same for single streams](max-streams-escaped-by-polling-the-resume-route.md).

**Cause.** A retry that found its streams begun and hung up renewed their `reader_grace_s`, but kept no slots if it had several choices. Nor
did any keyed retry that left before it was acknowledged.

**Fix.** Each choice of such a retry counts as a poll, and keeps its slot for the grace. A limited key's keyed request that leaves before it is
acknowledged gives its stream no grace.

**Cost.** After hanging up on a retried list, the key's next prompt can get 429 for 5 s.

**Test.** `ApiBounds.AKeyedRetryOfSeveralChoicesKeepsThemComputingOnlyWithSlots`.
