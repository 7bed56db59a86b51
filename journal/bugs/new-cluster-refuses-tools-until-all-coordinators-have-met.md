# A new cluster refused some tools until all its coordinators had met

Rank 2, fixed in 0.15.0.

**Found by** a review of the manual's limits, by a model.

**How it showed.** While any coordinator had never started, a format beside tools, a custom or namespaced tool and any XML model's tools got 503. During an upgrade, a format beside tools was drawn as in 0.13.1, with its needless calls.

**Cause.** Those requests waited for store format 7, so that 0.13.1 would not draw or read them.

**Fix.** Every group now has that format, so the wait and the earlier way of drawing are gone. The new reading of calls waits for nothing: 0.14.0 refuses to read such a stream.

**Tests.** `test_a_new_cluster_that_lacks_coordinators_answers_as_its_reference` in `tests/trained/test_answer_forms.py`, and `tests/trained/test_answers_in_an_upgrade.py`.
