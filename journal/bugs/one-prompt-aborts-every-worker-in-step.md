# A plain prompt aborted every worker in step

Rank 2, fixed.

**Found by** two testers, both models, on real processes of 0.14.0.

**How it showed.** Four workers in one stage, 64 experts and round trips of 10 ms. A prompt of 350 tokens stopped its runner at `count <= cache->slack()`. The hub passed it on, until every worker was dead.

**Cause.** With many experts a piece has 256 rows, and a tail of up to 128 goes with it. A cache's rings take 320 rows at once. On slow links the round's plan asked for the whole piece, and nothing between the plan and the batch knew of the rings.
The simulator's model has pieces of 128, for which both limits are 192.

[An earlier fix](aides-refuse-a-piece-with-its-tail.md) had given aides the piece's limit. That was the wrong one of the two: it left the lead's crash, and let a plan stop an aide too.

**Fix.** `ring_slack` alone limits the rows of one stream in a pass or a slice. Every step leaves the queue through `StepQueue::take`, which cuts a piece to it, and an aide refuses a longer plan.
Hubs still send pieces of up to 384 rows, as those of 0.14.0 do. On slow links, a tail of over 64 rows now takes one more round.

**Tests.** `Crews.APromptOfAnyLengthIsAnsweredOverLinksOfAnyDelay` and `Crews.AnAideRefusesASliceThatItsRingsCannotTake`. Both abort without the fix.
