# One worker's hung disk stalled recovering streams for as long as it hung

Rank 2, fixed.

Found in a check by a model. After a worker's disk had stopped answering, streams that had to go back to a
checkpoint made no more tokens.

**Cause.** A checkpoint was offered as soon as it was queued for writing, and a step waited for its restore without limit.

**Fix.** A disk that finishes no job for 2 s has hung: its checkpoints are not offered, and restores are given up. On a
disk that is only slow, a restore is given up after a third of `stall_timeout_s`. The step is refused, the stream's
checkpoints there are dropped, and the hub computes the rows again. A restore reads each file in a job of its own, so that
a long chain does not look like a hang.

**Cost.** A disk that pauses for over 2 s at the wrong moment costs a replay.

**Test.** `HungDisk.StreamsComputeTheRowsThatItWouldHaveRestored`.
