# A coordinator that wakes counts old prompts as new, and keys under their rate get 429

Rank 3, fixed.

**Found by** an independent tester that checked a record of requests, a model, with freezes of 4 to 90 s.

**Cause.** Lanes go on reporting prompts to a silent counter, and the reports have no date. `UseCounter::note` adds the whole backlog at the present time.

**Fix.** A lane tells a silent counter only the debt, not each prompt. An old debt is too high as well, so for 400 ms after a freeze the counter dates each report at the freeze's start.
It decides nothing for 1.2 s, and the lanes' next reports bring the true debt by then.

**Cost.** None.

**Test.** `KeyLimitsTest.ACounterThatWakesNeitherAddsToADebtNorForgivesIt`.
