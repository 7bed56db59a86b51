# Many groups, one service

## The problem

Groups could be started side by side, but each was its own service: a coordinator answered 404 for another group's
stream, and clients that called one address filled one group. The cure must not make any node talk to all the others.

## Passing a reader on

| Option | Why not, or why |
|---|---|
| An HTTP redirect | Not built. Clients behind one proxy cannot reach the other groups, and clients commonly drop `Authorization` on a redirect to another host |
| An HTTP proxy between coordinators | Not built. Two nodes would word and write every token, over a connection for each stream |
| The API lane speaks the reader protocol to the other control lane | Chosen. That protocol already crossed lanes, a token is a few bytes, and one link carries all of a lane's readers |

Every attach reads from index 0, so a failover is a new attach that drops what the client has. A frozen coordinator may
wake and save a request that its peer has saved since, so every relayed submission is marked as one that may exist.

A wrong guess: I left stalls to the remote coordinator. Each one starts its own timer, and the independent check saw
5.7 and 6.0 s of silence with `stall_timeout_s = 3`. The relay now times a stall across its changes of coordinator.

## Spreading the news

Each coordinator swaps its whole table with a few random others every 250 ms. Entries carry an age, not a time, so
clocks do not matter. On the simulated network, with 3 coordinators in a group and `kPartners` changed:

| Partners | Age of news at 60 groups: mean, worst | At 200 groups | Sent by a coordinator at 60 groups |
|---|---|---|---|
| 1 | 504 ms, 1,284 ms | 684 ms, 1,555 ms | 48 kB/s |
| 2 (chosen) | 293 ms, 734 ms | 387 ms, 869 ms | 81 kB/s |
| 3 | 223 ms, 633 ms | 291 ms, 712 ms | 113 kB/s |

With one partner, a group of one coordinator hears nothing for 2 s when that partner dies. A third buys little.
Partners last 10 to 30 s because a new one costs a TLS handshake. Traffic is in proportion to the table; sending only
changed rows would save nothing under load, when every row changes.

## Choosing a group

All lanes act on the same old news. I gave 180 lanes 10 new streams each, with 60 groups, half at 450 streams and half
at about 310, and no news in between:

| Rule | Most new streams in one group | Busiest group afterwards |
|---|---|---|
| The emptiest, counting the lane's own placements (a throwaway loop) | 540 | 840 |
| Home if near the mean, else at random by the room below the mean (first choice) | 75 | 450 |

The admission limit is a poor meaning of "room": a group is slow long before 2,048 streams on each coordinator. The
allowance at home keeps even traffic from being relayed at all. Its price showed in a test: 60 streams opened at once
all stayed out of a newly added group with a quarter of the speed, since each of two lanes had seen only 30.

### Few links

A fresh draw for each stream links a busy lane to every group that has room, which breaks the rule that a node's
connections do not grow with the cluster. Each lane now has a fixed random distance to each group, and takes the most
room for the distance. In `ManyLanesLevelTheGroupsOverFewLinks` (60 groups with a mean of 600 streams, every second one
called three times as often):

| Rule | Other groups that a busy lane uses | Emptiest and busiest group |
|---|---|---|
| A fresh draw by room (78e873d) | 28.5 | 549, 633 |
| Room over an exponential distance | 1.6 | 505, 633 |
| Room over its square root (chosen) | 2.1 | 538, 633 |
| Room over its fourth root | 4.6 | 558, 633 |

I expected the plain exponential to do, since over many lanes it gives the same chances as the fresh draw. But with 90
lanes some group is nobody's favourite, and that one stayed 16% short.

### Unequal groups

Equal shares suit only equal groups. Two groups of 12 workers ran `fernhollow` on one machine, one on 12 cores and the
other on 8, with 700 users calling each, for answers of 200 tokens. One run of 7 s each:

| Shares by | Streams in each | A stream's tokens/s: 5th, 25th, 95th percentile | Total |
|---|---|---|---|
| `speed` (78e873d) | 683, 699 | 34, 38, 71 | 70,900 |
| Measured rate (chosen) | 791, 572 | 41, 46, 57 | 68,600 |

The total gains nothing, because both groups were busy either way. What grows is the number of streams that can all be
kept above a given pace. A group with few streams is still weighed by `speed`: its rate shows only the demand.

## Idempotency keys

Hashing over all groups would move keys whenever one is added, and a retry would then start a second stream that a
cancel of the first does not stop. Asking the old holder first narrows that window but cannot close it while
coordinators read the new file at different times; closing it takes agreement across groups, which nothing else needs.
So keys stay on `key_groups` groups until an operator raises it. The cost is that an added group gets no keyed requests.

## Memory

I expected the cluster file to dominate at 1,000 nodes and planned to drop other groups' workers after reading it. A
worker measured 4.8 MiB against 4.6, so the file is kept whole.

## A spare that stayed idle

A rehearsal of the loss of 2% of the machines showed a spare with 7 of its span's 230 caches. Streams move by swapping
with their standby, and a dead worker's streams get new standbys on the survivors at once, 6 s before the spare comes. So
the spare got only new streams, and the customer's last 80 s. For its first 20 s a worker now takes over standbys, one
every 20 ms from each hub (78e873d). I limited that to newcomers because a slow worker also has few caches, and should
keep few. The price is that a stream has no mirror for that span while the new one catches up.

One group ran 240 long streams with a core for each worker and `MOEHUB_ISA=portable`, so that the workers set the pace.
One of a span's three workers was killed at 3 s.

| | The spare's caches at 15 s, of 480 | Tokens/s from 4 to 8 s | From 11 to 16 s |
|---|---|---|---|
| No kill, 1 run | | 14,900 | 11,900 |
| Before, 2 runs | 0 (read in one run) | 12,100 and 9,000 | 11,900 and 10,600 |
| After, 3 runs | 114 and 116 (read in two) | 11,200 to 11,500 | 12,200 to 13,600 |

The spare now works, but the gain in throughput is within the noise of that shared machine. With the vector kernels and
700 streams, two runs of each showed none (71,000 and 61,000 before; 69,000 and 61,000 after): the two survivors ran
larger batches, and the loss hardly showed at all.
