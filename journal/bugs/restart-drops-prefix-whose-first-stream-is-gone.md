# A worker's restart dropped a shared prefix once its first stream had gone

Rank 3, partly fixed.

A model that tested the stores found it. Two kept streams contained the blocks, and the files had them, but a fourth request got no cached
tokens.

**Cause.** After a restart a block has only the claim that its label names, which was that of the stream for which it was first written.

**Fix.** A label is written again for the claim on its block that expires last, as the coordinators tell. If that stream goes, the label passes to the next.
At first it named the latest claim, so a stream with `"store": false` took it from one that was kept for an hour.

**What remains.** A label still names one stream. If that is erased around or after a restart, the older ones do not keep the block, and it is computed again.
More names need a new layout of the labels, which would drop every cached prefix at the upgrade.

**Cost.** One write of 76 bytes for each span of a finished stream.

**Test.** `CacheMemory.APrefixOutlastsARestartWhicheverOfItsStreamsAreErased` and `LaterStreamsThatAreNotStoredDoNotCostAStoredOneItsPrefix`. Expected to fail:
`APrefixShouldOutlastTheErasureOfItsFirstAndLastStreamsAfterARestart`.
