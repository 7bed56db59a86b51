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

## What is left

The aims were 3 s, a third of the memory and 60 s, and all three are missed. A start's time is now mostly the ledger's rows and the two trees that are filled in random order.
A refill is spread over the lanes (41%), the peers' random reads (29%) and compaction (25%). A finished stream's charge repeats much of its ending, so one entry
for both would nearly halve the memory and the start. Only the index on disk would stop the growth.
