# The tests kept 11 GB of each of their last three runs, and filled CI's disk

Rank 3, fixed.

**Found by** CI: 30 tests failed and 146 could not start, and their logs said "No space left on device". Most of that disk was
taken by builds and test folders that the developers, who are models, had left on it.

**Cause.** Every cluster's folder and every `tmp_path` stayed until three more runs had begun.

**Fix.** A test that passes has its folders deleted, and only the last run's failures are kept.

**Test.** None. 160 runs of one cluster test now leave 36 kB.
