# Weights from peers

## The problem

A replaced worker was `failed` although its peers held its weights, and an operator had to copy a model to 16 hosts.
The aims were that the model is on one host, that a fetch reaches 70% of the slower of link and disk, and that it raises the p99 gap by a quarter at most.

## The link

| Option | Verdict |
|---|---|
| The control lane's link | Steps would queue behind megabytes |
| A port of its own | Another firewall rule and another key for every node |
| A lane of its own, on the same port | Chosen. It has its own connection and thread, and the door's TLS and checks |

All 16 lane numbers were taken, and a wider address would not roll from 0.13.1. So the seventh API lane went.
A node's hello names its model, which an empty node does not know. It therefore first opens its port with only the supply lane, and opens it again once it can start.

## Which model

A fingerprint in the cluster file would be surest. But 0.13.1 ignores a file with an unknown key, no existing file has one, and every command that changes a model would have to keep it right.
So an empty node asks, and a majority of its group's coordinators decides. In a new cluster only one host has anything. The first idea was to take any answer that nobody contradicts,
but a stale host that boots before the right one would then give its model to all. So every coordinator must have answered.

Folders are matched by path, and by group only if no running node lists the path. A running coordinator never goes by group, since peers that have missed the edit would name the old model.
One hole remains: a node that starts with a new path which no other node has been told of gets the group's present model there. It cannot tell that case from a host with another path.

## Checking and resuming

The header of a weight file has each tensor's checksum, and the manifest has the header's. So a draft needs no record of its progress: what fails is what is lacking.
One loop serves a first fetch, a resumed one and a lying holder. Whole files are fetched even for a shard that needs a part of one, so that no half file exists.
Drafts lie in a folder for each node. A lock would save a double fetch where nodes share a folder, but a frozen node would then hold up the others.

The seeded test found that a slow holder's late answer to an earlier transfer was taken for "I have none of these". Questions now carry a number.
It fails if a damaged tensor is let through, or if a check runs beside a write. It passes if requests are kept when a link breaks, since other holders take over overdue chunks.
Reading the code found that a holder with a bad header was dropped although it had the only good copy of a tensor. That has a test of its own.

## Speed

`bench/fetch_weights.py` on 32 virtual Xeon cores: five hosts, and the 629 MB of `medium` in 433 files from four holders. The disk writes 960 to 1,350 MB/s.

| Change, each on top of the last | MB/s at 10 Gbit/s |
|---|---|
| The first version: 16 open files, 8 disk threads | 723, 713 |
| 32 open files, and no sync of the folder | 714, 669, 645 |
| 64 open files, 24 disk threads | 692, 660, 667 |
| The same into tmpfs, with no limit on the link | 674, 658 |
| The quicker cipher, and a frame buffer that grows to hold a turn | 718, 554, 621 |
| The same with chunks of 256 KiB | 739, 683 |
| `FrameReader::room` copies with `std::copy_n` | Not timed yet |

The guess that fsync was the limit was wrong twice, as tmpfs showed. The fetching lane was busy all the time. A third of that was `std::ranges::copy`, of which GCC 12 makes a loop over bytes.

## Beside streams

A connection of its own does not keep weights out of the queue in front of a slow link. So a holder says when it is busy, and is then asked for one small chunk at a time, with a rest that follows the time that the chunk took.
Each figure is the change of the p99 gap of 24 streams over 2 s, against the 2 s before, with the worker away. Such short runs differ by a fifth by themselves.

| Chunk and rest | 10 Gbit/s | 1 Gbit/s | Fetched at 1 Gbit/s, MB |
|---|---|---|---|
| 128 KiB, as long again | +11%, +4% | -5%, +40%, +5%, +46% | 200 to 219 |
| 64 KiB, twice as long | Not timed yet | +10%, -18% | 172 to 183 |

No run was made without this restraint. In `per-layer` the gap fell by 20% and 54%, because the worker serves each shard as it arrives, so that comparison says nothing.
