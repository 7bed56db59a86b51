# A flex list that waited in line stayed with the old model

Rank 3, fixed.

**Found by** a tester of the fixes, a model.

**Cause.** A list was parsed again only when it would have been refused, and a flex list waits instead.

**Fix.** A list of which no choice has begun follows its model's name as a single request does.

**Test.** `AndAFlexListThatHasNotBegun`.
