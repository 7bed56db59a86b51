# Passing read errors made every coordinator delete its intact tables

Rank 1, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Reads gave EIO for 7 s at all three coordinators, as they may on shared storage. No byte changed, yet every finished stream then gave 404.

**Cause.** One EIO counted as damage. Each member salvaged at once without asking how its peers were, and deleted what it could not read.

**Fix.** After a read error the store inspects its whole folder every second, and goes on once that is whole. A member salvages for read errors only after 3 s, and while peers that make a majority say that they can write and have intact disks. A restore refuses such a folder without `--accept-loss`.
The heartbeat's `disk_intact` would not do, since it is false towards a member that could not start. One bad sector would then have needed an operator after a restart of the group.

**Cost.** Repair of a bad sector begins 3 s later. While a second of three is away, suspect or unreadable too, it waits for that one or for `declare-lost`. Heartbeats have one more field.

**Tests.** `ReadErrors.*` and `tests/cluster/saved_streams/test_read_errors.py`.
