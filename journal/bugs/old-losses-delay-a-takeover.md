# Drives that a coordinator had lost long ago delayed its takeover by seconds

Rank 3, fixed.

A review of the code by a model suspected it, and a unit test showed a wait of 3.2 s in place of 0.2.

**Cause.** A coordinator's waits double each time that it loses a stream to another, so that two which cannot hear each other still get work
done. The count never fell while the stream was watched.

**Fix.** The count starts again after 30 s without a loss.

**Cost.** None.

**Test.** `StreamServiceTest.DrivesLostLongAgoDoNotDelayATakeover`.
