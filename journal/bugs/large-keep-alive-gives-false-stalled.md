# With a large `keep_alive_s`, a relayed reader could get `stalled` during a replay that was getting on

Rank 3, fixed.

Suspected in a check by a model, from the code.

**Cause.** After a change of coordinator the relay times a stall itself. It heard of a replay's progress only every half `keep_alive_s`, which may be longer than `stall_timeout_s`.

**Fix.** Progress is told every half of the shorter of the two.

**Test.** `RareKeepAlives.StillTellOfAPromptsProgressWithinTheStallTimeout`.
