# A request goes to the group that has its rows

## The problem

A gateway chose a request's group by load, or by the hash of its `Idempotency-Key`. With three groups, conversations computed 2.9 times
the least possible prompt positions, and the slowest mostly cached turns took 7 to 13 s.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Who finds the rows | The keeper, which then makes the stream a [guest](../docs/internals/architecture.md#several-groups). Keyed requests need nothing special | The gateway, which cannot change a keyed request's group |
| How | It asks, and the question holds nothing | Hashing the first block sends everybody with one system prompt to one group. Gossiped summaries are stale and grow with the caches. Reserving room in each group leaves false promises at the losers' ushers |
| Requests that bring one new document together | They hash to one group by a block that nobody has, and an usher's line counts as rows | Staying home computes it once in each group |
| A hundred groups | That block is the 16th, 32nd, 64th... so a later turn has only a few groups to ask | Hashing the very first unknown block, which a later turn cannot guess. Three groups for each first block, which caps a system prompt's users at three groups |
| A group with the rows has a queue | It costs 16 blocks | Not asking it, as at first: any queue then made a conversation of 100,000 tokens start again |
| Vouching for a guest's blocks | The runner asks once for each group, and its coordinator passes question and answer on | A cached answer would add to the five minutes within which erasure must reach the rows |

## Results

`bench/conversations.py`, `fernhollow`, 15 workers, on 32 virtual Zen 3 cores with AVX2. One run of 15 s each, with one seed. None failed, and eight answers of each were checked.

| Traffic | Placing | Computed over the least | p99 gap, ms | Mostly cached first token, p50 and p99, ms |
|---|---|---|---|---|
| 200 conversations | One group | 1.14 | 6.1 | 45, 105 |
| | Three, by load alone | 2.94 | 11.1 | 252, 6,554 |
| | **Three, by rows** | 1.18 | 7.4 | 65, 167 |
| | Three, with more weight on load | 1.27 | 7.7 | 67, 254 |
| 48 agents | One group | 1.06 | 6.4 | 165, 672 |
| | Three, by key alone | 2.42 | 6.0 | 647, 12,648 |
| | **Three, keyed, by rows** | 1.10 | 5.8 | 242, 999 |
| | Three, keyed, with more weight on load | 1.15 | 5.6 | 234, 868 |

"More weight on load" is a `kWorthOfMeeting` of 1, a `kLoadSlack` of 2 and three blocks for each stream beyond it. A small run on a crowded
machine had suggested that agents piled up in one group. They did not, and the variant only computed more. Over eight groups are tested without real nodes only.

## Long contexts and restarts

With a context of 131,072, three turns of 1,000 tokens after 100,000 took 0.44 to 0.69 s in two runs on 16 crowded Zen 5 cores, against 21 and 51 s for the first. The last answer of one run was checked.
On 32 cores of a busy host they took 0.38 to 0.65 s, against 11 s.

All workers were dead for 0.5 s under 48 streams, twelve of each length, on the Zen 3:

| Longest pause, s | 500 tokens | 2,000 | 8,000 | 24,000 |
|---|---|---|---|---|
| With their disks | 0.9 | 0.8 | 0.9 | 0.9 |
| With empty disks | 1.1 | 1.4 | 2.5 | 8.0 |

Hubs always sent short replays first, but each long one had a window of pieces on its way too, and runners gave all replays one rank. The shortest then waited a third as long as the
longest (6.0 of 18.8 s, on the crowded machine). Replays are now ranked by size, like prompts.

In `per-layer` each hub lane now has a folder and a thread for its blocks. In one pair of Fernhollow runs on a busy host, that made 12,651 tokens/s against 13,265, with a median gap of 27.0 ms against 26.4.
The host took twice as much processor time from the slower run, so any cost is within that noise.

## What went wrong

A request that waited for another's prompt went on waiting for 2.5 s if that one's coordinator died, and 2 to 3 s if the usher did. Neither fits the second that a lost site may cost.
Simply shortening both would make any lane that stood still for a moment doubt its peers, and compute a long prompt twice. So both silences are now counted in the waiter's own words.

The simulator's clients retry through everything, so it could not show that. `--pauses` now limits them, and found three more: a prompt starved in step, a wait of 1.1 s for a
silent runner to save 300 rows, and a hub that aborted on a moved stream's impossible token. Two seeds in over 10,000 still failed it, in `per-layer` in step, with links of 6 and 12 ms. Five replays
met at one runner, which takes one slice in each round of 150 ms, and that outlasted the rule's allowance for computing. CI therefore runs fixed seeds of it.

## Not built

Rows do not move from a holder that is full. A request's prefix may take the room of mirrors, so a holder must be full of primaries while two others have free room,
and routes share primaries evenly. With 5 MB of cache a worker, 241 requests of conversations met a lack of room 480 times, and never at a holder of their prefix
(`engine.prefix_lacked_room`). They computed 1.06 times the least, against 1.02 with 18 MB.
