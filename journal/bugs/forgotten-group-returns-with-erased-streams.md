# A forgotten group that returned showed streams whose erasure had been confirmed

Rank 1, partly fixed.

**Found by** a tester of upgrades, a model, on real processes before the release, from another's lead. A group was down and forgotten, `moehub erase` succeeded, the group's hosts booted, and the stream was read with 200.

**Cause.** An erasure is saved only in the groups of that moment's census, and the census took the group back as it was.

**Fix.** A group saves the generation in which it took its streams. Once it hears of a later one, it shows and begins no stream until all of those have expired, and no order opens it. Then it puts itself back.
At first a group that died before it had saved one, as 0.12.0 never does, passed for new. Streams found at a start now stop a group that is out of the census.
Passing the missed erasures on instead would need the others to save one for each 404 in a group that they have been told is gone.

A group that `--lose-streams` had removed was at first excepted, so that `moehub group switch --to` could call the removal off, and that showed its streams again. Now the switch has it erase them first. Their keys then get 404, even one that ran again meanwhile.

**Cost.** Such a group is out of service for up to `deadline_s` plus `retention_s`, unless its folders are emptied. That also holds for one that is restored after it was forgotten.

**Still open.** Until it hears from another group, it serves clients that call it directly. It cannot tell being forgotten from the others being down, in which case it must serve, so no fix is possible there.
Nor can 0.12.0 be made to stop. Once upgraded, such a group [goes by the removal's time](upgrade-hides-streams-of-a-group-that-was-once-forgotten.md), if 0.13.1 or later noted that.

**Tests.** `test_forgotten_groups.py`; `test_its_streams_stay_hidden_before_it_hears_of_that` is expected to fail.
