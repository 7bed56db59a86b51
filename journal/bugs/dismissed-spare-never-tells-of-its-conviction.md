# A spare that was proved wrong after its dismissal told nobody

Rank 1, fixed.

**Found by** the simulator, in 1 of 5,000 seeds: `--bad-core --replay 1647367062` at 8c7f7741.

**Showed** A spare with a bad core served, was dismissed, and was then proved wrong in an audit. It never stopped, and its group began no new era, so its spoiled rows stayed in use.

**Cause.** A node told of its confession only in answer to a roll call, and nobody calls a free spare's roll.

**Fix.** After 2 s without a roll call it tells the coordinators of its last group unasked, until most have saved it.

**Test.** `ConvictionBookTest.ANodeWhoseRollIsNoLongerCalledStillTellsItsCoordinators`.
