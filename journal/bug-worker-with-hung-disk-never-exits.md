# A worker whose checkpoint disk hung did not stop

Rank 3, partly fixed.

The workers tester, a model, found it. The worker logged `stopping` and stayed, whatever signal followed but SIGKILL.

**Cause.** It joined its disk thread, and its loading thread, without a limit.

**Fix.** A worker has nothing to save by then, so it exits after 5 s without them.

**Cost.** None.

**What is left.** A worker whose disk is already hung when it starts never links, and only SIGKILL stops it. The status
shows it as down. Starting without the folder after a timeout was declined: if the disk then came back, the checkpoints of
streams that had been erased would stay on it. A fix must list the folder in the background and adopt its files late.

**Tests.** `tests/cluster/test_hung_disk.py`, in which `test_it_starts` is expected to fail.
