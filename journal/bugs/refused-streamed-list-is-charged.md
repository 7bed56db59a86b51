# A streamed list that got 429 was charged in full, and left saved streams whose ids nobody knew

Rank 3, fixed.

A check by a model found it, with 64 choices and cache room for 56. The key's rate was charged 64 requests and its usage 56, so a
smaller list was then refused too. The 56 computed for `reader_grace_s`, and stayed saved until they expired.

**Cause.** All choices are charged to the rate before any is admitted. Those that find room are saved and computed, and then the
first that finds none refuses the request. Nothing stopped, erased or refunded the others.

**Fix.** When a list is refused before all its choices are acknowledged, the rate and the slots get all of them back, and they stop with no grace.
The saved ones are erased, unless there is an `Idempotency-Key`: then another attempt may be reading them, and a retry joins them. A single
request that a coordinator turns away is refunded too. And [fewer lists are refused](idle-cluster-never-serves-a-long-list.md).

Usage still counted what had been computed, since its counters cannot go down. Now a choice [is held back](../exact-usage.md#refused-lists) until
its list has begun, and those of a refused list count only as `refused_tokens`.

**What remains.** A list with an `Idempotency-Key` counts, since a retry can read it. A choice that is being saved at that very moment, or whose erasure
fails, stays until it expires, but is not computed. A refusal that reaches no coordinator is [another bug](unheard-refusal-of-a-list-is-charged.md).

**Cost.** One erasure for each saved choice, or one small order if the list begins.

**Tests.** `test_a_streamed_list_that_is_refused_is_not_charged`, `test_a_streamed_list_that_is_refused_adds_nothing_to_the_usage`, `ApiStreamedList.*` and
`ApiBounds.ARequestWithoutRoomIsNotChargedAndOneThatNeverFitsIsNotToldToTryAgain`.
