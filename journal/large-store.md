# A million finished streams

## The problem

With a million finished streams a coordinator took about 20 s to restart, and an empty disk was not refilled in 150 s. Three things grew with the store:

- A start built a tree node of several hundred bytes for every record, only to match it with parts that it does not read.
- After each start the peers listed every record and every ledger row to each other, 512 to a round trip.
- Records were fetched 16 at a time.

## Options

| Option | For | Against |
|---|---|---|
| An index on disk, and a start that reads only unfinished records | Nothing grows | Every rule about erasure, keys, follow-ups and usage asks the index and acts in the same turn. Each would have to wait for the disk and then ask again, or block the lane that saves tokens |
| Stored cursors, to list only what is new | Few bytes | A cursor is wrong after a salvage, a restore or a copied disk, just when it matters |
| **A packed index, and sums in buckets by time** | No rule changes. The sums compare contents, so they hold whatever happened to a disk | A start still reads a few words for every record |

Buckets by id would all differ after a short absence under load. By time, only the newest and the expiring ones do.

## Measured

Three coordinators, four workers and 24 busy users shared three cores of a Zen 5, on a machine with a load average of 30 to 70. The cores were 90% busy. These are single runs.

| | Memory after a restart, MiB | A restart, s | An empty disk, s | All three restart, s |
|---|---|---|---|---|
| 0.9.0 (368 MiB before the restart) | 903 | 24.4 | 214.4 | 13.4 |
| Packed endings, bucket sums for records, fetches of up to 256 | 678 | 26.8 | 106.5 | 23.8 |
| Also packed ledger rows, and bucket sums for those | 368 | 11.3 | 89.1 | 8.9 |

The first step seemed to gain nothing, and that was the wrong guess: the records were no longer the larger part. [Exact usage](exact-usage.md) had added a
ledger row of 450 bytes for every stream, and each start pulled all of them from both peers. Nobody had timed it at this size.

Keeping the index in the order of the stored keys, and expiries in a heap, then took a start's processor time from 7.5 to 5.1 s.

One run on 32 quiet cores of a Zen 3 then gave 8.2 s for a restart, 70.7 s for an empty disk and 8.0 s for all three. Other users' p99 gap stayed under 4 ms. The guess that the busy cores
explained the miss was wrong: a start is one thread that waits for memory.

## Loading in bulk

These are single runs on four cores of a Zen 5 with a load average of 70 to 130, three coordinators and no users. So processor time says more than the clock.

| | A restart, s | Its processor time, s | MiB | An empty disk, s | One peer's processor time for that, s |
|---|---|---|---|---|---|
| 0.11.0 | 18.7 | 10.4 | 344 | | |
| Slots, short digests, sorted appends, reading ahead | 5.2 | 3.9 | 261 | 112 | 28 |
| Also listing in the order of keys | | | | 78 | 13 |

The first step's parts were not timed apart.

- Ledger rows lie in slots of 80 bytes and share their names. Both trees hold 4-byte slots, and are appended to after one sort.
- Both indexes by id keep 32 bits of digest and a place, 8 bytes where they had 16 and 24.
- Usage is summed as if each charge were a stream, and then corrected for the few that share a digest.
- A start looked up five erasures for each ending. It now looks for endings under each erasure.
- The store reads a page ahead, eight tables are checked at once, and the owners' index is built beside the ledger.

The sweep in order of keys lives in the cursor, which only its maker reads, so no message changed. Its first run took 15 s, and that was a bug: `more` compared the cursor with `<`,
so the member was current after one page. Its small memory gave it away. The benchmark now empties every disk in turn and reads answers again.

The guess that this order would also spare compaction was wrong: the new disk wrote 2.9 GB against 3.0. It also moved the random access from the peers' disks to the new member's ledger, 13% of its time.
So a charge is now first looked for by id. And the damage scan used to empty the page cache behind it, so that a start and the peers read the disk. It now empties it just before it reads.

`bench/large_store.py` on 32 cores of a Zen 3, with 24 users, one fill for each row:

| | A restart, s | An empty disk, s | All three, s | MiB |
|---|---|---|---|---|
| Before those last two changes | 4.7, 5.3, 3.5 | 49.4, 63.8, 66.9 | 2.9 | 278 to 298 |

The 0.11.0 figures above came from another script, and were not repeated with this one.

## What is left

A coordinator that has taken the million streams itself has 324 MiB. Keyed streams take about 100 bytes more, and erasures are loaded one by one; neither was timed.
Half of a start's lane decodes pages and frees them, which the store's threads could do. A quarter of a refill's lane is in `malloc`. Only the index on disk would stop the growth.
