# The upgrade brought back a group that 0.12.0 had removed, and erasures got 503

Rank 2, fixed.

**Found by** a tester of the fixes, a model, before the release.

**Cause.** The census took a group from 0.12.0's notes on where keys had gone, or from a trial of the new release, and 0.12.0's removal had saved nothing in it.

**Fix.** A group that is neither listed nor heard, and whose usage has been handed over, counts as removed. One that counted nothing, or was deleted by hand, still needs `moehub group forget`.

**Test.** `test_a_group_that_the_last_release_removed_stays_removed`.
