# The manual's `push` reached no IPv6 host

Rank 3, fixed.

**Found by** a tester, a model, that ran the block with the real rsync. Every host was `NOT UPDATED`.

**Cause.** rsync ends a host's name at the first colon.

**Fix.** The block puts the host in brackets.

**Test.** `test_every_host_gets_its_files`.
