# What grows with the number of groups

On eight starved cores, 0.13.1's idle traffic tripled from 4 to 60 groups, a `DELETE` took 15 times as long with 20, and 300 nodes needed over a minute to start. The question was whether any of that grows faster than the cluster.

    bench/many_groups.py build/moehub 4 20 60

Each cell has two runs on 16 virtual cores of an AMD EPYC (Zen 5), with one disk and with builds on the other cores. The first ran under a profiler.

| Groups; nodes | 4; 20 | 20; 100 | 60; 300 |
|---|---|---|---|
| The start, s | 0.5; 0.6 | 1.8; 1.6 | 7.3; 9.3 |
| Its processor time a node, s | 0.16; 0.14 | 0.21; 0.19 | 0.34; 0.43 |
| An idle group, % of a core | 9; 12 | 16; 17 | 17; 18 |
| What it sends, kB/s | 103; 101 | 261; 284 | 689; 703 |
| A plain request, median ms | 6; 9 | 11; 27 | 18; 15 |
| A keyed one | 9; 12 | 28; 30 | 37; 40 |
| `DELETE` | 12; 13 | 24; 30 | 241; 338 |
| Its processor time in all, ms | 30; 29 | 167; 192 | 806; 1,085 |

- **The start** is bound by the cores: 300 nodes times 0.4 s over 16 is 7.5 s. The minute came from the starved host. On machines of their own, each node would need under half a second.
- **Idle processor time** levels off. The step from 4 to 20 groups fits the survey of distances, which above 24 coordinators closes its links again and so makes two handshakes a second. Handshakes were a quarter of the profile, starts included.
- **Idle traffic** is the table of groups, about 10 kB/s in each group for every other. At 60 groups a coordinator sends 2 Mbit/s. The cluster's sum grows with the square, but no link carries that sum.
- **`DELETE`** costs 8 to 18 ms of processor time for each group, in parallel. Its delay at 60 groups is 180 coordinators committing to one disk on 16 cores. The processor times of requests are rough, since lanes poll for 2 ms after any work, and a plain request's also rose sevenfold.

## What was not changed

Each group takes part in every `DELETE`, so more groups do not raise the rate of those. The marks that let a `DELETE` [do without a silent group](bugs/delete-needs-every-group.md) could let it ask only the stream's own group first, in about 25 lines.
But then one group's marks would be all that stands between an erased stream and its copies. Today they matter only while another group is down. We kept that slack. `follow_ups=keep` already asks one group.

Gossip could leave out the census and the keys while they do not change. That would save a constant share of 2 Mbit/s, and the census's freshness is part of what makes a 404 safe.
