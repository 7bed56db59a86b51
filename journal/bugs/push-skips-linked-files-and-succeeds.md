# The manual's `push` skipped linked files, and counted the host as updated

Rank 3, fixed.

**Found by** a tester, a model, that ran the block with the real rsync. A certificate that was a symbolic link reached no host.

**Cause.** Unless told otherwise, rsync skips links and exits with 0.

**Fix.** The block has `-L`, which sends what a link leads to.

**Test.** `test_every_host_gets_its_files`.
