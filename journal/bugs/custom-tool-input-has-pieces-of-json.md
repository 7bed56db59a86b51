# A custom tool's input had pieces of JSON in it

Rank 1, fixed in 0.15.0.

**Found by** two testers, both models, on real processes.

**How it showed.** For `{"input": "ls", "workdir": "/srv"}` the input was `ls", "workdir": "/srv`, in a completed call.

**Cause.** The input was passed on as it came, so the opening was gone before a second member showed. The reader then took the closing quotation mark for text.

**Fix.** The input is taken from all of the arguments, once they have ended. Those of another shape are the input as written, as the manual said. A broken or empty object makes the call not whole. A follow-up shows the model the same call by id as by item.

**Tests.** `FormedToolsTest.ACustomCallIsGivenAsOneOnlyIfItsInputIsCertain`, `CallProperties.AfterOneSlipACallIsRightOrNotRun`.
