# A restored group whose file lacks a running group refuses everybody, and blames its disks

Rank 3, open.

**Found by** an independent tester, a model, which tried to break [an earlier fix](restored-group-vouches-for-keys-by-its-file.md).

**Showed** Group 0 was restored with a cluster file that lacked group 1, which ran throughout. Every request and `/health` got 503 "no majority of coordinators with
intact disks says which keys have been revoked". The current file cures it.

**Cause** By reading: `KeyWatch` awaits every group of the census, which may know of a revocation, but asks only nodes of its own file. The error is one fixed text.

**What is left** No fix has been tried. The error should name the awaited group and say that the cluster file lacks it. The earlier fix stays, since a revoked key was
served without it.

**Test** `test_a_restored_group_names_the_group_that_its_file_lacks` is expected to fail.
