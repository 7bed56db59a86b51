# A streamed list that got 429 was charged in full, and left saved streams whose ids nobody knew

Rank 3, partly fixed.

A tester, a model, found it, with 64 choices and cache room for 56. The key's rate was charged 64 requests and its usage 56, so a
smaller list was then refused too. The 56 computed for `reader_grace_s`, and stayed saved until they expired.

**Cause.** All choices are charged to the rate before any is admitted. Those that find room are saved and computed, and then the
first that finds none refuses the request. Nothing stopped, erased or refunded the others.

**Fix.** When a list is refused before all its choices are acknowledged, the rate and the slots get all of them back, and they stop with no grace.
The saved ones are erased, unless there is an `Idempotency-Key`: then another attempt may be reading them, and a retry joins them. A single
request that a coordinator turns away is refunded too. And [fewer lists are refused](idle-cluster-never-serves-a-long-list.md).

**What remains.** Usage still counts what was computed before the refusal; `test_a_streamed_list_that_is_refused_adds_nothing_to_the_usage` is expected to fail.
The counters cannot go down, so each driver would have to hold its counts back until the answer began. That was not tried: a crash would lose more of them, and a key
could keep the cluster busy with refused lists and leave no trace. A choice that is being saved at that very moment, or whose erasure
fails, stays until it expires, but is not computed.

**Cost.** One erasure for each saved choice.

**Tests.** `test_a_streamed_list_that_is_refused_is_not_charged`, `ApiStreamedList.*` and
`ApiBounds.ARequestWithoutRoomIsNotChargedAndOneThatNeverFitsIsNotToldToTryAgain`.
