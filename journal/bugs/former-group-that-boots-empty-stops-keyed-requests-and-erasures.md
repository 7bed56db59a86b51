# A forgotten or removed group that boots with empty folders stops keyed requests and erasures everywhere

Rank 2, open.

**Found by** a tester, a model, on real processes. A group is forgotten, and its hosts boot with their old cluster file and empty data folders. In the other groups, keyed requests and `DELETE` get 503, and `moehub erase` and `moehub usage` fail, also once those hosts are off again.
The error advises `group forget`, which then wants its whole wait again, or `--accept-undone-erasures`. After `group remove`, the two commands fail in the same way. 0.14.0 does the same.

**Cause.** It looks like a new group with that number, so `Introductions::update` and `CensusKeeper::note_own_removal` put it into the census although no other file lists it. The others then need a group that they cannot ask.

**Tried,** in [this patch](former-group-that-boots-empty-stops-keyed-requests-and-erasures.wait-to-be-listed.patch). Both places waited for `Gossiper::is_listed_elsewhere` if the census had the number as forgotten. That cured the forgotten case, and 600 seeds of `--changing-groups` passed.
But `test_a_number_that_is_used_again_is_a_new_group` failed. It takes the same steps, and demands that the group serve while every other coordinator's file lacks it, as after a missed push. The cure needs that behaviour given up, and that test replaced.

The removed case needs more. `moehub group switch` back to a removed group waits for it to serve before the others get the file that lists it. So the switch would first have to tell the group that it is wanted.

**Tests.** `test_one_with_empty_folders_stays_out_until_it_is_listed` and `test_a_removed_one_with_empty_folders_is_not_needed_by_the_others` in `tests/cluster/availability/test_forgotten_groups.py` are expected to fail.
