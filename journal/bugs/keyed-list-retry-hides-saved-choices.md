# A keyed list's retry does not name its saved choices

Rank 3, open.

**Found by** a tester, a model, on real processes. Once the first choice has expired or been deleted, a retry gets 404 without `stream_ids`, though the others can be read. A streamed retry that fails may name only some.

**Cause.** The first choice decides the model, so `ChoiceList` sends the rest only once that has opened. If it is refused, nobody looks for them.

**Why it is open.** Sending the rest as they are would begin, and charge, any that were never saved. They need a search that only joins, while the error waits. That has not been tried.

Nothing is lost. The choices expire as usual, and `moehub erase` reaches them.

**Test.** `test_a_retry_names_the_choices_that_outlast_the_first` is expected to fail.
