# Some streams stall for good after a roll from 0.14.0

Rank 2, open.

**Found by** `test_chaos_strikes_a_cluster_that_rolls_between_two_releases`, on 6fed62f0 and a busy host. The chaos seed was 2093614297.

**Seen.** Three streams of 553 never ended. Each was begun while both releases ran, and its client left. Once every node ran 0.15.0, each read gave the saved tokens and then an error after `stall_timeout_s`, for two minutes.
They stood at 598, 262 and 494 tokens. No token was wrong or lost, every node was up, and no log had a warning about them.

The layout was `spans`, with three spans and six workers. During the roll two workers and two coordinators were killed.

**Cause.** Not traced, and it is not known whether the roll is needed. All three were resumed after their workers had restarted, so a restore of cached blocks is a first guess. 0.15.0 gave those new names.

**Test.** That test is an expected failure when this is its only violation. It does not show the bug in every run.
