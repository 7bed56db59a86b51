# A new group's requests were not charged if one coordinator had an old folder

Rank 1, fixed.

**Found by** a model that tested the operator's tools.

**Seen.** One coordinator was down while its group served and was removed. The same hosts were added again, with that one's folder still there. Ten more requests left `moehub usage` at 22.

**Cause.** The command knows a group's counts by its number and start, and takes the greater of the live ones and those handed over. The old folder gave the new group the old start,
but only some of the old counts, so new requests first filled the gap.

**Fix.** A group whose number has been removed [begins an era at that time](../what-groups-keep-for-each-other.md), and says how much of its usage is from earlier eras.
The command takes the rest as a count of its own.

**Cost.** `GET /usage` has a new field, `before_removals`.

**Test.** `test_a_new_group_with_an_old_folder_charges_every_request` and `UsageReport.WhateverAGroupKeepsFromBeforeItsRemovalsItsLaterRequestsCount`.
