# A list that might be charged was told only `unavailable`

Rank 3, fixed.

**Found by** a tester of usage, a model, by reading.

**Cause.** A list's error had `outcome_unknown` reworded while it had no ids. That is right before its charge is asked for, but not once a majority may have saved it.

**Fix.** From then on the code is `outcome_unknown`, also if its node stops. It still has no ids, since its choices could then be read uncharged. It costs nothing.

**Test.** `ApiCharges.AListsClientGetsNothingUntilEveryChoiceIsCharged`.
