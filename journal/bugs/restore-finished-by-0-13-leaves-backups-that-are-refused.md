# A restore that 0.13.0 finishes leaves a folder that does not start

Rank 3, open.

**Found by** a tester of the fixes, a model, on real processes. It came with [the fix for interrupted restores](interrupted-restore-undoes-logged-cancels.md), which stays, since undone cancels are worse.

**How it shows.** A restore is cut short, and the operator goes back to 0.13.0 to finish it. At the next upgrade that coordinator does not start, and its backups are refused.

**Cause.** 0.13.0 does not know the file `restore-unfinished`, and leaves nothing in the store that tells a finished restore from one that was cut short.

**Why it is open.** The mark would have to be in a file that 0.13.0's restore replaces at its end, such as `cluster-marks`. That was read, not built, since it is not safe:
a running 0.13.0 rewrites that file too, and its restore does so before it copies the tokenizers' notes and syncs. Either would let an unfinished restore pass.

The error and the manual now say which file to delete. Nothing is lost.

**Test.** `test_a_restore_that_an_earlier_release_finished_counts_as_finished` is expected to fail.
