# An import lost a tenth of its top tokens to outlier keys

Rank 1, fixed.

With one pair of each key head 64 times as large, and the queries' as much smaller, Granite's same top token fell from 97% to 87% without a warning. Values and experts had the same flaw.

**Fix.** The import [balances such channels](../balancing-channels.md). A checkpoint that has any gets a new fingerprint when it is imported again.

**Test.** `test_a_channel_that_is_made_large_and_used_faintly`.
