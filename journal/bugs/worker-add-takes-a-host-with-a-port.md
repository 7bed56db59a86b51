# `moehub worker add` took HOST:PORT for an IPv6 address

Rank 3, fixed.

**Found by** a tester, a model. It wrote `link = "[127.0.0.14:21411]:21411"` and exited with 0.

**Cause.** It checked only that the host is safe to give to ssh.

**Fix.** It uses `init`'s check.

**Test.** `test_a_new_workers_host_is_checked_as_init_checks_one`.
