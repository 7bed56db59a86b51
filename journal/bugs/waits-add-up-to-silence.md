# A request's separate waits could add up to silence

Rank 3, fixed.

The simulator found a keyed request that heard nothing for 10 s, with a `queue_timeout_s` of 1.

**Cause.** The search for an earlier attempt, the queue, the saving and its vote each had a limit, but their sum had none. That is read from
the code; the seed was not traced.

**Fix.** A coordinator answers 503 to any request whose stream is not open `queue_timeout_s` plus 6 s after it came, with `outcome_unknown` if it may be saved.

**Test.** `StreamService.ARequestsWaitsDoNotAddUpPastOneBound`, of whose 150 seeds 4 fail without the fix.
