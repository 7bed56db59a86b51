# A lapsed declare-lost came back, and delivered tokens were lost

Rank 1, fixed.

**Found in** a check by a model. c1 was stopped when c2 returned, so its disk still said that c2 was lost. After c0 lost its disk, the two went on without c2, and a cancel cut a stream of 200 delivered tokens to 5.

**Cause.** Any member's copy of a declaration was honoured, although the only witness of its lapse could be a disk that was gone.

**Fix.** A declaration makes a member current only if it has merged from a majority of intact disks. Those hold every saved token, so a stale declaration costs nothing. Anything less needs
[`--accept-loss`](known-9-declare-lost-gives-up-tokens.md). Not saving declarations would not have done: a member that is cut off keeps a stale one in memory.

**Cost.** If a disk is replaced or damaged while a peer is declared lost, the operator must declare it again.

**Tests.** `Declarations.OneThatLapsedUnknownToAPeerGivesNothingUp` and `NorDoesOneThatACutOffPeerKeepsInMemory`. The simulator now declares coordinators lost wrongly and repeatedly, and lets declarations lapse unseen.
