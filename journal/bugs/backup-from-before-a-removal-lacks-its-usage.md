# A backup from before a removal lacks the removed group's usage

Rank 1, open.

**Found by** a model that tested the operator's tools.

**Seen.** Group 1 was backed up, and then group 0 was removed. Group 1, the only one left, lost its hosts and their logs. After its restore, and `moehub group forget 0`, usage lacked all that group 0 had counted.

**Cause.** A backup holds one group's counts, and the hand-over came after it. Group 0's own backup has them, but only a group in the cluster file can be restored.

**Tried.** The counts now [come back from any other group](removed-groups-usage-is-lost-with-its-first-heir.md), and the last step of a removal says to back up again. That leaves this case if the operator does not.
A hand-over at the switch would cover only later backups. A whole cure is that every group keeps a copy of every other's counts, which was not built.

**Test.** `test_a_backup_from_before_a_removal_has_the_removed_groups_counts` is expected to fail.
