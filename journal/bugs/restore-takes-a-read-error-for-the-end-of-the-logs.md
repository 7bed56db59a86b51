# A restore took a read error for the end of the logs

Rank 1, fixed.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** One `read` of the logs gave EIO. The restore exited with 0, and an erased stream was readable. It exited with 0 after a failed `syncfs` too.

**Cause.** `std::cin` reads through stdio and reports its errors as the end, so even `bad()` does not show them. The result of `syncfs` was not looked at.

**Fix.** The restore fails if `ferror(stdin)` is set, before it changes anything, and if `syncfs` fails.

**Tests.** `test_a_read_error_is_not_the_end_of_the_logs` and `test_a_restore_that_cannot_sync_fails`.
