# `reasoning_effort: max` was refused

Rank 3, fixed in 0.15.0.

**Found by** a tester, a model, on real processes.

**How it showed.** It got a 400, though it is the default of GLM-5.2's and 5.3's templates.

**Cause.** The list of levels ended at `xhigh`.

**Fix.** A template that names `max` can be told it.

**Tests.** `test_a_template_that_names_the_highest_effort_can_be_told_it` in `tests/trained/test_agents_requests.py`.
