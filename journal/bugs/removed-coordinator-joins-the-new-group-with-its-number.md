# A removed group's coordinator joined the new group that had its number

Rank 1, fixed.

**Found by** an independent tester, a model, on real processes. A host was off while its group was removed, and booted after `group add` had given out the number and the names again. The new group closed, and showed an erased stream.

**Cause.** Members knew each other only by number and name. Their births and generations were merged like any other row.

**Fix.** A member's status has both. One that meets a peer with a later generation and another birth ignores it. Without a majority it then talks to no peer, and `/health` asks for its folder to be emptied.
Births alone will not do: a group that lost two disks draws a new one, and must still take the third's streams.
A first version acted only at a start, and only with streams. That missed a frozen coordinator, and an empty folder's closure.

**Cost.** Two numbers in each status. The check is the old coordinator's, so it must run 0.13.1, and its group must have met another since 0.13.0.

**Tests.** `test_a_removed_coordinator_does_not_close_the_next_group_with_its_number` and `test_an_old_folder_is_refused_once_the_others_have_begun_anew`.
