# A call that was cut short could still be run

Rank 1, fixed in 0.15.0.

**Found by** a review of the manual's limits, by a model. The property of slips and a test with LangChain then found the rest.

**How it showed.** A call that was cut just after a brace counted as whole, though members might have followed. One that was cut a little sooner was not whole, but its arguments were JSON or empty, so clients ran it. LangChain completes any cut JSON in a stream, and ran a tool with half of its text.

**Cause.** Being whole and being fit to run were decided apart, in each reader.

**Fix.** A cut before the byte that follows the brace makes the call not whole, also one by a stop string that does not close the call. `PartList::seal_call` gives every call that is not whole a bracket that closes nothing.

**Cost.** A cut call's arguments end in up to three characters that the model did not write.

**Tests.** `CallProperties.AfterACutACallIsRightOrNotRun`, and `test_no_stock_client_runs_a_call_that_is_not_whole` in `tests/trained/test_call_properties.py`.
