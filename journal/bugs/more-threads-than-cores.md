# More threads than cores cost most of the rate

Rank 3, open.

**Found by** a tester, a model. Granite made 39 to 54 tokens/s on 4 cores with 4 threads, 17 to 22 with 16, and 3 to 7 with 64.

**Cause.** A worker makes a team of `threads`, whatever its affinity mask allows. Where the time then goes was not traced.

**Not tried.** Limit the team to the cores that it may use.

**Test.** `test_a_team_is_no_larger_than_the_cores_that_it_may_use` is expected to fail.
