# After a switch, a keyed retry waits for the slot that its own stream holds

Rank 3, fixed.

**Found by** a tester of the fixes, a model. A key at its `--max-streams` repeated the POST of a running background response, and got 429.

**Cause.** A slot is asked for under the new model's id, before the search has found the stream's own.

**Fix.** A keyed request that has to wait for slots looks for its streams meanwhile, and asks again under their ids. That search claims nothing.

**Cost.** One more search for each choice of such a request.

**Test.** `test_a_retry_after_a_switch_needs_no_second_slot`.
