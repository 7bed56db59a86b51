# Usage that follows from the records

[What counts](../docs/operating/usage.md), and [how](ledger.md#usage).

## The problem

[Drivers counted](usage-and-status.md) into a file of their own every 5 s. The tests in `tests/cluster/access/test_usage_faults.py` gave this on 0.9.0:

| What happened | Clients got | Usage |
|---|---|---|
| Each disk was replaced in turn | 10 requests, 400 tokens | 0 and 0 |
| The driver was killed | 1 request, at least 45 tokens | 0 requests |
| No fault; 20 streams were resumed round the coordinators | 12,000 tokens | 12,066 |
| A list was refused | Nothing | Its choices that had begun |

Events were counted, and an event can be lost or repeated. A stream's cost is a function of its record, so the cure is to count records.

## Where a finished stream's cost is kept

| Option | Cost | Trouble |
|---|---|---|
| In `EndedEntry`, and then in the `Erasure` that follows it | About 30 bytes a stream | Every merge of erasures must carry it. Some copies go with no erasure, an erasure must outlive its lapse until it is folded, and a reused key replaces its first stream's erasure. Not built |
| A sum for each owner and hour, merged by maximum | A few rows | The maximum of two members' sums is not the sum of their union, so it needs the streams apart until both have them all. Old hours need compacting too. Not built |
| **A row for each stream, folded into one for each owner** | 416 bytes a stream for `deadline_s` plus `retention_s`: 15 MB at five streams a second, 416 MB for a million | Three calls in the record table, and nothing in erasures |

The memory bought independence from erasures, which is where most bugs of the records have been.

With a million charges of 300 owners, on one core of a busy machine, in single runs:

| | Time |
|---|---|
| A whole reading by three simulated members, with 400 running streams | 2.2 ms; 0.65 ms with no charges |
| One more charge | 7 µs |
| One turn of folding, 64 charges | 0.17 ms |
| Loading them into memory at a start | 1.3 s |

The first index by id compared rows through pointers, and folding took 256 a turn. In a simulated group, with its disks and pulls, that came to
13 µs a row, so a turn was over 3 ms and not the "under one" that had been guessed.

## Never falling

Counting only what a member knows to be saved is monotonic at that member, but not across members or restarts. Three ways were considered.

- Write each running stream's length to the ledger at every reading. That is 400 rows a scrape.
- Seal a bucket by a majority before folding it, so that no late row can count at one member and not at another. That is a second round, and it refuses
  rows that a reading is saving.
- **Save what is shown.** A reading first has a majority save one row for each owner whose counts rose, and no reading is below those rows.

The last holds whatever the cause. If a reading ever is too high, the counter waits until the owner's usage has caught up. One known cause is left: a stream that is erased while
its cancel is being voted on may be read at a copy's length before the shorter ending is heard of.

## Running streams

The first design read `saved` at the member that was asked. That was wrong: a member with no reader hears of saves only every 32 tokens, so a stream that
its client had left would be short until its deadline. Its own copy's length would include tokens that a cancel can still cut. Asking for fresh reports would make every scraped member
a listener of every stream for good. So a reading asks its peers once, and takes the most that any knows to be saved, or that a majority has on disk unsealed. Without
the second part, 7 of 20 seeds of `RandomUsage` fail, since the one member that knew may be dead.

## Streams with no ending

This section is how it was up to 0.13.1. In 0.14.0 such a stream [cost its longest copy](longest-copy.md), and now it [costs its saved tokens](unsaved-tokens.md).

An erased or expired stream has no agreed length. It was first charged for its longest copy, and [a driver that was cut off added 60 tokens to 10](bugs/unsaved-tokens-are-charged.md).

| Option | Trouble |
|---|---|
| The highest `saved` | It is not logged with each commit, so after every member has been down past the expiry it can be thousands of tokens short |
| Cancel before erasing | Another vote for each `DELETE`, and nothing for expiry. A cancel also takes the longest copy of its majority |
| **Each member notes what it held** | Up to eight more counts in such a row |

A member that has dropped a record saves no more of it. So two notes of three bound what was ever saved, and three give it exactly.

No design is exact while a member is gone. Let B hold 30 tokens and C 10. If A held 30, it may have delivered 30; if it held 10, only 10 were
saved. B and C are the same in both cases, so they give no reading until A is back. If its disk is lost, they must charge 30 or risk charging less than a client got. Saving the count on a majority before each delivery would
make the count the truth, but would add a round trip and a commit to every token, and that count would again be ahead of what was delivered.

## Refused lists

A refund cannot come after a reading has shown the charge. So a choice must be held back until its list's fate is known.

| Option | Trouble |
|---|---|
| Mark the erasure as a refusal, and count those apart | A reading before the refusal has counted the choices, and the next would fall |
| Count a choice once all its siblings are saved | They may be in other groups |
| Hold every choice back for a fixed time | Every list that is served would be missing for a minute |
| Count only on the word that the list began | A node that dies just then gives the answer away |
| **That word, or else the time** | One more small order for each choice. After such a death the charge is late |

`refused_tokens` keeps a trace of a key that keeps the cluster busy with lists. A list with an `Idempotency-Key` counts, since its choices stay and can be read.

## Old counts

An old file is known by its start and its coordinator, so importing it is idempotent, and needs no note that it was done and no renaming that
could be interrupted. A flag on old records would have given away the rest of each unfinished stream, so they note their length. Members differ in
that, so it goes into the charge, where the greatest wins. What 0.9.0 had lost stays lost.

The first test of the import failed with 1,001 tokens against 728. The import was right: the fixture's printed report had been taken while a stream still ran. The test now decodes the files.

## Clocks that were all ahead

If all clocks are hours ahead and are then corrected, a total would be dated in the future, and every charge until then refused as folded. Choosing a later
serial when charging would let a suspended member count a folded stream again, so the record notes the total's version when it is made.

## Attempts with different dates

A keyed stream's serial follows its date, which can be later at one member. That was thought to matter only if the member returned in the middle of a fold. But a total's version
is just past its last charge, so for a quiet owner [any later return counted twice](bugs/keyed-stream-is-charged-twice.md).

| Option | Trouble |
|---|---|
| Vote on the serial with the attempt | Attempts that differ only in date would need a fetch |
| Fold only once every member has been read | Memory grows by 170 MB a day, at five streams a second, while one is away |
| A returning member drops its late rows | The result depends on the order of merging |
| **Folding leaves a receipt** | A keyed stream's row stays for one more deadline |

## Restores

Totals merge by version, which is right only along one history. A restore forks it, and [the later total replaced the other](bugs/second-restore-loses-usage.md).

| Option | Trouble |
|---|---|
| The restore keeps the backup's totals apart, if the group began after it | The first design. It knew only one fork, and could not see the peers' totals |
| The restore notes the sums that it began from | It cannot see the peers either, and a stream that goes on in both courses counts twice |
| Cut totals at each restore's time | A member that has not heard of the restore folds across it |
| **A record names its era** | One field, and a total for each owner and era. A restore is then a plain merge |

The first era has to differ between two groups that began from nothing, and be the same at the members of one. The first request's time gave each member its own. A row written at the
start made idle members write. The sum of the boot ids needs no row. Members that restart before the first stream ends still differ, in 29% of `RandomUsage`'s seeds, which costs a total for each owner.

## Late members and late backups

Two attempts with one key can get different eras, if they are sent at once to two members during a restore or before a group's first stream has ended. If nobody heard from one
of those members until the receipt had gone, 2 requests and 200 tokens became 3 and 210. The first script for this passed without a fix: an attempt that only waits is never charged, so the unheard member must also have got tokens.

| Option | Trouble |
|---|---|
| Any era's total refuses a late row | It would refuse a backup's rows too |
| The returning member does not charge | It may have charged before it hears of any total |
| Agree on the era with the key's question | Two majorities agree only after a write, which each keyed request would wait for |
| Keep every receipt while a member is away | 43 MB a day at five keyed streams a second |
| **Keep those of streams made within a life of when it was last heard** | Five more counts in a mark. A start counts as hearing everyone, so each restart meanwhile keeps more |

Renewing a receipt by doubling its age made few writes, but kept it long after the member's return, which `RandomUsage` showed. It now moves on by its stream's lifetime.

An era that a restore had ended was folded 30 days later, and a backup that came after that added none of the streams below its total. A total cannot say which streams it holds, so any
such period only moves the case. Those charges now stay: by arithmetic 4 MB for each restore at five streams a second, and 100 MB with a million kept.

Both cures hold only once every member runs 0.12.0.

## What is left

Since 0.13.0 [twins share one era](bugs/twin-attempts-count-twice.md), and [a list is charged before it is answered](bugs/unheard-refusal-of-a-list-is-charged.md). For earlier releases' rows this is left.
If such an unheard member's disk is replaced, and a backup of that disk with the second attempt is restored after the receipt has gone, the stream counts twice. Such a row looks just like a stream that
only the backup knows. Telling them apart needs every keyed id for good, 100 bytes each without bound. `ARowInAnotherEraCountsIfItComesAfterItsStreamsReceiptHasGone` asserts that it counts.

## Tests

`RandomUsage` has 20 seeds in CI, and passed 4,000 others. Its bound on the number of eras found [a ballot that was charged](bugs/scores-are-charged-as-tokens.md). Taking out the charge of a dropped copy fails all 20. The saved readings and the rule that a total
never splits a stream are too rare for it, and each has a script that fails without it. The simulator checks usage too.
