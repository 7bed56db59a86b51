# `up --model` refused some layouts instead of planning fewer streams

Rank 3, fixed.

Suspected in a check by a model. For an imported model `up` guessed `planned_streams` from the workers' default
memory, before it read its options. In `per-layer` the coordinators hold the caches, so the guess could be too high.

A new cluster now halves the guess until the planner accepts it, unless `planned_streams` was given.

Test: `test_up_plans_fewer_streams_if_the_coordinators_must_hold_the_caches` in `tests/trained/test_tight_fits.py`.
