# A stock agent ran a custom call that was not whole

Rank 1, fixed in 0.15.0.

**Found by** a tester, a model, on real processes with a scripted model.

**How it showed.** The model wrote a brace too many, and the Agents SDK ran the tool with `Buy milk"},`. Trained Granite made such calls in 4 of 128 answers.

**Cause.** Clients ignore an item's status. A function's call is stopped by arguments that are not JSON, but any text is a valid `input`.

**Fix.** A custom call is held back until it is known to be whole. Otherwise it comes as a function's call whose arguments are not JSON. See [one idea of a call](../one-idea-of-a-call.md).

**Cost.** A custom call's input comes in one delta, at its end.

**Tests.** `test_no_stock_client_runs_a_call_that_is_not_whole` in `tests/trained/test_call_properties.py`, and `FormedToolsTest.ACustomCallIsGivenAsOneOnlyIfItsInputIsCertain`.
