# One store of shared blocks

## The problem

0.9.0 computed 2.1 times the prompt positions that conversations need, and 2.8 times for agents. A runner had three kinds of
rows: a cache for each stream, prefixes that were copies of caches, and checkpoint files named by stream. A prefix was copied only where
a prompt ended or where one hub had seen it twice, so requests that arrived together, choices, forks and abandoned prompts shared nothing.
A stream also leased its whole `max_tokens`.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| How attention reads shared rows | Through a table of pages: one layer of 128 positions. All pages of a model have one size, so freed memory always fits | Copying blocks into a contiguous cache needs no new kernel, but eight choices of a 100,000-token prompt then take eight times the room, and a cache cannot grow |
| A repeated step writes to a full block | It gets a copy, which is dropped when the block is full again | Writing the same bytes over shared ones is a data race, and the disk's thread reads them without a lock |
| Window layers, seven eighths of a `fernhollow` block | Kept for long only at landmarks; the rest get an eighth of the room, at the primary | All of them leave room for an eighth of the tokens. Only the last makes a fork start from 0 |
| The disk | Slots in four files a span, with holes | A file for each block costs 400 us to create, which was [5% of a light model's time](lost-caches.md). Files of several blocks cannot lose an erased stream's part without a rewrite |
| Requests that arrive together | They are saved, and then wait at an usher | Waiting unsaved keeps `cached_tokens` exact, but ends in 429 after 10 s, and long prompts take minutes. A hub alone cannot see the other eleven |
| Erasure | Runners ask about streams, and a tree of references finds the blocks | Coordinators that list blocks would have to read and hash every kept prompt every few minutes. Telling runners of erasures misses those that are away |
| Room | Stretches of 2,048, and the oldest displaces the youngest | Doubling takes room that is not needed yet. Without displacing, two streams can each hold one span's room and wait for the other's |
| `per-layer`, where each hub lane has rows of its own | A hub may start a prompt on any lane, and moves it home afterwards | Choosing the lane by the first block puts everybody with one system prompt on one thread |

A promise of room is a lease of blocks that need not exist yet. That one type replaced promises, held prefixes and leases, and is why
choices pay for their prompt once even before it is computed.

## Results

`fernhollow` through a gateway on 32 virtual AMD cores with AVX2, one run each. 0.9.0 ran on another such machine.

| Traffic | Computed over the least possible | p99 gap, ms | A mostly cached turn's first token, p50 and p99, ms |
|---|---|---|---|
| 200 conversations | 1.12 (0.9.0: 2.08) | 7.5 (8.9) | 66, 222 (57, 144) |
| 48 agents | 1.09 (2.78) | 6.7 (8.8) | 185, 692 (475, 2,474) |

The least is counted in tokens, so rounding to blocks is part of the rest. The next two are single runs on 14 crowded Zen 5 cores.
With a context of 131,072, a prompt of 100,000 tokens took 8.4 s, and three turns of 1,000 more 0.32 to 0.36 s, each at another coordinator.
Restarting all workers under 200 users paused streams for 1.3 s, of which the workers were dead for 0.5.

The Fernhollow run shares nothing. Three pairs on the AVX2 machine put the store at 1.07, 0.95 and 0.90 of its parent's rate, while the machine's own speed drifted by a tenth.
A profile there had attention at 93 to 99 us a token against 0.9.0's 81 to 86, which is 2 to 3% of the workers' time. Two more rounds:

| Change | Tokens/s |
|---|---|
| None | 35,500; 36,100 |
| Small pages taken in runs of 128 KB, and page tables fetched early (kept) | 35,800; 36,900 |
| That, with 64 MiB of kept blocks, so that little memory is fresh | 36,400; 34,900 |
| That, with no disk | 31,900; 35,700 |

All are within the noise. Larger pages for the full layers of light models were not tried.

## What went wrong

- The kernel benchmark showed no cost for pages, because its caches are allocated in one go. In a cluster a stream's pages are
  taken seconds apart, and lay in as many huge pages as it had blocks. A quarter of attention's samples were on one prefetch, and
  a tenth on the load of the page's address.
- The first lease covered every block that a window and its slack can touch: five for `full`, against a ring of three and a half. A planner test then found that
  400 streams no longer fitted a 9 GiB coordinator. Three are enough, since a prompt that must step back further has its kept outputs.
- A request waited no longer for the usher than for any runner. On an overloaded machine 11 of 16 simultaneous requests then gave
  up on it and computed their prompts whole. It now waits eight times as long for the usher, four times that while the link may still be being dialled, and not at all for the others once one span is known to have nothing.
- Waiting longer made the other runners' answers stale: blocks computed meanwhile were neither held nor coming. After a late usher a long
  prompt now asks once more.

Several groups, and why rows do not move, have [an entry of their own](rows-across-groups.md).

## The rules in 0.14.0

### Blocks

A block's name is the first half of a SHA-256 chain over the model's fingerprint, the key or team, the salt, and every
token up to its end. Hubs compute the names. Each runner keeps its spans' blocks as a tree, and a running stream's
**cache** is a path in that tree, plus the block that it is filling. A full block is never written again.

To start after a block, a stream needs the full-attention layers of every block up to it, and the sliding-window layers
of its last window. The latter are up to seven eighths of a block, so only those of **landmarks** are kept for long: where
a stream started, where its prompt and its answer ended, and every 16th block (more apart for windows over 128).

### Where a request goes

Its hub asks every runner which of the prompt's blocks it has, and starts at the latest position that some holder of every
span can take. The prompt is computed on those holders. Its mirrors are sent only the blocks that they lack, and the stream
moves to its usual route once it decodes. If the holders that have the blocks are full of running streams, the rows are
computed elsewhere.

Prompts that begin alike line up at an **usher**, a runner chosen by their first block's name. The first computes what
they share, and the others wait for it and get keep-alives. Nobody waits for a prompt that is flex or has no reader, unless
it is so too, or for one that has not begun and is over twice as long, less urgent within its key, or another key's and awaited for 5 s. If the first stops, the next takes over within
0.2 s, or 0.8 s if its coordinator or the usher died.
A request does without an usher that is slow to answer. It waits up to 2 s for one that its hub has never heard from, since their link may not be up yet.

### Across groups

Rows never leave their group. Instead a request is [computed by the group](../docs/internals/architecture.md#several-groups) that has them, whichever group saves it, so
an `Idempotency-Key` makes no difference. For a prompt of over 256 tokens, and when a stream needs a new host, its keeper asks
the groups with the model how many of its blocks they have or are about to compute. That takes two round trips. A silent group is
awaited for 20 to 300 ms, by the prompt's length, and then not until it has answered again.

The group with the most blocks wins, after these adjustments:

| A group that | Counts as having |
|---|---|
| Is not the usual host | 1 block fewer, and another for each 5 ms of round trip |
| Has a queue | 16 fewer |
| Is busier than the usual host | 1 fewer for each stream beyond 1.25 times as many, plus 8. So a prefix that everybody uses ends up in every group |
| Is the stream's **meeting place** | A quarter of the blocks that no group has, too |

The meeting place is a nearby group with room, chosen by hashing the first of the stream's 16th, 32nd, 64th... blocks that no group has.
Requests that bring one new document at the same time therefore meet at one usher. With over eight groups only the meeting
places are asked, so a conversation is found once it is past 2,048 tokens.

### Room

A stream leases room for its prompt and the first 2,048 positions of its answer (a sixteenth of a context under 32,768),
and then for as many again whenever those run out. Blocks that several streams lease count once. A request is saved only
once it has its first lease at two holders of every span, or at the only one that answers. One whose prompt and `max_tokens`
exceed the whole cache memory of a span's holders gets 400.

| Room goes to, in order | Notes |
|---|---|
| Running streams, oldest first, and flex last | When room runs out the youngest pause, with keep-alives. They go on from their blocks in memory or on disk, or are computed again. Age counts from when a coordinator last began to drive the stream |
| First mirrors | The primary sends them new rows at most 20 ms late. The choices of a streamed request that has the cluster to itself may take their room |
| New requests | They queue unsaved, and then get 429. A flex request gets room only while under half is leased, and any other may take that of flex streams |
| Second mirrors | Where a span has three holders, and while under three quarters is leased |
| Kept blocks | Up to `prefix_memory_mib`. The least recently used go first, and of a stream its last. Window layers between landmarks, and what second mirrors leave, get an eighth of the room |

A primary also writes blocks to `data_dir/checkpoints`, up to `checkpoint_disk_mib`: the full layers, and the window layers
of landmarks and of a running stream's last two **checkpoints**, which are 128 to 512 positions apart. So a prefix outlasts
the memory, and a restart. Nothing is synced, and writes are skipped while the disk is slow. In the `per-layer` layout the
caches are on the coordinators, whose hub lanes share that room, each in its own `data_dir/checkpoints-LANE`.

### How long blocks stay

A block stays while there is room and a stream that contains it is kept, which is `retention_s` unless it is erased.

A stream that leaves a runner leaves a **claim** on its blocks. The runner asks the coordinators about each claim every 4 to
60 s. It drops one that they have denied twice in a row, or that none has vouched for in three minutes, and overwrites the blocks
that have no other. Only a coordinator of the stream's own group that has a majority, is caught up and can write answers; a host passes on
the questions about its guests. After a restart a block has only the claim on its label, which is the one
that expires last, and new requests are offered no block on the disk until a coordinator has vouched for it.

A runner keeps at most 131,072 blocks of a span on disk, about as many in memory, and the eight longest-lived claims that end at
one block.
