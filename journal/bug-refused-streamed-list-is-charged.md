# A streamed list that gets 429 is charged in full, and leaves saved streams whose ids nobody knows

Rank 3, open.

A tester, a model, found it, with 64 choices and cache room for 56. The key's rate was charged 64 requests and its usage 56, so a
smaller list was then refused too. The 56 computed for `reader_grace_s`, and stayed saved until they expired.

**Cause.** All choices are charged to the rate before any is admitted. Those that find room are saved and computed, and then the
first that finds none refuses the request. Nothing cancels, erases or refunds the others.

**The attempt.** Serving such a list by turns cured it, but [was undone](bug-idle-cluster-never-serves-a-long-list.md). Erasing the
saved choices is no small cure: with an `Idempotency-Key`, another attempt may be reading them. Erasing the key's streams removes them.

**Test.** `test_a_streamed_list_that_is_refused_is_not_charged` shows the charge to the rate, and is expected to fail.
