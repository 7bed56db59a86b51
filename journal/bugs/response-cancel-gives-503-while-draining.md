# Cancelling a response at a draining coordinator gave 503, although the cancel was saved

Rank 2, fixed.

A check by a model found it with the SDK's `responses.cancel()` after a SIGTERM. A response's cancel has a
second step, which reads the stream to word the object, and a drain turned that away like any new reader.

The second step is now a passive read, like a poll, and a drain lets those through. If it fails for another reason, the
error says that the cancel was saved.

Test: `test_a_draining_coordinator_shows_the_response_that_it_cancelled` in `tests/cluster/one_ending/test_ended_answers.py`.
