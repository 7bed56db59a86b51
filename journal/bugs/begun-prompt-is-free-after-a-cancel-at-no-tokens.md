# A computed prompt was free if its stream was cancelled at no tokens

Rank 1, fixed.

**Found by** CI: `test_usage_is_what_clients_got_while_coordinators_fail_and_streams_expire` counted 871 requests of 872, with every completion token.

**Showed** With 36 kills in a run, 2 runs of 2 lacked one request. Each time it was the only stream that had been cancelled at length 0:
its coordinator died just after the acknowledgement, and the client cancelled elsewhere.

**Cause** There are two cases, which a client cannot tell apart.

- Nothing had been computed. Such a stream [is free](stream-cancelled-while-it-waits-is-charged.md), as the manual has always said, and the test was wrong to demand its charge.
- The driver had a first token, which the cancel cut. A prompt of one piece writes no charge of its own, so the ending left none.

**Fix** A member charges the prompt when an ending cuts all of its copy's tokens. If the only process that knew of the token dies before it reaches a disk,
the prompt stays free. The test now takes each stream of length 0 as counted whole or not at all, and demands the same sum after folding and restarts.

**Cost** One more write of such a stream's row.

**Tests** `UnendedUsage.APromptCountsThoughACancelCutsItsOnlyTokens` and `APromptCountsThoughItsFirstTokenComesDuringTheVoteOnItsCancel`.
`Usages.AStreamCountsFromTheFirstRowOfItsPrompt` holds the other side.
