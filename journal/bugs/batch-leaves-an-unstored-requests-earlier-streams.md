# A batch never erased the earlier streams of a `store: false` request

Rank 2, fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** A stream that had missed its deadline could be read long after the command had ended with 0.

**Cause.** Only the stream that got the line was erased.

**Fix.** The command erases a stream before it gives up its key.

That left a list whose first choice had already failed, since its retry got the error before the other choices had opened, and so no ids.
`ChoiceList` now holds such an error until each other choice has opened or been turned away, for up to 9 s. If some never open, the error lists
the rest in `stream_ids`, which the command erases too.

**Cost.** A `DELETE` before the next stream begins, and that wait for an unstreamed keyed list's error.

**Tests.** `test_every_stream_of_an_unstored_request_is_erased` and `test_the_failed_choices_of_an_unstored_list_are_erased` in
`tests/cluster/steady_pace/test_batch_streams.py`, and `ApiLists.ARetryWhoseFirstChoiceHasFailedTellsTheIdsThatAreSaved`.
