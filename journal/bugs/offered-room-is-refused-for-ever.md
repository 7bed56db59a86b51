# A stream was offered a younger one's room, and refused it, for ever

Rank 2, fixed.

**Found by** the simulator, in one of some 25,000 seeds with long faults. In `per-layer` the loop kept its hub from all other work.

**Cause.** Only a stream that has a cache or has waited may displace others, but the offer did not ask that. So the stream never waited: it sent its step, was refused, and asked again.

**Fix.** Such a stream is told to wait.

**Test.** `AStreamIsOfferedYoungerStreamsRoomOnlyIfItsStepWillGetIt`.
