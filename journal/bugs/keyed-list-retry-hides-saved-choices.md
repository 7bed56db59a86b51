# A keyed list's retry did not name its saved choices

Rank 3, fixed.

**Found by** a tester, a model, on real processes. Once the first choice had expired or been deleted, a retry got 404 without `stream_ids`, though the others could be read. A streamed retry that failed named only some.

**Cause.** The error listed the choices that had opened. The first choice decides the model, so `ChoiceList` sends the rest only after it, and a streamed list is refused at its first failure.

**Fix.** When a choice is not found, has the wrong model or has failed, the error waits while the lane searches for each choice that has not opened. Sending them would begin, and charge, any that were never saved.
A search also names erased streams, so a poll follows each find. The poll cannot come first, since its 404 would bar the id.

**Cost.** A search and a poll for each such choice. A choice for which no majority answers the search is left out.
By reading, there is no search after a 429 or 503, which invite a retry, nor when the body itself is refused, as for a removed model or choices that different models began.

**Tests.** `test_a_retry_names_the_choices_that_outlast_the_others` and `ApiLists.AStreamedRetryThatFailsLooksForItsOtherChoicesAndBeginsNone`.
