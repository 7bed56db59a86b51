# A forgotten group that returned showed streams whose erasure had been confirmed

Rank 1, fixed by default. What an operator can still accept is a limit.

**Found by** a tester of upgrades, a model, on real processes before the release, from another's lead. A group was down and forgotten, `moehub erase` succeeded, the group's hosts booted, and the stream was read with 200.

**Cause.** An erasure is saved only in the groups of that moment's census, and the census took the group back as it was.

**Fix.** A group saves the generation in which it took its streams. Once it hears of a later one, it shows and begins no stream until all of those have expired, and no order opens it. It then [waits to be listed again](forgotten-group-that-boots-stops-keyed-requests-and-erasures.md).
At first a group that died before it had saved one, as 0.12.0 never does, passed for new. Streams found at a start now stop a group that is out of the census.
Passing the missed erasures on instead would need the others to save one for each 404 in a group that they have been told is gone.

A group that `--lose-streams` had removed was at first excepted, so that `moehub group switch --to` could call the removal off, and that showed its streams again. Having the switch erase them [barred their keys](switch-back-makes-a-live-retry-404.md), so now there is no exception.

**Cost.** Such a group is out of service for up to `deadline_s` plus `retention_s`, unless its folders are emptied. That also holds for one that is restored after it was forgotten.

**The limit.** Until it hears from another group, it serves clients that call it directly. It sees the same whether it was forgotten or the others are down, and in that case it must serve. So no fix is possible there.

**The default.** `moehub group forget` therefore refuses until the group has been silent for its `deadline_s` plus `retention_s`. A group that was down for that long has no stream left to show. `--accept-undone-erasures` skips the wait.
Only silence that the coordinator [has witnessed](forget-believes-one-coordinator-that-was-cut-off.md) counts. A group that is cut off, but runs and has clients of its own, goes on making streams; nobody can tell that from its being down.

**Tests.** `test_forgotten_groups.py`. `test_it_is_forgotten_unasked_only_once_its_streams_have_expired` asserts the default, and `test_one_that_was_forgotten_sooner_serves_until_it_hears_of_that` the limit.
