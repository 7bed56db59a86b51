# An agent's truncated loop slowed with every turn

Rank 3, fixed.

**Found by** a tester of the fixes to requests and answers, a model, on real processes. No release had it.

**How it showed.** Turns with prompts of the same length took longer as the loop went on.

**Cause.** [Each follow-up got the dropped turns back](follow-up-lacks-turns-that-an-earlier-request-truncated.md), and rendered them again to find
what fitted.

**Fix.** That change was undone. Its successor hands on no more turns than a context holds.

**Test.** `Truncations.AnEndlessChainHandsOnNoMoreThanAContextHolds` shows that the turns do not pile up. It times nothing.
