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
