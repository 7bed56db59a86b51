# A saved token outside the vocabulary stopped the coordinator that resumed it

Rank 3, fixed.

The simulator's broken machine made such a token, once in 6,000 seeds.

**Cause.** A stream's request was checked before it was driven, but not its saved answer, and a hub asserts that it can embed each token.

**Fix.** The answer is checked too, and a stream that fails ends as `diverged`.

**Test.** `StreamService.EndsAStreamWhoseSavedAnswerIsNotTheModels`.
