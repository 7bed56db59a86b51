# The test of a group's upgrade in step stopped its workers the slow way

Rank 3, fixed.

**Found by** one run on a busy host: `test_a_group_in_step_changes_its_workers_together_and_fails_no_stream[mixed]`.

**Showed** A new request got 503, "no live worker holds the experts".

**Cause.** The test sent SIGTERM, and the manual of 0.14.0 asks for SIGINT. Three workers left at once, and the last drained for 10 s. The pause lasted 11 s, and the manual says that new requests get 503 after 3.
So the test passed only while none of its six users was between two requests when the pause began.

**Fix.** The test takes the manual's step, with the same assertions. `test_streams_outlast_a_group_in_step_whose_workers_all_drain` keeps the SIGTERM and its long pause, for streams that have begun.

A host that needed over 3 s to start a worker could still fail the test, since it demanded more than the manual promises. Its users now send a request again if three things hold: the answer was 503 before any token,
the request had waited for 3 s, and it met a restart. Any other error still fails the test, and usage must still be exact. With the workers down for 5 s, the old users failed and the new ones passed.
