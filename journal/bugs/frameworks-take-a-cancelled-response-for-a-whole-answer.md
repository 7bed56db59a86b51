# Two frameworks took a cancelled response for a whole answer

Rank 2, fixed in 0.15.0.

**Found by** a tester, a model, on real processes.

**How it showed.** An admin cancelled an unstreamed response. LangChain and Pydantic AI returned its cut text, with no error.

**Cause.** It came as a 200 with `status: cancelled` and no `error`. OpenAI cancels only in the background, so clients that wait do not look for that status.

**Fix.** A cancelled response has an `error`, unless it is in the background. Both frameworks then raise. A 409 would have broken programs that rely on the documented 200.

**Tests.** `ToolCallsTest.ACancelledResponseHasAnErrorUnlessItIsInTheBackground`.
