# Two coordinators that had been serving refused every key after `key add` and a restart

Rank 2, fixed.

**Found by** an independent tester, a model, which tried to break [an earlier fix](added-coordinators-serve-a-revoked-key.md). No release had it.

**Showed** A new cluster served with two of its three coordinators. After `moehub key add` and a restart of both, every request got 503.

**Cause** A disk counts as empty until it has read every peer, and that fix let no empty disks vouch beside a used keys file. It took no account of disks
that had used the file themselves.

**Fix** The rule spares a disk whose saved doubt shows that it once knew every change. Each later change was saved by a majority, so a majority of such disks has it.

**Cost** None.

**Test** `test_two_that_have_served_without_the_third_serve_again_after_a_restart`.
