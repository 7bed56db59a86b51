# A short prompt never began at a worker that read its experts alone

Rank 2, fixed.

**Found by** a tester, a model. Three workers in step each held every expert, and nine answers ran. Prompts of 20 tokens got 200, and no token within 35 s.

**Cause.** A late stream may begin a second pass up to 11 layers behind the first, since the servers' ticks will join the two. A runner that reads alone has no ticks.
Each pass then began again while the other ran, and a piece begins only when no pass is past its first layer.

| Option | Verdict |
|---|---|
| Begin no second pass while a piece waits | In a busy team a piece nearly always waits, so every late stream would lose a round |
| Begin none when reading alone | It mends only this way of never being idle |
| **Begin none once eight passes in a row have gone ahead of a piece** | Chosen. The passes then end, and begin again as one, with the piece |

**Cost.** One stream's gap is longer by its lag, once. Passes that catch up as intended never reach the count.

**Test.** `InStep.APromptBeginsWithinAFewRoundsWhateverPassesOverlap` tries each lag. It fails for over ten of them without the fix.
