# A restore made an erased stream readable, and undid a cancel

Rank 1, fixed.

The manual admitted it, and a check by a model showed it. The restore emptied every coordinator's folder,
intact ones too, and with them every later erasure and ending.

Nothing is emptied now. `moehub restore` merges the backup into the folder as a peer's records would be merged, after
salvaging the folder if it is damaged. Leaving only the other coordinators' folders alone would not have helped a lone
coordinator, nor a group in which the backup's own disk is the one left. Each coordinator that saves an erasure before it is
confirmed logs it, so a majority does, and the restore reads their logs. Streams begun after the backup now survive a restore if a disk has them.

An erasure that is on no disk and in no log cannot be known. So a restore first demanded logs, and then logs whose lines formed a chain back to the backup.
A log that had lost its end still passed, and no check can mend that: it is, byte for byte, the whole log of a host that died just after its last line.

[A restore now fences the past](../a-restore-fences-the-past.md). It takes no stream from a backup unless it has `--accept-undone-erasures`, whatever the logs say. With that option the operator accepts
that an erasure or a cancel may be undone.

Tests: `AnyTwoHistoriesAndLogs`, `test_no_log_however_whole_brings_a_stream_back`, `test_a_restore_shows_no_stream_of_the_backup_unasked`, `test_a_restore_keeps_what_any_disk_that_is_left_knows`,
`test_a_restore_keeps_the_erasures_on_a_damaged_lone_disk` and `test_a_restore_keeps_the_erasures_that_only_the_logs_know`.
