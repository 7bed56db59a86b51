# Some streams stall for good after a roll from 0.14.0

Rank 2, open.

**Found by** `test_chaos_strikes_a_cluster_that_rolls_between_two_releases`, on 6fed62f0 and a busy host. The chaos seed was 2093614297.

**Seen.** Three streams of 553 never ended. Each was begun while both releases ran, and its client left. Once every node ran 0.15.0, each read gave the saved tokens and then an error after `stall_timeout_s`, for two minutes.
They stood at 598, 262 and 494 tokens. No token was wrong or lost, every node was up, and no log had a warning about them.

The layout was `spans`, with three spans and six workers. During the roll two workers and two coordinators were killed.

**Cause,** in part. It comes from the new names that 0.15.0 gives cached blocks, so that rows which 0.13.1 never checked are not found again. On a busy host, 7 of 9 further runs stalled or seemed to, and so did 1 of 2 with an earlier build.
With 0.14.0's names in `block_names.cc`, all 6 runs that finished in time were clean. One run with kills and no roll was clean too.
Each stalled stream that was listed had a prompt of over one block, so it has a shared prefix. In the one case that showed it, only the first span's worker had the stream. Where it waits is not traced.

**A fix, not tried.** Keep the names, and drop what earlier releases saved by the version of the workers' cache files. Going back to the old names alone would let unchecked rows serve again, so they stay for now.

**Test.** That test is an expected failure when this is its only violation. It shows the bug in most runs on a busy host.
