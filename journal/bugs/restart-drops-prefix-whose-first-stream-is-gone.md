# A worker's restart dropped a shared prefix once its first stream had gone

Rank 3, fixed.

A model that tested the stores found it. Two kept streams contained the blocks, and the files had them, but a fourth request got no cached
tokens.

**Cause.** After a restart a block has only the claim that its label names, which was that of the stream for which it was first written.

**Fix.** A label is written again for the latest claim on its block, once a coordinator has vouched for that. If that stream goes, the label
passes to the one before.

**What remains.** A label still names one stream. If that is erased around or after a restart, the older ones do not keep the block.

**Cost.** One write of 76 bytes for each span of a finished stream.

**Test.** `CacheMemory.APrefixOutlastsARestartWhicheverOfItsStreamsAreErased`.
