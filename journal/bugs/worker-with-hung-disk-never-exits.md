# A worker whose checkpoint disk hung did not stop

Rank 3, fixed.

A check by a model found it. The worker logged `stopping` and stayed, whatever signal followed but SIGKILL.

**Cause.** It joined its disk thread, and its loading thread, without a limit.

**Fix.** A worker has nothing to save by then, so it exits after 5 s without them.

**At its start.** A worker whose disk was already hung never linked, since it locked `data_dir` and listed its checkpoints first.
Starting without the folder for good was declined: if the disk came back, the checkpoints of erased streams would stay on it.
Now other threads do both. The worker waits 5 s for the lock and 2 s for the list, serves without checkpoints, and takes up the folder when the disk answers.

With no wait for the list, a restarted worker was asked for its checkpoints before it knew of them.

**Cost.** None.

**Tests.** `tests/cluster/cached_prompts/test_hung_disk.py`.
