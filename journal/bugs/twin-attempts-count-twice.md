# Twin attempts with one key counted twice after a late backup

Rank 1, a limit.

**Found by** the project's own review, by a model.

**Showed** Two attempts reached members that knew different eras. One member's charge came back from a backup after the receipt
had gone, and counted again.

**Cause** Each copy kept its own member's era, and each era's total refuses only its own rows.

**Fix** The era goes with the highest acceptance in the vote between attempts, as the request does, and ballots carry it.

**What is left** Rows that 0.12.0 or earlier has written in two eras, and no fix is possible for those. Let a backup hold a charge for stream X. In one history the live total has
folded X's twin, and in another a different stream of the same size and date. A total keeps only sums, so the group's disks and the backup are the same in both, but
the right count differs by one stream. Keeping every id from now on would not bring back those already folded. Dropping such rows would lose the usage of every keyed stream that only the backup knows.

**Cost** A few bytes in a ballot, and one more write of a record whose era changes.

**Test** `Twins.CountOnceThoughOneMembersRowsComeAfterTheReceiptHasGone`. Its first form passed without the fix too. For old rows,
`Usages.ARowInAnotherEraCountsIfItComesAfterItsStreamsReceiptHasGone` asserts that the row counts.
