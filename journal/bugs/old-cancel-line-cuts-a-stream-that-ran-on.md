# A second restore applies an old cancel to a stream that ran on after the first

Rank 2, partly fixed.

**Found by** a developer, a model, from the code. It was then shown on real processes.

**How it showed.** Every coordinator's disk is lost, and a restore without the logs undoes a cancel. The stream delivers more.
Every disk is lost again, and the same backup is restored, this time with the old lines. The stream ends as `cancelled` at the old length.

**Cause.** The backup and the lines were the same as if the first restore had never been. A backup that is
[far past the logged length](restored-cancel-loses-to-deadline-or-second-cancel.md) shows it, but an older one cannot.

**Fix.** A stream that is older than every member's process, as each restored one is, logs `saved stream=... length=...` every 32 tokens
and at any ending but a cancel. A restore ignores a cancel below such a length. That needs no order between logs, and no cancel that stood is below a saved length.

**Cost.** Those lines also follow an ordinary restart of a whole group. If a restore loses a stream's tokens and it is then
cancelled below their length, a second restore undoes that cancel.

**What remains.** The stream is still cut if it ran on for under 32 tokens without ending, or if the new lines are lost and the old one is not.

**Not built.** A line for each token would close the first gap, but a journal that limits its rate would then drop erasures. A line for each
stream that a restore gives no cancel would also void every cancel that comes after that restore. `finished` lines do not tell two streams of one key apart.

**Fix left to try.** Store a number for each restore in the records that it brings back, and put it in the cancel's line. That changes the store and the reports.

**Tests.** `test_an_old_cancel_cuts_no_stream_that_ran_on_after_an_earlier_restore` and `LoggedCancelTest.IsVoidIfMoreTokensAreLoggedAsSaved`.
`LoggedCancelTest.ShouldCutNoTokenOfAStreamThatRanOnAfterTheOnlyBackup` is expected to fail.
