# An urgent prompt starved behind a less urgent one with the same start

Rank 3, fixed.

A model that tested the cluster under load found it. A prompt of priority -1 got no token while 480 of priority 0 were answered.

**Cause.** Its usher had it wait for one of priority 1, which all of those passed.

**Fix.** `PromptBegun` has the priority, and nobody waits for a less urgent prompt that has not begun.

**What remains.** Between two keys of a team, [a prompt can still wait](overtaken-request-waits-until-its-deadline.md) for one of the same
priority that its own key keeps passing.

**Cost.** One appended field. The less urgent prompt may compute the shared start again.

**Test.** `FairWaits.AnUrgentPromptDoesNotWaitForALaterOnesSharedStart`.
