# A restore fences the past

## The problem

A backup holds streams that may have been erased since. When every disk is lost, only the coordinators' text logs can
know of those erasures. 0.13.1 took whole logs as proof that nothing else was erased, and then restored every stream.

That proof bred bugs. Each line named the one before it, the store named the last line, and a restore counted whole logs
against two sizes of the group. Five pages in `bugs/` are holes in that check, and the last could not be closed:
a log that has lost its end is, byte for byte, the whole log of a host that died just after its last line.

Cancels came from the logs too. An old line could cut tokens that a stream had delivered after an earlier restore. Two
further kinds of line narrowed that, and neither closed it.

## The options

| Option | Result |
|---|---|
| Keep proving that logs are whole | Built for 0.13.0. A log without its end passed, and an erased stream was read |
| A closing line in each log | Not built. It is missing after every crash too, so the override would be routine |
| A continuous archive of erasures | Not built. It loses its end too, unless every `DELETE` waits for it. Five coordinators already give more disks |
| Never restore a stream | Safe, but an operator who wants the answers back could not have them |
| **Restore no stream unasked** | Chosen |

Streams live for two hours by default, and usage and keys for good. So most backups have no stream worth restoring, and
need no option for them. For the rest the operator chooses between `--without-streams` and `--accept-undone-erasures`. Logs only add
erasures and revocations. Without the second option, no copy from a backup enters the store, not even one that seems to
have expired. So a wrong clock on the restoring host can cause a needless refusal, or leave streams out, but shows nothing.

A stream that stays out is charged all the same, by the path that a copy takes when a member turns it away.

The refusal is now the usual outcome for a fresh backup. So `--dry-run` gives it before the manual's block stops a coordinator.

## What it costs

- With `--accept-undone-erasures`, a cancel that is on no disk is undone even if a log has it. The stream goes on when it is
  read, until its deadline. Before, whole logs kept it. Since 0.15.0 [a logged cancel stands again](bugs/logged-cancel-misses-surviving-coordinator.md).
- A restore no longer demands logs, so it cannot notice a missing revocation. The keys file records each one, and the manual's
  block pushes it. That alone [was an unsafe default](bugs/restore-undoes-a-revocation-unasked.md), so a cluster with keys needs
  `--accept-undone-revocations` for every restore.
- 0.13.1 refuses the new lines, which have no chain. It names the line, so nothing is lost silently.

An erasure no longer waits for a commit that names its log line, and a coordinator no longer commits each hour for the log's sake.

## Erasures without a date

An emptied group may serve a retry of a key that the backup or the logs show as erased. A dated erasure spares what was
created after it. One of 0.13.0 or earlier has no date, and deleted the retry and its follow-ups.

The first plan was to apply such an erasure only to records of a usage era that the backup knows. That was not built. Peers'
copies are met only after the start, when the folder's own erasures and the backup's are mixed. The folder's own must not be
narrowed, since one may be a `DELETE` of the retry itself. So each erasure would need its origin and a list of eras stored with it.

Instead the restore gives it a date as it comes in: just after the last stream that the backup holds or has charged.
The existing rule for dates does the rest, nothing new is stored, and a restore can be repeated. Copies of an erasure merge
to the later date, so a disk's own undated one stays as wide as it was.

Both rules have a weak case, which needs a lost majority and a stale disk. With this one, an undated log line does not erase that
disk's copy of a keyed stream or a follow-up that was made after the backup. It looks like a retry, and the result is that of
a restore without that line. Using the line's `at=` as a date was declined, since a fast clock would delete a live retry.

## What was kept against the plan

The plan also deleted the number that a restore puts into unfinished records. It leaves the logs, but stays in the records.
A backup may hold a cancel, and a peer a longer unfinished copy. If that copy ran on after an earlier restore, its tokens
were delivered and must stay. If the peer merely missed the cancel, the ending must stand at its length. Only the number
tells these apart.

For the same reason a stored `cancelled_at` is still honoured, and still written when a backup's cancel meets a copy that ran on.

## Tests

`AnyTwoHistoriesAndLogs` restores with the log cut at every line, with and without streams and dates, and with the retry in the
folder, at the peers or nowhere. `LeftOutStreams` checks the charges. `test_no_log_however_whole_brings_a_stream_back` and
`test_a_restore_shows_no_stream_of_the_backup_unasked` do the same on real processes.
