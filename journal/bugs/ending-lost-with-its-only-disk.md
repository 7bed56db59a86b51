# An ending that only a lost disk knew leaves usage a few tokens high

Rank 1, fixed.

**Found by** the simulator: seed 1557948931 with long faults, at df5e3a02, one of 30,000.

**Showed** A stream ended by its deadline at 15 tokens, and was charged 16.

**Cause.** c0 was down. c1 and c2 accepted the ending, while c1's copy had one more token that was never saved. c2 learned the result and told two readers.
Its disk was rolled back 35 us later, before c1 had heard. The owner's streams were erased before another ballot found the ending again. So the stream went with no known ending, and
[cost its longest copy](../longest-copy.md). The first guess, that the coordinator which knew was only away, was wrong: its row would have counted when it returned.

Seed 948273424, with large experts at c36e90c8, looked like that other case: the only coordinator that knew a cancel's ending crashed 29 ms after telling it, and stayed down.

| Option | Price |
|---|---|
| Charge c1's accepted value | It need not have been chosen. With five members a later ballot can have lifted the seal where no row shows it, and delivered tokens go uncharged |
| Finish the vote before each erasure | An erasure would wait for members that may end the stream, which can be absent for long |
| Tell an ending only once a majority has learned it | A third round trip and commit for each cancel, and a mark on every ended record, since readers also find endings on disk |
| **Save the ending's charge on a majority before ending the record** | The same third commit, but no mark and no new message |

The first verdict was that this is a limit, since the same tokens are charged whenever the erasure comes a moment sooner. The guarantee and the simulator's rule were both weakened for it.
That was wrong: in this case a client was told one length and charged another, and in the other it was told none.

**Fix.** Every voted ending begins at one place, where a member finds that a majority has accepted it. All other members copy it from there. `EndingCharger` stands at that place, and uses the ledger's
save, which 0.13.1 answers too. A complete answer and a group of one skip it, since no longer copy can exist. An ending that 0.13.1 learns during an upgrade still lacks this step.

**Tests.** `UsageOfAToldEnding` tells a cancel's ending, and then lets the stream expire while the driver with 20 more tokens is down. Without the fix it charges 30 for 10 when the teller's disk is lost.
The simulator again demands the exact length of every stream whose ending a reader was told.
