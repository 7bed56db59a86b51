# An unfinished record that was dated past its own expiry never went, and blocked catching up

Rank 2, fixed.

**Found by** the simulator with jumping clocks, in one seed of about 50,000. Two coordinators never became current, so unknown ids got 503.

**Cause.** A cut-off can date a record ahead. The erasure that an unfinished record leaves covers only copies made before its expiry, so it did not cover this one,
which stayed. Repair waits for an expired copy to leave before it ends a pass.

**Fix.** An expired record is dropped whatever its erasure covers, as a finished one already was.

**Test.** `LateDates.AnUnfinishedRecordThatIsDatedPastItsExpiryStillGoes`.
