# Old charges rose by up to 64 tokens at an upgrade

Rank 1, fixed.

**Found by** a model, by reading. A stream that 0.13.1 had charged 10 tokens for cost 70 in 0.14.0.

**Cause.** 0.14.0 [ignored the notes](../longest-copy.md#the-upgrade) in that release's rows, and charged the longest copy.

**Fix.** Those notes cap the charge again, in a store or a backup of that age. What 0.14.0 has shown or folded stays, since no count may fall.
An old charge still rises if it was over 64 tokens below its longest copy, since it then lacked delivered tokens.

**Test.** `Usages.AnEarlierReleasesRowCostsWhatItDid`.
