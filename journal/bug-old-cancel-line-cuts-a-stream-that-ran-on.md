# A second restore applies an old cancel to a stream that ran on after the first

Rank 2, open.

**Found by** a developer, a model, from the code. A unit test shows it; it was not run on real processes.

**How it shows.** Every coordinator's disk is lost, and a restore without the logs undoes a cancel at 30 tokens. The stream
delivers 35. Every disk is lost again, and the same backup is restored, this time with the old lines. The stream ends as `cancelled` at 30.

**Cause.** The backup and the lines are the same as if the first restore had never been. A backup that is
[far past the logged length](bug-restored-cancel-loses-to-deadline-or-second-cancel.md) shows it, but an older one cannot.

**Fix left to try.** Log a line when a restored folder starts, and ignore the cancels before it. It was not built: it needs an order between
different hosts' logs, and it would undo a cancel that the first restore kept but had not yet voted again. The manual says to leave such lines out.

**Test.** `LoggedCancelTest.ShouldCutNoTokenOfAStreamThatRanOnAfterTheOnlyBackup` is expected to fail.
