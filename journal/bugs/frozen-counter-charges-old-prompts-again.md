# A coordinator that wakes counts old prompts as new, and keys under their rate get 429

Rank 3, open.

**Found by** an independent tester that checked a record of requests, a model, with freezes of 4 to 90 s.

**Cause.** Lanes go on reporting prompts to a silent counter, and the reports have no date. `UseCounter::note` adds the whole backlog at the present time.

No fix has been tried, and there is no test yet.
