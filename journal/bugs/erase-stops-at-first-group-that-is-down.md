# `moehub erase` erased nothing in healthy groups while a higher-numbered one was down

Rank 3, fixed.

Suspected in a check by a model, from the code.

**Cause.** It took the groups one after another, and the first failure was its answer.

**Fix.** It asks all groups at once, and answers when each has. It still fails unless it reached them all.

**First try.** Asking the groups that gossip calls up first missed one that had just died, as the test showed.

**Test.** `test_erasing_a_key_reaches_the_groups_that_are_up`.
