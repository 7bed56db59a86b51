# Another test's namespace kept a test's disk mounted

Rank 3, fixed.

**Found by** one run of the whole suite, in a snapshot test of `test_old_disks.py`.

**Showed** ext4 reported a wrong checksum of an inode, and the coordinator rightly refused its disk.

**Cause.** The tests of `moehub deploy` make mount namespaces, which keep whatever was mounted at that moment. So `umount` neither flushed the file system nor ended it, and the test copied over a live image.
That was inferred, and the new test shows the mechanism.

**Fix.** A test's disk is made read-only before it is unmounted. That flushes it, and holds in every namespace.

**Checked** by a model that did not write the fix. The new test fails without it, and a file that was not synced is still lost with the power, so the remount hides nothing from the tests of power loss.
