# The parity of cache rows

A cache row is written once and then read for every later token. It is mirrored, shared between streams, and saved for as long as
a stream contains it. So one flipped bit could change many answers, and outlast a restart. Nothing in 0.13.1 looked for one.
Tests that flip random bits of pages showed changed outputs, exports and saved blocks.

## What has a parity

| Option | Result |
|---|---|
| **A byte for each row of a KV head** | Chosen. Threads write neighbouring rows at once, and a step that goes back writes a row again. Neither needs a lock or a read. It adds 3.0% to `fernhollow`'s pages and 0.8% to heads of 64 |
| A word for each tile or page | Not built. Threads would race on it. Updating it needs the old row, and a flip in that would enter the word |
| Sums that the products must match | They miss steps and exponents, so a parity is needed as well |

A parity covers the key, the value, their exponents and any high bytes. The parities lie before each head's page, so a tile's bytes XOR
to zero. A kernel that leaves out one part of a tile therefore raises a false alarm at once.

Kernels read whole tiles, so new pages are now zeroed. Before, only their exponents were.

## Where attention takes the XOR

| Option | What it does |
|---|---|
| Fused | Each product XORs the vectors that it loads. [A prototype](parity-of-rows.fused.patch) did this to 0.13.1; the patch has only its part for attention |
| Again, by ranges | One loop reads the rows again after their use, a tile at a time, and finds its pages by position ([patch](parity-of-rows.by-ranges.patch)) |
| **Again, by pages** | Chosen. A whole page has straight-line code. Short attention walks the list of tiles that it already has |
| Again, after the kernel | Not built. No kernel could forget it, but a long context would come from memory twice |

These are percentages of time added to 0.13.1's kernels, as the range of three runs. All options took turns in one program, 101 times in a run, and
each figure is the median of those ratios. The core was one of a virtual Intel Xeon (Emerald Rapids) whose host was busy with builds.
Pages were scattered over 600 MiB. `fernhollow` has four heads of 16, and version 4 here has eight of 64. A prompt has 32 rows.

| AVX-512 | 0.13.1, ns a score | Fused | By ranges | **By pages** |
|---|---|---|---|---|
| `fernhollow`, decoding at 128 | 1.0 | 13 to 14 | 9 to 12 | 7 to 8 |
| At 2,048 | 0.5 | 12 to 19 | 15 to 21 | 5 to 13 |
| A prompt at 128 | 0.7 | 15 to 17 | 1 to 2 | 2 to 4 |
| At 2,048 | 0.5 | 16 to 20 | 0 to 2 | 1 to 2 |
| Version 4, decoding at 128 | 3.9 | 4 to 5 | 3 to 6 | 3 to 4 |
| At 2,048 | 2.1 | 4 to 6 | 7 to 8 | 6 to 8 |
| A prompt at 128 | 3.6 | 1 to 3 | 1 to 2 | 0 to 1 |
| At 2,048 | 1.9 | 2 to 3 | 0 to 3 | -1 to 1 |

| AVX2 | 0.13.1, ns a score | Fused | By ranges | **By pages** |
|---|---|---|---|---|
| `fernhollow`, decoding at 128 | 1.8 | 12 to 14 | 7 to 9 | 6 to 10 |
| At 2,048 | 1.3 | 11 to 12 | 9 to 10 | 6 to 10 |
| A prompt at 128 | 1.6 | 10 to 14 | 1 to 2 | 1 |
| At 2,048 | 1.2 | 12 to 14 | 1 to 2 | 1 to 2 |
| Version 4, decoding at 128 | 8.4 | 3 to 4 | 2 to 4 | 2 |
| At 2,048 | 5.6 | 2 to 4 | 1 to 4 | 4 to 5 |
| A prompt at 128 | 8.1 | 0 to 1 | 1 to 2 | 1 to 2 |
| At 2,048 | 5.2 | 0 to 1 | 0 to 1 | 0 to 1 |

A second copy of 0.13.1's kernels differed from the first by up to 2.4 points. The new layout and its extra fetches, without any check, cost
`fernhollow` under 1%. In one run, decoding at 128 and 2,048 cost 7% and 11% with 12-bit keys, 5% and 8% for narrow heads of 64, 6% for wide ones, and
5% and 12% for version 4 on AMX. No AMD processor was at hand. On Zen 4 the fused prototype had cost `fernhollow` 8 to 10%, and version 4 1 to 3%.

**The guess that fusing is cheapest was wrong here.** It wins only for version 4's long decoding, by 2 or 3 points. It is also the harder one to get right.
A kernel may load a byte several times, so only its last load may count. And a prompt's rows each pay for it, while reading again lets a row leave its tiles
to the next one. Reading again is one class, `RowCheck`, with one or two calls in each kernel.

The limit for reading again is two loads a cycle: 34 cycles for a page of `fernhollow`, whose attention takes about 500. That is 7%, so little is left.
A kernel that waits for memory could hide the check by fetching during it. That was not tried.

Each stream's attention has its own check. Two streams that share a page would cancel each other's flip in a common one.

## What a whole model pays

These are from three runs of the same kind, with `fernhollow` on one thread and AVX-512. They leave out the check of weights.

| Work | Added time |
|---|---|
| Decoding 32 streams at 128 | 1.2 to 1.9% |
| At 2,048 | 1.5 to 4.4% |
| A prompt at 128 or 2,048 | 0.6 to 2.0% |
| A mirror fills a new block in pieces of 32 | -11 to -6% |
| The same, a row at a time | 31 to 39% |

Zeroing a new block is most of that last cost. A profile showed that. It is about 0.5 us a position, against more than 100 us to compute one.

## Rows outside their pages

A row spends milliseconds in a batch's buffer, a mirror's queue, a socket and the line of unplaced rows. A check at each of those would leave gaps
between them. So one parity goes with the rows, as `SealedRows`, from `HeadCache::write` in the batch to `HeadCache::write` at the mirror. Every import takes that type,
so a new path cannot forget it. Two messages gained a field for it, which 0.13.1 skips. Rows from 0.13.1 are sealed as they arrive.

| When rows arrive with a wrong parity | Result |
|---|---|
| The receiver stops | Rejected. One bad machine would stop its healthy peers, and after three times keep them down |
| **The receiver refuses them** | Chosen. The sender also checks its queue, so it usually stops first if the fault is its own |

The disk's format is unchanged. What matters there is the order. A block is hashed and then checked, so a flip fails one or the other. A loaded block
gets its parities and is then hashed.

## A crash before the check

A flipped exponent can make a narrow attention's total 0, and the division comes before the check. The node would then die without naming the cause.
Reading the code showed that. Such an exponent now counts for 1, which changes no sound answer.

## Tests

`flipped_attention_test.cc` flips a bit in each part of a row that is read, and expects a report. It also flips bits anywhere in a page, and between two reads.
Six planted faults each failed it: no check in one of the three kernels, a second scoring that was counted twice, a last tile left out, and a tile that
a prompt's window had passed left out. `flipped_rows_test.cc` and `flipped_copies_test.cc` do the same for whole layers, exports, mirrors, crews and the disk.
They fail when reports are dropped and arriving rows are not refused.

## What stays uncovered

- A row is an activation between its quantizing and the taking of its parity, a few nanoseconds later. So are scores, and the copy of a window's two end tiles.
- The tables of pages are pointers, and the positions in a message are numbers.
- Two flips in the same bit of two bytes cancel, if one check covers both.
- `moehub reference` keeps its own plain rows, and checks nothing.
- Blocks that 0.13.1 saved have valid checksums whatever their rows were. Dropping them all at the upgrade would cost every cluster its prefixes,
  although ECC memory rules the fault out. So [the operator decides](../docs/internals/caches.md#flipped-bits).

## The checks in 0.14.0

In memory, each row of a KV head has a **parity**: one byte, the XOR of the row's bytes. That adds 3% to heads of 16, and 0.8% to
heads of 64. A [latent row](../docs/reference/latent-attention.md#cache-rows) has one too, and its index key another. Leases and the planner count it. A node that finds a wrong parity [stops](../docs/operating/troubleshooting.md#a-flipped-bit).

| Rows that are | Are checked |
|---|---|
| Read by attention | After the last read, before its result is used. [That costs](parity-of-weights.md#cache-rows) up to a tenth of attention's time |
| Sent to a mirror or a crew | By the sender, on arrival, and again as they enter a page. The message has their parity |
| Saved | After the slot's checksum is computed, and before it is written |
| Loaded | By that checksum, after they have their parities |

A runner refuses rows that arrive with a wrong parity, and logs `refused cache rows`. It does not stop, since the sender's memory may be
at fault. A mirror is then caught up, and a crew's rows are computed again. Test the memory of the group's machines.
