# A second restore applies an old cancel to a stream that ran on after the first

Rank 2, partly fixed.

**Found in** a check by a model, from the code. It was then shown on real processes.

**How it showed.** Every coordinator's disk is lost, and a restore without the logs undoes a cancel. The stream delivers more.
Every disk is lost again, and the same backup is restored, this time with the old lines. The stream ends as `cancelled` at the old length.

**Cause.** The backup and the lines were the same as if the first restore had never been. A backup that is
[far past the logged length](restored-cancel-loses-to-deadline-or-second-cancel.md) shows it, but an older one cannot.

**Fix.** A stream that is older than every member's process, as each restored one is, logs `saved stream=... length=...` every 32 tokens
and at any ending but a cancel. A restore ignores a cancel below such a length. That needs no order between logs, and no cancel that stood is below a saved length.

**Cost.** Those lines also follow an ordinary restart of a whole group. If a restore loses a stream's tokens and it is then
cancelled below their length, a second restore undoes that cancel.

**Second fix.** That still cut a stream that had run on for under 32 tokens. Now each restore puts a number, its time, into the unfinished records, and copies merge it by maximum.
A cancel's line has its record's number. A restored stream that knows of no cancel logs a `saved` line with the number at its first saved token, and a restore ignores a cancel with a lower one.
Summaries carry the number, or a surviving coordinator would log a later cancel with the old one.

**What remains.** The stream is cut if the new lines are lost and the old one is not. Nothing is then left of the tokens that were delivered.
A restore now [refuses logs with a gap](known-6-restore-undoes-erasure-and-cancel.md). But if the newer lines went with their hosts, it gets the very bytes that a first restore would get, and that one must apply the cancel.
So no restore can be right in both, and `LoggedCancelTest.ShouldCutNoTokenEvenIfTheLogsHaveLostTheirEnds` is expected to fail.

**Not built.** A line for each token would close the first gap, but a journal that limits its rate would then drop erasures. A line for each
stream that a restore gives no cancel would also void every cancel that comes after that restore. `finished` lines do not tell two streams of one key apart.

A time in each line would need no stored field, but a member that lags logs a saved length after the cancel was chosen, and would void it.

**Tests.** `test_an_old_cancel_cuts_no_stream_that_ran_on_after_an_earlier_restore` and `LoggedCancelTest.IsVoidIfMoreTokensAreLoggedAsSaved`.
`LoggedCancelTest.CutsNoTokenOfAStreamThatRanOnBrieflyAfterTheOnlyBackup` fails without the numbers, and `LoggedCancelTest.Stands*Restore*` show that they void no other cancel.
