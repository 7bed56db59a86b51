# A keyed list with `store: false` computed its prompts twice

Rank 3, partly fixed.

**Found by** a tester of recent fixes, a model, on real processes. With 1 MiB for kept blocks, 120,000 prompt tokens took 206,464 rows, and 262,288 with one retry.

**Cause.** To [end a list's choices together](keyed-list-retry-gets-404-once-its-shortest-choice-expires.md), the driver threw each one's last token away. The release, and each retry, rebuilt the whole context for that token. No release had this.

**Fix.** The coordinator keeps the token in memory until the stream ends or its deadline passes. A retry's choice is held back at once, and a release saves the token without a hub. It is used only for a record with the same id and date that has saved every token before it.

**What is left.** A retry at another coordinator, or after a restart, computes the uncached rows of each held choice once more. Releases pass no admission, so if they must all compute elsewhere and take longer than the retention, the choices do not end together. That last case is known only by reading.

**Why it stays.** Coordinators share tokens only by saving them, and a saved last token is the ending from which the retention runs, in every release that shares this store format. Computing it again costs time, but no charge and no token changes. Saving it would bring back the 404.

**Cost.** About 100 bytes for each held choice.

**Test.** `test_prompts_that_outgrow_the_kept_blocks_are_computed_once`. Its case with another coordinator is expected to fail.
