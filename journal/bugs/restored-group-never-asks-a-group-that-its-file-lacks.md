# A restored group whose file lacks a running group refuses everybody, and blames its disks

Rank 3, fixed.

**Found by** an independent tester, a model, which tried to break [an earlier fix](restored-group-vouches-for-keys-by-its-file.md).

**Showed** Group 0 was restored with a cluster file that lacked group 1, which ran throughout. Every request and `/health` got 503 "no majority of coordinators with
intact disks says which keys have been revoked". The current file cures it.

**Cause** By reading: `KeyWatch` awaits every group of the census, which may know of a revocation, but asks only nodes of its own file. The error is one fixed text.

**Fix** The error names the group, and says that the cluster file lacks it. The refusal itself must stay: only that group may know of a revocation, and the node has no address for it.

**Test** `test_a_restored_group_names_the_group_that_its_file_lacks`.
