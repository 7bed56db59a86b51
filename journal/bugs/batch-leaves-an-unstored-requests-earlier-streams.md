# A batch never erased the earlier streams of a `store: false` request

Rank 2, partly fixed.

**Found by** a tester of clients and connectors, a model, on real processes.

**How it showed.** A stream that had missed its deadline could be read long after the command had ended with 0.

**Cause.** Only the stream that got the line was erased.

**Fix.** The command erases a stream before it gives up its key.

**Left.** A retry of a list whose first choice has already failed gets an error without the ids, so the command cannot erase those.

`test_the_failed_choices_of_an_unstored_list_are_erased` is expected to fail. It passes if `ChoiceList` holds such an error back until the other
choices have opened, for up to 5 s, but that change has not been through the simulator.

**Cost.** A `DELETE` before the next stream begins.

**Test.** `test_every_stream_of_an_unstored_request_is_erased` in `tests/cluster/steady_pace/test_batch_streams.py`.
