# First tokens

*Superseded in 0.7.0: a prompt now has a piece for every span on its way, and an [executor](../docs/internals/architecture.md#a-tokens-path) has replaced the side thread.*

## The problem

A 1,000-token prompt is about 40 ms of arithmetic, yet under the Fernhollow load its first token took 100 to 200 ms while the side
threads, which run prompts, were 28% busy. A prompt had 128 positions on their way and a pass takes 128. So they went round
the five spans as one lump, eight times, and no two spans ever worked on one prompt.

Figures are medians of three alternating runs of 5 s on 32 virtual AMD EPYC cores with AVX-512.

## Options

| Positions on their way | Most in a pass | Total tokens/s | p99 gap, ms | First token p50 and p99, ms |
|---|---|---|---|---|
| 128 | 128 | 123,000 | 6.9 | 102, 170 |
| 192 (in the next round) | 128 | 128,600 | 6.9 | 72, 115 |
| 256 | 128 | 121,300 | 7.2 | 62, 98 |
| 256 | 64, and 32 on the lane | 117,900 | 7.6 | 70, 120 |
| 384 | 64, and 32 on the lane | 118,600 | 7.4 | 56, 156 |

Smaller passes were expected to fill the pipeline better, and did not. With 256, `medium` went from 434 to 253 ms at the median, at the
same rate and gap. `per-layer` has one span and gained nothing, nor did a burst, where prompts wait for each other.

## Paying for it

A resend must step back as far as the first span has run ahead, and a window layer's ring reaches back 192 rows.

1. **Larger rings** (416c1f3) kept that rule. But a lease grew by a tenth, or a third for short streams, and a cluster test failed:
   a cluster file that had fitted was refused. An upgrade could have done that to a running cluster. A review also found that a dozen tests no
   longer wrapped a ring, and that the simulator caught a planted bug in 1 seed of 12,000 instead of 11.
2. **The same rings, and a prompt that starts again** (fe833e1) was chosen. Runners already refuse a step whose rows are gone, and
   the hub then goes back as far as it must, so only time is at stake. Repeated rows do not count as progress, and a slow prompt
   could have been reported as stalled. So a prompt gets two passes only in its first second and its first 2,048 positions. That
   also favours short prompts over long ones.

The second starts anew when another coordinator takes over, so a further failure then can cost more than a second's work.

## Where the p99 gap comes from

The gap was traced in the same work. With a median of 3.4 ms, saved tokens reached the API lane with a p99 gap of 9.3 ms. The pacer
would make that 5.0 with perfect timers and made it 5.7, and the load generator saw 7.9. So on one machine much of the tail arises after the
pacer: each kind of thread, the generator's included, waited over 1 ms for a core about 100 times a second while five cores were idle.

| Tried | Result |
|---|---|
| A reserve of up to five tokens, replayed on the trace | The same p99; a better p99.9 for 8 ms more delay |
| Scheduler slices of 100 us for lanes (`sched_setattr`) | p99 6.9 against 7.3 in seven pairs, then 8.2 against 8.0 in seven more, and 28 against 24 with 1,600 streams |
| Slices of 20 ms for side threads | 7.8 against 7.6 |
| Short slices for the generator, or keeping it off the lanes' cores | 7.1 and 7.3 against 7.4 |
| One hub lane | 6.9 against 7.3 at the same rate. A new default would stop a rolling upgrade of a file that leaves it open |

None was kept.
