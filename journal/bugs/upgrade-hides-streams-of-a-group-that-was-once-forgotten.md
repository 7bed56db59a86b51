# The upgrade hid the streams of a group whose number was once forgotten

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release. In mid-upgrade a group was forgotten, came back empty on 0.12.0, and served. Once upgraded it stopped until its streams had expired.

**Cause.** 0.12.0 saves no generation, and [an earlier fix](forgotten-group-returns-with-erased-streams.md) counted such streams as of the first. The census had the third.

**Fix.** Such streams stop their group only if it is out of the census. Otherwise they count as of the present generation.
Comparing their dates with the removal's would be exact, but the census has no times. That has not been tried.

**Cost.** A group that was forgotten on 0.12.0 no longer stops if it keeps its old folders and is listed again before its upgrade.

By reading, an emptied group still stops if it takes streams and restarts before it has heard from any other, while it is out of the census.

**Test.** `test_a_forgotten_group_that_began_anew_keeps_its_streams`, which `make test-rebuilds` runs.
