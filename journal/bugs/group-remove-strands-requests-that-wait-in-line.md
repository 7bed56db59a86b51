# `group remove` took a model's last workers while requests for it waited in line

Rank 1, fixed.

Two testers, both models, found it on real processes: one of upkeep and one of several groups. A key with one slot sent 100 requests. The command
returned in a gap between two of them. One answer was cut off for good, and the rest got 503.

**Cause.** A request was bound to its model when it was parsed, before a wait that no status showed. The command took one idle sample for idle from
then on.

**Fix.** The command [closes the group](usage-falls-after-group-remove.md) before it counts, and the count includes requests that have asked for room
in any group. A request that leaves a line, or is refused with nothing saved, is parsed again if its name has moved. Closing alone was tried first,
and only refused the line sooner. The command lets a group go idle before closing it, since the rest of a list that has begun cannot change its model.

**Cost.** A waiting request keeps its body.

**Test.** `test_three_changes_with_a_full_line_and_a_kill_in_each_step`.
