# After a burst of long prompts, readers got only `: computing` until their deadline

Rank 2, fixed.

A known issue, reproduced in a check by a model: of 90 prompts of 20,000 tokens, about 50 were acknowledged, and
ended with `deadline_exceeded`.

**Cause.** Admission counted only one turn of each prompt, so it took far more work than could be done by the deadline.

**Fix.** A prompt also counts by its whole length. A coordinator starts no more than its share of what the workers could
compute in an eighth of `deadline_s`; the rest queue unsaved, or get 429. A prompt that waits in a line that moves still
gets `: computing`, and that line now ends in time.

**Cost.** With the default settings only prompts of over 15,360 tokens count for more than they did.

**Test.** `StreamService.StartsNoMoreLongPromptsThanCanBeDoneWellBeforeTheirDeadline`.
