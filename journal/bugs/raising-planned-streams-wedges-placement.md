# Rolling a higher `planned_streams` wedged the placement

Rank 2, fixed.

Found in a check by a model.

**Seen.** Four workers with both spans and room for one all kept span 0, and were leaving span 1 for ever. None could be drained.

**Cause.** A seat that was too full was cut to its lowest-numbered parts. Mending that takes a move, and moves wait until nothing is leaving.

**Fix.** Such a seat gives up its commonest parts. If no two others could take one, it keeps what it has, so that nothing is left leaving.

**Test.** `WorkersShareOutThePartsWhenLargerCachesLeaveRoomForFewer` and `AnOverfullWorkerKeepsWhatNoOtherCanTake`, in `tests/unit/membership/recovery_test.cc`.
