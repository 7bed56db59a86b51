# `moehub restore --logs` deleted a stream whose id had once got a 404

Rank 1, fixed.

A check by a model found it. No release had it.

Two changes met. One logged every saved erasure, so that a restore could repeat it. The other saved a read's 404 as a
kind of erasure. The restore took that line for a `DELETE`, which also covers a later attempt with the same key.

Such denials are no longer logged.

Test: `ErasureLog.HasOnlyWhatAUserAskedToErase`.
