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
| Home if near the mean, else at random by the room below the mean (chosen) | 75 | 450 |

The admission limit is a poor meaning of "room": a group is slow long before 2,048 streams on each coordinator. The
allowance at home keeps even traffic from being relayed at all. Its price showed in a test: 60 streams opened at once
all stayed out of a newly added group with a quarter of the speed, since each of two lanes had seen only 30.

## Idempotency keys

Hashing over all groups would move keys whenever one is added, and a retry would then start a second stream that a
cancel of the first does not stop. Asking the old holder first narrows that window but cannot close it while
coordinators read the new file at different times; closing it takes agreement across groups, which nothing else needs.
So keys stay on `key_groups` groups until an operator raises it. The cost is that an added group gets no keyed requests.

## Memory

I expected the cluster file to dominate at 1,000 nodes and planned to drop other groups' workers after reading it. A
worker measured 4.8 MiB against 4.6, so the file is kept whole.
