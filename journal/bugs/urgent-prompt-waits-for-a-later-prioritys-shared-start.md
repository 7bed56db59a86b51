# An urgent prompt starved behind a less urgent one with the same start

Rank 3, fixed.

A model that tested the cluster under load found it. A prompt of priority -1 got no token while 480 of priority 0 were answered.

**Cause.** Its usher had it wait for one of priority 1, which all of those passed.

**Fix.** `PromptBegun` has the priority, and nobody waits for a less urgent prompt that has not begun.

A tester then saw that this compared the priorities of a team's different keys, and that one key's prompt could wait for another's that its own key keeps passing.
Between keys, a prompt now waits 5 s at most for one that has not begun.

**Cost.** Two appended fields. The earlier prompt may compute the shared start again.

**Test.** `FairWaits.AnUrgentPromptDoesNotWaitForALaterOnesSharedStart` and `APromptDoesNotWaitLongForATeammatesThatIsAlwaysPassed`.
