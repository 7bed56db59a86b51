# A restore that 0.13.0 finishes leaves a folder that does not start

Rank 3, fixed.

**Found by** a tester of the fixes, a model, on real processes. It came with [the fix for interrupted restores](interrupted-restore-undoes-logged-cancels.md), which stays, since undone cancels are worse.

**How it shows.** A restore is cut short, and the operator goes back to 0.13.0 to finish it. At the next upgrade that coordinator does not start, and its backups are refused.

**Cause.** 0.13.0 does not know the file `restore-unfinished`, and leaves nothing in the store that tells a finished restore from one that was cut short.

**Fix.** The only release that one can go back to is now 0.13.1, which knows the file. The advice to delete it has gone, and so has the test.
