# A long list in a batch was begun ten times, charged, and never answered

Rank 1, fixed.

**Found by** a tester, a model, with a group that finishes a dozen choices within `deadline_s`. One line with `n: 100` was charged 3,887 tokens, and got 404. The same list without flex got its answer.

**Cause.** A flex request waits for `deadline_s` from its arrival, and so did a choice that only waited for its own siblings. The list was then refused. Its retry found the first choice expired, so the command began it again.
The command also hung up after 30 silent minutes, with the same effect on a list that outlasts `retention_s`.

**Fix.** A list that has begun waits for one `deadline_s` a choice, as long as it may be refused for anyway. The command waits 30 minutes a choice.

**Cost.** With no spare capacity at all, such a list hears of it later. If a connection breaks after a list's first choices have expired, they are still computed again: their text may not be kept.

**Test.** `test_lists_that_outlast_a_deadline_are_answered_and_charged_once`.
