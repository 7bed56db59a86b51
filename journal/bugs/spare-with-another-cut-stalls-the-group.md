# A spare with another cut was accepted, and stalled a healthy group

Rank 2, fixed.

Found in a check by a model.

**Seen.** A spare that had missed a change of `spans` was claimed, loaded other layers than the status showed, and dropped every batch.

**Cause.** The hello compared layouts only within a group, and a spare has none.

**Fix.** It compares them whenever one side is a spare. That covers the shards and `hub_lanes` too, and both sides log the difference.

**Test.** `test_a_spare_with_another_cut_is_refused`, in `tests/cluster/availability/test_edits.py`.
