# An edit by hand at one coordinator raised a confirmed limit at the others

Rank 2, fixed.

**Found by** an independent tester, a model.

**Showed** A limit of 2 was edited to 50 in one copy, and put back. The coordinators with older copies went on with 50.

**Cause** `facts_of` paired a command's stamp with whatever value the table had now, and of two facts with one stamp the greater
value wins.

**Fix** `[history]` keeps a checksum of each stamp and its value, and only a pair that matches becomes a fact. A role that is
removed by hand still spreads. Keeping the value itself there, as the tester proposed, would have left the stamp open to damage.

**Cost** A limit that 0.12.0 or earlier set with `--offline`, and that no coordinator has seen yet, counts only where the file is.

**Test** `KeyFacts.ALimitThatIsEditedByHandCountsOnlyWhereTheFileIs`.
