# Damaged disks

## The problem

In 0.6.0 one flipped bit in a lone coordinator's log lost 40 of 50 streams while `/health` said 200. RocksDB's default recovery stops at
the first bad record and reports success. In a group, a store that reopened after a failed write came back without its newest writes
under an index that still listed them, and a bad table block left a replaced peer fetching the same records for ever.

## What a member does

| Option | Why not, or why |
|---|---|
| Throw the folder away and refill it | Simplest, but one bit on each disk, or one wrong alarm after a power cut, would lose everything |
| Keep running, and fetch only the lost records | Keeps its readers, but adds a state, "indexed but unreadable", to every rule about trust |
| **Salvage, then start again in the same process as an older disk** | The rules for an older disk were already simulated. It costs that coordinator's readers a resume |

Only the last was built. A salvage reads from both ends up to the damage, and then adds what `RepairDB` finds: the first needs a manifest, and
the second gives up whole tables. A lone member refuses, since nobody can tell it what it has lost.

## Telling a cut log from a torn one

No recovery mode of RocksDB can: a log cut in half, or a flip in a length near its end, looks like a crash in mid-write. The same holds for the manifest.
So after each commit the store writes that commit's number to a small file, without a sync. It can only lag, so it raises no false alarm.
A synced witness would double each commit's syncs, and was not built. The folder is inspected read-only, because a normal opening replaces the log.

Saving did not become measurably slower. `records_bench --streams 400 --answer 500 --tokens-per-s 50000 --retention-s 5 --seconds 28` ran alternately before and after, with
the scan and a purge, on 32 shared AMD EPYC virtual cores at a load of about 25:

| Wait until saved, ms | Before | After |
|---|---|---|
| p50 | 1.65, 1.46, 1.01 | 1.56, 1.09, 1.14 |
| p99 | 6.4, 5.9, 2.4 | 5.9, 5.2, 3.7 |
| Longest | 15, 21, 9 | 20, 21, 35 |

## What the tests showed

Of 5,000 random flips, cuts and removals in a small folder, each opened whole or named the file and could be salvaged. At first two kinds named the wrong file: RocksDB blames
the manifest for a bad table footer, and calls a missing table `.ldb`.

A manifest's bytes over the start of a log made every salvage abort. The two have one framing, so the checksums pass, and `RepairDB` asserts on what it
then reads. It ignores a `WalFilter`, so it is now not shown the logs. The read-only open after it replays them, and they are dropped if it refuses.

The planted bug "trust a salvaged store" at first survived 25,000 seeds. A peer that had been away learnt what was lost from the damaged member's memory before its store reopened.
The fault now also restarts the member before that peer returns.

## Another file's contents

Trials with nothing but damage, some of it a whole file replaced by another, found two more faults in RocksDB 7, whose assertions Debian leaves on. In 4 of 180 harms a coordinator hung: asked to skip bad
log records, the reader loops for ever at a header whose type says "recycled", which one flipped bit can make. In 1 of 180 a table held another's bytes, and the iterator of every salvage aborted.
Nothing was lost, but the member never healed. A block's checksum does not say where the block belongs, so a running store also read and compacted a swapped table of the same layout without complaint.

| Option | Why not, or why |
|---|---|
| Look for each bad pattern first | Built for the recycled header (8458ecd). The third pattern came within 180 harms |
| Build RocksDB without assertions | It would not be Debian's package, the loop would stay, and an abort would become a wrong read |
| Keep the whole store in another process | Covers everything, but puts two more hops into every commit |
| **A child process for files that nobody has checked** | Its crash counts as damage, but not its being killed, as for lack of memory. A salvage's reader sends entries through a pipe, so what it read before dying is kept and it cannot harm the new store |
| **Hashes of each table's pages in memory** | The running process then gives RocksDB only bytes that it wrote or that matched the manifest's checksum. It costs 1 MiB for each GiB of tables |

The last two were built. The child is ended after 1.5 s of CPU time without reading or sending anything. A limit in wall time would call a slow disk or a frozen machine damaged, and a lone member would then refuse.
`RepairDB` is still not shown the logs, since it puts them aside even when a full disk keeps it from converting them.

Sequence numbers did not tell a log from another store's. So each commit now carries a stamp, and the stamps in the tables, the logs and the witness must add up.

The same `records_bench` command, alternately before and after, on that machine at a load of about 85, shows no longer wait. A member may use a little more CPU:

| | Before | After |
|---|---|---|
| Wait until saved, p50, ms | 3.8, 4.2, 3.3 | 3.4, 3.4, 3.9 |
| p99 | 29, 14, 16 | 14, 12, 15 |
| Longest | 65, 31, 34 | 52, 45, 54 |
| A member's cores | 0.49, 0.47, 0.54 | 0.49, 0.55, 0.61 |
