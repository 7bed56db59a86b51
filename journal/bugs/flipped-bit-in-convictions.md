# One flipped bit in `convictions` let a spoiled stream finish unchecked

Rank 1, fixed.

**Found by** a model that tested 0.14.0 on real processes, in 3 of 3 runs.

**Showed** A bit flipped in the time of a conviction, on one coordinator's disk. After a restart a spoiled stream was resumed there, and ended with `length`. A flip in the convict's id made up a second conviction, which spread to the peers.

**Cause.** The file was taken for sound if it decoded. By reading, a save that failed was also never repeated, yet counted towards the majority that lets the guilty node stop.

**Fix.** The file begins with a checksum, in the form of a field that 0.14.0 skips. A file of 0.14.0 is read as before, and written again with one.
A save runs beside the lane and is repeated until it succeeds. Until then the node says that its copy is unsaved, and the guilty node does not count it.

**Cost.** A guilty node exits one roll call later. It has stopped computing by then.

**Tests.** `ConvictionFilesTest` flips every bit and cuts at every byte. `ConvictionBookTest.AFailedSaveIsRepeatedAndCountsOnlyOnceItSucceeds`.
