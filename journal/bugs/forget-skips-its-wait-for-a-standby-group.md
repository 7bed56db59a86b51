# `group forget` skipped its wait for a standby group

Rank 1, fixed.

**Found by** a tester of the operator's tools, a model, on real processes. After a switch, the old group's tables were deleted while it still ran, or had died under 5 s before. `moehub group forget` succeeded at once, with no option. A stream that was seconds old gave 404, its key ran again, and its usage went.

**Cause.** `group remove` ends by using the same route, for a group that it has closed and emptied. To let that pass, the route forgot any standby group that it heard.

**Fix.** The route refuses every group that has not been silent for a stream's life, unless the request accepts undone erasures. `group remove` says that it does, since by then the group has no stream to show. Coordinators of 0.14.0 understand that too.

**Cost.** The `group remove --and-saved-streams` of 0.14.0 waits in vain once every other group runs this release, so use this release's.

**Test.** `test_a_standby_group_is_not_forgotten_unasked` in `tests/cluster/availability/test_forgotten_groups.py`.
