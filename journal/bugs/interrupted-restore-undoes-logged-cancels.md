# A coordinator served a restore that had been cut short, and so undid logged cancels

Rank 1, fixed.

**Found by** a tester, a model, on real processes. `moehub restore` was killed part-way, and the coordinators started as they do after a reboot. Six cancelled streams ran on to their ends, and streams that were still to come got 404.

**Cause.** A restore takes many commits, with the cancels in the last and some files after that. Nothing told its folder from a finished one's.

**Fix.** The file `restore-unfinished` is synced before the first change, and removed once all is on disk. While it is there, the coordinator does not start, and `moehub preflight` and `restore --check` fail.
Noting each cancel with its record would have left the missing streams and files.

**Cost.** The coordinator stays down until the restore is run again.

**Test.** `test_no_coordinator_starts_on_a_restore_that_was_cut_short`.
