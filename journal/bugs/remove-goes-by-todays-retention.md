# `group remove --and-saved-streams` went by today's `retention_s`

Rank 2, fixed.

**Found by** a tester of upgrades, a model, on real processes before the release. After `retention_s` was lowered, the command unlisted a model whose older keyed stream another group kept, which then got 409 `wrong_model`.

**Cause.** [The wait](remove-unlists-a-model-whose-streams-another-group-keeps.md) guessed from samples of unfinished streams, and looked back by the present setting.

**Fix.** Each member notes every ending's expiry by model, and tells which models it still keeps. While it may hold an ending from before its start, whose model the index lacks, the command waits too.

**Cost.** One lookup in a small map for each ending. After a restart the wait may be needless.

**Test.** `test_a_tried_model_stays_listed_while_another_group_keeps_its_keyed_stream`, with a lowered retention.
