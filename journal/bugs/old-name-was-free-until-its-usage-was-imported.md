# A name that only an old usage file knew was free just after the upgrade

Rank 3, fixed.

A test failed once before a release. If 0.7.0 revoked a user whose streams have gone, only `NAME.usage` has the name. At the first start
`moehub key add` could give it to another user, who then shared its usage.

**Cause.** A coordinator vouched for the names in its ledger, which got the file's a few round trips later.

**Fix.** The names in its files count from the start. Those that only an absent coordinator's file has stay unknown until it starts.

**Test.** `test_a_name_that_only_old_usage_remembers_is_taken_from_the_first_answer`.
