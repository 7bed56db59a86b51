# Through a jump host, `deploy` missed sound hosts at random

Rank 3, fixed.

**Found by** a tester, a model, that read the manuals of ssh.

**How it showed.** Of 16 hosts, up to four were missed in each run.

**Cause.** sshd drops logins at random once ten are pending, and `deploy` opens up to 64.

**Fix.** A login that is dropped before the greeting has run nothing, so it is tried again, up to five times and after random waits.

**Tests.** `test_a_login_that_a_busy_sshd_drops_is_tried_again`.
