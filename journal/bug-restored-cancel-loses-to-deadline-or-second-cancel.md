# After a restore, a logged cancel loses to the deadline or to a repeated cancel

Rank 2, open.

**Found by** the tester of the last fixes, a model. With every disk lost, a stream that was cancelled at 110 tokens ends at the backup's 8, as `deadline_exceeded` or by a second cancel. 0.7.0 undid every such cancel.

**Cause.** The noted length acts only when the stream is computed past it. Other endings ignore it.

**Left to try.** Put off any ending of such a record, and drive it to that length without a reader.

**Test.** `test_a_logged_cancel_stands_when_it_is_repeated_after_a_restore` is expected to fail.
