# One cut link kept a spare, or a restarted worker, from getting parts

Rank 2, fixed.

**Found in** a check by a model. With c0 cut from the spare and both holders of a part dead, every coordinator gave 503 beside the idle spare. And when each coordinator missed one worker, the one that c0 missed never loaded.

**Cause.** Only the proposer claims spares and assigns parts. It gave up its turn only to a peer that reached more workers, spares not counted.

**Fix.** Once the proposer has asked every spare in vain, its peers ask too. Claimed spares count as workers reached, and a tie goes to a peer that reaches a worker which waits for its first assignment.

**Cost.** While no spare is free, each is asked by every coordinator instead of one.

**Tests.** `Recovery.ASpareThatTheProposerCannotReachStandsInAndIsGivenBack` and `Recovery.AWorkerThatTheProposerCannotReachGetsPartsThoughEachCoordinatorMissesOne`.
