# A list that was served whole was charged in part

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release, with an unstreamed list whose last choice began over `deadline_s` after its first.

**Cause.** A choice with no verdict in time [now counts as refused](unheard-refusal-of-a-list-is-charged.md), and that time was one deadline, although choices can run in turn.

**Fix.** The time is a deadline and a wait in the queue for each choice.

That was called done without a rerun of the tester's script, which still failed: a charge was folded at its expiry, as refused, however long it could yet wait.
Folding now stops at such a charge. A streamed list's time allows for a long `queue_timeout_s`. And whatever else delays a verdict, a coordinator refuses to call a choice served
in the last 3 s of its time or later, so the client gets `outcome_unknown` and no answer.
A model then read that a member which had just started dated its verdict by no time, so that it was folded away first. Such a member now refuses it.

**Cost.** If such a list's node fails, its `refused_tokens` show that much later, and its key's later charges wait as long to be folded.

**Test.** `ItsFirstChoiceAwaitsTheVerdictForAsLongAsAllCanRunInTurn`, `Usages.AChoiceAwaitsItsVerdictLongAfterItHasExpired` and the two that follow it.
