# On a busy host, a node's links can break a few seconds after its start

Rank 3, open.

**Found by** the independent check, which a model ran: `--trials upgrade-back --seed 423085 --seconds 45`, from 0.13.1 to 594ebaed. The host had four runnable threads for each core.

**How it shows.** About 4 s after a coordinator's start, its links to a peer and to all four workers broke, with no fault. Each was back within 0.3 s.
`moehub drain` came in that gap, and failed with "w0 is down". No client got an error. In another trial a worker lost one link 2.4 s after its start. [0.12.0's last check](../checking-promises.md#the-last-check) also saw a drain refused for a broken link.

**Cause.** Not traced. A guess from reading `Peers::adopt`: two nodes that dial each other keep both links only if the second arrives within 2 s, but a handshake may take 5 s.
A later one replaces the first link, which both sides take for a break. That code is as in 0.13.1.

**Test.** None, since it has not been reproduced.
