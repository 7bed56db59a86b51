# Twin attempts with one key counted twice after a late backup

Rank 1, partly fixed.

**Found by** the project's own review, by a model.

**Showed** Two attempts reached members that knew different eras. One member's charge came back from a backup after the receipt
had gone, and counted again.

**Cause** Each copy kept its own member's era, and each era's total refuses only its own rows.

**Fix** The era goes with the highest acceptance in the vote between attempts, as the request does, and ballots carry it. Rows
that 0.12.0 or earlier has written in two eras stay ambiguous, since such a row looks just like a stream that only the backup
knows.

**Cost** A few bytes in a ballot, and one more write of a record whose era changes.

**Test** `Twins.CountOnceThoughOneMembersRowsComeAfterTheReceiptHasGone`. Its first form passed without the fix too. For old rows,
`Usages.ARowInAnotherEraAddsNothingThoughItComesAfterItsStreamsReceiptHasGone` is expected to fail.
