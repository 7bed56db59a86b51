# The refitted planner may underrate long contexts

Rank 3, open.

**Found by** a tester, a model, that reviewed the changed tests.

**How it shows.** For `scale`, going from 3,000 to 32,000 positions adds 118 ms to a token, where 0.14.0 predicted 155. That is 1.46 times as long, and the test demands 1.5.

**Cause.** The planner's rates were fitted again to runs of 800 positions. No run with long contexts says which figure is nearer. The test had been moved to a base of 800, which hid the change.

**A fix** needs such a run.

**Test.** `test_longer_contexts_are_slower[3000]` is expected to fail.
