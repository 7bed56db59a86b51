# A new cluster drew a format beside tools as the release before

Rank 1, fixed before its release.

**Found by** a checker of [the fix for calls](../deciding-calls.md), a model, on real processes.

**How it showed.** A new cluster was started without one of its coordinators, or without one of its groups. All of 485 requests with a format beside tools
got tokens that differed from `moehub reference`. Calls were also read in the earlier way, with its faults.

**Cause.** The new ways waited for store format 7, which a group takes only when all its coordinators have met. Any cluster without it counted as being upgraded.

**Fix.** Only a cluster whose census has format 6 keeps the earlier ways, and only 0.13 saves that. Elsewhere a format beside tools waits for format 7, and gets 503 after 3 s.
Other requests with tools take the new reading at once.

**Tried.** Those at first waited for a whole census too. But a new group that lacks a coordinator has none, so they all got 503.

0.15.0 [has no such wait](new-cluster-refuses-tools-until-all-coordinators-have-met.md).

**Tests.** `test_a_new_cluster_that_lacks_coordinators_answers_as_its_reference` in `tests/trained/test_answer_forms.py`.
