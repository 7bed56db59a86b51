# On a slow link the vote between a key's attempts never ended

Rank 2, fixed.

A check by a model stopped one coordinator and put a round trip of 0.3 s between the others. Every request with an `Idempotency-Key` got 503, as did its retries,
and the ballots went on with no client. Slow disks gave some 503s too. The vote was new, and never released.

**Causes.** A proposer forgot its doubled wait as soon as it had accepted its own value, so two members outbid each other for ever. The first wait, 100 to 200 ms,
took no account of the link. And the vote's round trip and commit had to fit into the 3 s for saving a request.

**Fix.** The wait is forgotten only once a majority has accepted. A sealed member also waits for its own round trip to a majority, as heartbeats measure it, up to 2 s.
It is not the round trip to the proposer, so that near members still take over a far one's ballot quickly. A request that a majority has saved gets 3 s more for the vote.

**Cost.** Taking over a dead member's ballot takes a round trip longer, also for endings. If the majority is lost during the vote, the 503 can come after 6 s.

**Tests.** Five of `Attempts`: `NeedOneBallot...`, `ThatRaceOnASlowLinkAreServed` and `TheVoteHasTimeOfItsOwn...`.

The vote's extra time could then add up with a twin's other waits, and the simulator found 10 s of silence in one seed of about 60,000. A reader now waits for a
majority's word only until `queue_timeout_s` plus 6 s after it came.
