# After three coordinators became one and then three again, the two old folders passed for an intact majority

Rank 1, fixed, with a limit that no design can remove.

A check by a model found it. The two served a stream that the lone one had erased, ran a cancelled one to its end, and
let `declare-lost` give up the lone one's disk without `--accept-loss`.

A group was known only by its names, and the two folders still had the names of the cluster file.

A majority's folders can be left out only by `declare-lost --accept-loss` with a waiting coordinator's name. That command
now writes a random number to `group-N.takeover` beside the cluster file, and `moehub files` lists it, so `push` takes it
to every host. Each folder stores the last number that it has seen. One that starts with another counts as an older copy,
and its streams wait for every peer. The number is not in the cluster file, because going back usually means putting the
old file back. Marking the removed folders themselves cannot work, since their hosts are often down by then.

At first the note was read only at a start. But a returning host usually boots before it is sent anything, and its cluster
file is already the one that the operator puts back, so nothing restarted it. A running coordinator now looks at the note
every second, and starts again within its process if the number is new. It puts that off while a start would
[fail or differ](takeover-note-stops-every-coordinator-if-file-has-mistake.md).

A restore onto an empty folder under fewer names asked for no such command, and so wrote no note. The folder now takes the
names of the backup's group, and waits as the original would.

Cost: several coordinators that went on also start again when they get the note, and count as older copies until they have
heard every peer.

The note can be missing: the command may be given no cluster file (it then warns), or the note may not be copied. So the group's first five workers
[remember who was left out](../proved-disks.md#witnesses), in a file, and tell those coordinators when they return.

The limit: without the note and without such a worker in reach, the two have the same disks, files and messages as after an ordinary stop with the third
still down, and there they must serve. No rule can tell those apart. Nor can any show that copies of the folders went on under the same names, if no peer or worker
remembers their counters. The manual says to empty such folders.

With [`distrust_restarts`](known-2-disk-put-back-unseen.md) the two wait after any stop. Without it they serve, but [end nothing and give no 404](stale-page-lets-an-old-disk-end-streams.md).

Tests: `tests/cluster/saved_streams/test_returning_coordinators.py`, whose case with a late note shows the limit until it comes, and `Restarts.AWorkerShowsThatTheGroupWentOnWithoutThem`.
