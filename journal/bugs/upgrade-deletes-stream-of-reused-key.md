# After an upgrade, a coordinator that had been away deleted a live stream everywhere

Rank 1, fixed.

A check by a model found it in the first version of store format 3, which was never released.

0.7.0 let a key begin a second stream as soon as its first had expired. A member that still had the first one's ending
turned it into an erasure, which covered the second too. The risk had been seen, and wrongly put aside as too rare.

An erasure that an old stream's expiry leaves now covers only copies that were created before that expiry. The old index
had no creation times, so the upgrade reads every record once to add them.

Test: `Formats/Upgrade.AMemberThatKnowsOnlyAKeysFirstStreamLeavesTheSecond`.
