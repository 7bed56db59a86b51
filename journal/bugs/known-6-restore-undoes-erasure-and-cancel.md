# A restore made an erased stream readable, and undid a cancel

Rank 1, partly fixed.

The manual admitted it, and a check by a model showed it. The restore emptied every coordinator's folder,
intact ones too, and with them every later erasure and ending.

Nothing is emptied now. `moehub restore` merges the backup into the folder as a peer's records would be merged, after
salvaging the folder if it is damaged. Leaving only the other coordinators' folders alone would not have helped a lone
coordinator, nor a group in which the backup's own disk is the one left. Each coordinator that saves an erasure before it is
confirmed logs it, so a majority does, and the restore reads their logs. Streams begun after the backup now survive a restore if a disk has them.

A cancel is logged too, with its length. The backup lacks the tokens up to there, and ending the stream at the backup's
length would cut tokens that were delivered. So the restore notes the length in the record, and the stream is cancelled
again once it has been computed that far. That costs a log line for each cancel, and one more check for each token.

That at first missed [a disk that survived](logged-cancel-misses-surviving-coordinator.md), and [a deadline or a second cancel](restored-cancel-loses-to-deadline-or-second-cancel.md) that comes first.

One more case has no cure: an erasure or a cancel that is on no disk and in no log cannot be known. So a restore without `--logs` is
refused, unless it has `--accept-undone-erasures`.

Empty or rotated logs were at first taken at their word. Now each line names the time of the one before it, a coordinator logs one at each start and every hour, and the backup has the time of the last.
The same option is needed unless the logs of enough coordinators to meet any majority go back that far without a gap. That can stop the manual's block with every coordinator down, even where intact disks know everything.
A backup of 0.12.0 or earlier has no such time, and so [needs the operator's word](restore-takes-another-clusters-backup.md). `test_logs_that_are_empty_rotated_or_have_a_gap_are_refused` and
`ErasureLog.IsNotWholeIfALineSinceTheBackupIsMissingBeforeTheLast` show this.

A log that has lost its end still passes, and no check can mend that: it is, byte for byte, the whole log of a host that died just after its last line. A closing line would be missing after a crash too,
and refusing every crashed host's log would make the option routine. `test_logs_that_have_lost_their_ends_undo_no_erasure` is expected to fail.
The manual's block could cut a log itself, as a tester, a model, read: it passed on what a broken `ssh` had given. It now passes on only a whole transfer, and `test_a_log_whose_transfer_broke_off_does_not_pass_for_whole` shows that.

Tests, in `tests/cluster/saved_streams/test_backup.py`: `test_a_restore_keeps_what_any_disk_that_is_left_knows`,
`test_a_restore_keeps_the_erasures_on_a_damaged_lone_disk` and
`test_a_restore_keeps_the_erasures_that_only_the_logs_know`. `test_a_restore_keeps_a_cancel_whose_every_disk_is_lost` passes
with the logs, and is expected to fail without them. `test_an_erasure_is_logged_by_a_majority` has a file of its own.
`test_a_restore_without_logs_is_refused_unless_the_operator_accepts_what_it_undoes` shows the refusal.
