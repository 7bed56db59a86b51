# A list that was served whole was charged in part

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release, with an unstreamed list whose last choice began over `deadline_s` after its first.

**Cause.** A choice with no verdict in time [now counts as refused](unheard-refusal-of-a-list-is-charged.md), and that time was one deadline, although choices can run in turn.

**Fix.** The time is a deadline and a wait in the queue for each choice.

**Cost.** If such a list's node fails, its `refused_tokens` show that much later.

**Test.** `ItsFirstChoiceAwaitsTheVerdictForAsLongAsAllCanRunInTurn`.
