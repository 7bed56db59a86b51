# The budget on many machines

## The question

Does [the budget](one-budget.md) hold the p99 gap at 40 ms in every group, past capacity, on uneven hosts, while 2% of them are lost? 0.7.0 had 97 ms on 1,000 machines.

One machine cannot answer that. Its workers share a pool of cores, so a busy one borrows from an idle one, no host is lastingly slower than another, and a frozen process leaves its cores to the rest.
Four groups of 15 hosts, with a load generator each, are the least that has both struck and spared groups.

## The answer

Nearly, and with no slack. This is one run of `bench/many_machines.py` on 005f3675: AMD EPYC with AVX-512, 2 ms apart, each group with 11 hosts of two cores and 4 of one, and 3,000 users. The slow hosts were not declared.
Two hosts of 60 froze for good, 15 s into the 40 that were measured.

| Group | Lost | Tokens/s | Median gap, ms | p99 gap, ms | Longest pause, ms |
|---|---|---|---|---|---|
| 0 | A coordinator and a worker | 17,545 | 13.6 | 40.4 | 727 |
| 1 | A worker | 18,005 | 13.2 | 38.4 | 156 |
| 2 | | 17,500 | 13.6 | 39.4 | 147 |
| 3 | | 19,376 | 13.8 | 42.2 | 135 |

No group collapsed, every stream kept 25 tokens/s, and none failed. The eight answers that were checked were right. The 727 ms are probably those of a client that had called the frozen coordinator, and had to resume.

The guess was that the losses would decide it. They hardly show: the worst group lost nothing. The budget steers the usual step, and here the p99 is three times the median, which is a wider tail than on one machine.
Steering by the measured tail is the next thing to try.
