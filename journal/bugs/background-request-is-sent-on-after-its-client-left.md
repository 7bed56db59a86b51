# A background request was sent again for a minute, even after its client had left

Rank 2, fixed.

**Found by** the simulator, in one seed of 16,000, and traced by a developer, a model. It was not run on real processes.

**Seen.** A group with a budget of one stream gave every new request 429 for over 30 s, while it computed nothing. A gateway was taking one background request without a key
from coordinator to coordinator. Each held the one place for 3 s and failed to save it. Its client had hung up long before. With a stricter rule for silence, clients that stayed waited for up to 56 s.

**Cause.** Such a request is sent for up to four rounds while its outcome is unknown, so that the client's own retry makes no second stream. A gateway's round goes through every coordinator, and nothing limited the rounds' time.
A request whose key has `--max-streams` outlives its client to keep its slot, so it was sent on too. That could begin a stream, and charge for it, whose id nobody would learn.

**Fix.** No round begins once the client has left, or after `stall_timeout_s` (12 s at least). A request that is given up in doubt now watches its stream like one with a key, and keeps its slot if it was saved. Before, it lost the slot after its last round.

**Guessed wrongly.** The coordinator that refused had had its monotonic clock jump, so its lease on the group's closure was suspected, and then a leaked guest.

**Not traced.** Why four current members of five could not save that one request while the fifth stayed away. It got 503, and other requests were saved.

**Cost.** In a long outage a client gets `outcome_unknown`, with the stream's id, sooner.

**Tests.** `StreamingTest.AsksForABackgroundStreamNoLongerThanAStallTakes` and the next.
