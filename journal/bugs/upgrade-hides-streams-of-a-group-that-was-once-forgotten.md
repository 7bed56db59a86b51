# The upgrade hid the streams of a group whose number was once forgotten

Rank 1, fixed.

**Found by** a tester of the fixes, a model, before the release. In mid-upgrade a group was forgotten, came back empty on 0.12.0, and served. Once upgraded it stopped until its streams had expired.

**Cause.** 0.12.0 saves no generation, and [an earlier fix](forgotten-group-returns-with-erased-streams.md) counted such streams as of the first. The census had the third.

**Fix.** Such streams stop their group only if it is out of the census, or one is older than its last removal, whose time the census has. Otherwise they count as of the present generation.

**Cost.** 0.13.0 noted no time. So a group of 0.12.0 that it forgot does not stop if it keeps its old folders and is listed again before its upgrade.

By reading, an emptied group still stops if it takes streams and restarts before it has heard from any other, while it is out of the census.

**Tests.** `test_a_forgotten_group_that_began_anew_keeps_its_streams` and `test_a_forgotten_group_with_its_old_folders_stops_though_it_is_listed_again`, which `make test-rebuilds` runs.
