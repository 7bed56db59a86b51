# A restore closed a group that had been opened after its backup

Rank 3, fixed.

**Found by** a tester, a model, on real processes. The backup was made while `group remove` waited, and the operator then switched back. After the restore every new request got 503.

**Cause.** The closure is a row of the ledger, and was not logged.

**Fix.** Each member logs an opening. The row names no group, so a restore takes it only from the lines of its own group's coordinators.
A closing is still not logged: it could close a later group with the same names, and `group remove` repeats it before it counts anything.

**Test.** `test_a_group_that_was_opened_after_its_backup_stays_open`.
