# Running nodes accepted a cluster file from which no node could start

Rank 2, fixed.

Found in a check by a model.

**Seen.** After one of four full workers was removed, every node that restarted exited with "short of N bytes".

**Cause.** The fit was checked only at the start, and for all groups at once.

**Fix.** Refusing the edit would leave the same file on disk for the next start. So where the file fixes the cut, as those of `init` and `up` do, a node logs the shortfall and starts. A coordinator with an empty `data_dir` still refuses, and so do `plan`, `init` and `up`, so a new cluster that does not fit never runs.

Where the cut is open, the planner must choose it, and cannot. Running nodes then ignore the edit and say why in the status. An edit that would change the chosen cut shows as awaiting a restart.

**Test.** The first two in `tests/cluster/availability/test_edits.py`.
