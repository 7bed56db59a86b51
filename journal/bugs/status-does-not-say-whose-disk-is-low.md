# The status does not say whose disk is low once most coordinators' are

Rank 3, partly fixed.

A model found it in [a newcomer's trial](../a-newcomers-trial.md).

**Seen.** With the disks of c1 and c2 full, c0's row also said "too little disk space", although it had room. It is right that c0 takes no new streams, since no majority could save them.

**Cause.** `ReplicaHealth::disk_low` is set for its own disk and for its peers' alike.

**Fix.** The text now says "here, or on too many of its peers". All three rows have it, so the operator must still look at each disk.

**What is left.** A second flag, from `Store::low_on_space`, would tell them apart. Its header is in 146 files, and the release was about to be frozen.

**Tests.** `test_a_coordinator_with_room_points_to_its_peers_disks`. `test_a_coordinator_with_room_does_not_suspect_its_own_disk` is expected to fail.
