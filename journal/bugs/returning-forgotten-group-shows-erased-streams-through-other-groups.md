# A forgotten group that returned showed erased streams through the other groups

Rank 3, fixed.

**Found by** a tester of the operator's tools, a model, on real processes. A group was forgotten with `--accept-undone-erasures`, a key's streams were erased, and the group was listed and started again. For a moment, the other group's coordinators relayed an erased stream from it.

**Cause.** They asked it as soon as it was listed, and it had not yet heard that it had been forgotten.

**Fix.** A group's news carries the generation in which it took its streams, once a majority has saved that. Coordinators and gateways send nothing to a group that has been out of the census until its news shows that it knows.

**Cost.** A node that has had no news of such a group, since its start or for a minute, gives 503 without trying it. A group that runs 0.14.0 tells no generation, and is asked once it is heard.

**Tests.** `ForgottenGroups.AreAskedOnlyOnceTheirNewsShowsThatTheyKnow`, and `test_the_others_ask_it_for_no_stream_before_it_has_heard_that_it_was_forgotten` in `tests/cluster/availability/test_forgotten_groups.py`.
