# Restoring a backup of 0.7.0 gave its streams the retention of the day of the restore

Rank 1, fixed.

A check by a model found it in store format 3 before its release. With `retention_s` lowered since the upgrade, the
restored copies expired at once and took the peers' good ones with them. With it raised, expired streams came back.

Older formats save no lifetimes, and the group agrees on one at its upgrade. The restore read the backup with the present
setting instead, and stored the result as fixed times.

A restore now reads the backup with the value that its target holds. If that is not agreed, or the disk is new, it copies
the old entries as they are, so the peers can still correct them as they do for a late upgrade. That alone was not
enough: the restored member and an empty one are a majority, and would agree on the wrong value before the third had
started. So the value is marked as a guess, and the member takes no part until it has heard an agreed one or every peer.

Cost: after such a restore onto an empty disk with a peer gone for good, the operator starts an empty one or gives
`declare-lost --accept-loss`; `/health` says so. If every disk is lost, nothing records the value, and the present
setting counts, as it does at an upgrade.

Test: `Formats/OldBackup.*` in `tests/unit/streams/upgrade_test.cc`.
