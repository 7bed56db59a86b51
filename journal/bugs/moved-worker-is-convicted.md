# A sound worker that moves to another model's group is convicted

Rank 2, fixed. It was never released.

**Found by** a model that read the code, and then on real processes at the first try.

**Showed** Two groups served models of one shape. `w0` was moved from the first to the second, and the first then got requests. `w0` exited with "this machine has miscomputed layer 7", and its new group gave up its kept blocks.

**Cause.** A worker asks for the roster when it takes a sample, and uses the one that it has until the answer comes. After an idle time that can be of any age. So `w2` sent a sample to its former peer.
Links compare models and layouts only within a group, and a sample named neither. `w0` repeated it with other weights, and two machines agreed against it. Another layout would do the same, since it changes what a result covers.

**Fix.** A sample carries a digest of the protocol version, the model's fingerprint and the layout. A holder with another one gives no result. A fresher roster would only have made the case rarer.

**Test.** `AuditorTest.AHolderOfAnotherModelOrLayoutDoesNotTestify`.
