# A second model hid that a coordinator was cut off from its workers

Rank 2, fixed.

**Found by** a model that tested changes of groups on real processes.

**Seen.** It stayed healthy, and its requests got a false 429 after 10 s, which a gateway passed on.

**Cause.** It counted as having workers if another group computed any model. Its own model's requests then waited at its own hubs, as if for room.

**Fix.** Once a peer has reached the workers for a second while it has not, only groups with its own model count. If no peer reaches them either, it goes on saving other models' streams, and its own model's requests get 503 after 3 s.

**Cost.** None.

**Test.** `test_a_second_model_does_not_hide_that_a_coordinator_is_cut_off_from_its_workers` and `test_a_model_without_workers_is_unavailable_and_not_overloaded`.
