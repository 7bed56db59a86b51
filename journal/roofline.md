# What a token cannot avoid

## The problem

One build's rate moves by 60% within an hour on a shared host, and single runs had been deciding designs. Nor did we know how far the cluster was from its limits.

## Comparing

`bench/compare.py` alternates fresh clusters in short slices, gives both slices of a pair the same requests, and reports each ratio with its interval. A fresh cluster for each slice matters: five starts of one build in
two minutes made from 81,000 to 122,000 tokens/s. Counts of packets and system calls are far steadier than times, with intervals of 5 to 15%.

On a steadier machine, eight pairs of one build against itself gave 1.024 (0.990 to 1.059). With one side stopped for 5% of the time they gave 0.954 (0.906 to 1.004): the right size, but an interval that just
includes 1. So seeing 5% takes more than eight pairs even there; the default is twelve.

## The limits

These are for one `fernhollow` token at position 2,000 in five spans, with its half a prompt row, on AMD EPYC cores of 3.6 GHz with AVX-512. The floors are arithmetic. Today's figures are medians of five runs at 400 streams,
and the split of a worker's time is from profiles.

| Workers | Floor | Today | 0.6.0 |
|---|---|---|---|
| Multiply-adds: 4.6 million a row | 18 us, or 65,000 cycles | | |
| Bytes read: 1.8 MB for a decoding row in a pass of 8, of which 0.57 is cache; 0.16 for the prompt's share of weights | 55 to 100 us from memory; 35 to 50 with the weights in the last cache | About 120 us of arithmetic | |
| Bytes sent: 2.6 KB for one mirror, 5.2 for two, and under 1 KB of hidden states | About 3 us of encryption | 7 KB; about 20 us for the mirrors, with copies | |
| Packets: five hops for a batch of 8 | 0.63 | 1.13 | 3.95 |
| System calls: a write, a wait and a read at each hop | 1.9 | 3.06 | 6.11 |
| Processor time | About 60 us | 188 us | 184 us |

| Coordinators | Floor | Today | 0.6.0 |
|---|---|---|---|
| The head and sampling | 2.5 us | | |
| Packets: one to the client, and one for a batch | 1.13 | 1.25 | 2.22 |
| System calls: one write to the client, and three for a batch | 1.4 | 3.39 | 5.33 |
| Processor time | About 15 us, mostly that write | 55 us | 69 us |

## What follows

- **400 streams are bound by the time of a round, and 3,000 by memory.** A round of 4.3 ms has 0.9 of injected delay, 0.9 more between nodes, 1.1 of queues and 1.3 of arithmetic. Smaller batches shorten it, but share fewer reads and
  cost more packets. That is why the packets saved did not become processor time saved.
- With the client's 13 us a token takes 256 us, so 32 cores that never idled would make 125,000 tokens/s. A rate of 1.3 times 0.6.0's on the same day, 132,000, needs a cheaper token as well as fuller cores.
- The kernels gained an eighth, and [further fetching ahead gained nothing](kernels.md). A pass of 48 rows reads 0.68 of the bytes a row that one of 8 does, so crowds are cheaper than 400 streams.
- On real machines the floor of one packet to the client is the limit. Three coordinators' networks filled at about 140,000 tokens/s, while a worker used 2.5 of its 8 cores.
