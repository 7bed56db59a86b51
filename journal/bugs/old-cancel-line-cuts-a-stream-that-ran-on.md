# A second restore applies an old cancel to a stream that ran on after the first

Rank 2, fixed.

**Found in** a check by a model, from the code. It was then shown on real processes.

**How it showed.** Every coordinator's disk is lost, and a restore without the logs undoes a cancel. The stream delivers more.
Every disk is lost again, and the same backup is restored, this time with the old lines. The stream ends as `cancelled` at the old length.

**Cause.** The backup and the lines were the same as if the first restore had never been. A backup that is
[far past the logged length](restored-cancel-loses-to-deadline-or-second-cancel.md) shows it, but an older one cannot.

**What failed.** A restored stream logged its saved length every 32 tokens, and later also the number of its restore. Both voided an older cancel, but only if the newer lines were not lost.
If they were, the second restore got the very bytes of a first one, so no use of the line could be right in both.

**Fix.** [A restore now fences the past](../a-restore-fences-the-past.md), and takes no cancel from a log. Those lines are no longer written.

**Cost.** A stream whose cancel is on no disk goes on, if the operator restores the streams.

**Tests.** `CancelInALog.CutsNoTokenThatWasDeliveredAfterAnEarlierRestore` and `test_a_cancel_that_no_disk_has_cuts_no_token`.
